package familycopy

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// Budget bounds the bytes that are being transferred, and their rate. It admits transfers in the order of their calls.
type Budget struct {
	scheduler      sched.Scheduler
	bytesPerSecond int64
	// turn is held by the first waiter.
	turn     *sched.Semaphore
	released sched.Signal
	// nextStartTime is guarded by turn.
	nextStartTime time.Duration

	mutex          sync.Mutex
	size, usedSize int64
}

// NewBudget returns a Budget of size bytes. A bytesPerSecond of 0 is unlimited.
func NewBudget(scheduler sched.Scheduler, size, bytesPerSecond int64) *Budget {
	return &Budget{
		scheduler: scheduler, bytesPerSecond: bytesPerSecond, size: size,
		turn: sched.NewSemaphore(scheduler, 1), released: sched.NewSignal(),
	}
}

// getBatchSize keeps a rate limit even within a second.
func (b *Budget) getBatchSize() int64 {
	const maxBatchSize, batchesPerSecond = 4 << 20, 10
	if b.bytesPerSecond == 0 {
		return maxBatchSize
	}
	return min(maxBatchSize, b.bytesPerSecond/batchesPerSecond)
}

// acquireBytes waits until count bytes may be sent. A count above the size waits for all other transfers.
func (b *Budget) acquireBytes(ctx context.Context, count int64) error {
	if err := b.turn.Acquire(ctx); err != nil {
		return err
	}
	defer b.turn.Release()
	if b.bytesPerSecond > 0 {
		now := b.scheduler.Now()
		b.nextStartTime = max(b.nextStartTime, now) + time.Duration(count)*time.Second/time.Duration(b.bytesPerSecond)
		if err := sched.Sleep(ctx, b.scheduler, b.nextStartTime-now); err != nil {
			return err
		}
	}
	for !b.tryAcquire(count) {
		if !b.scheduler.Wait(ctx, b.released, sched.NoTimeout) {
			return ctx.Err()
		}
	}
	return nil
}

func (b *Budget) tryAcquire(count int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedSize > 0 && b.usedSize+count > b.size {
		return false
	}
	b.usedSize += count
	return true
}

func (b *Budget) releaseBytes(count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedSize -= count
	b.released.Notify()
}
