package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/block"
	"github.com/timbrel-animation/cowstore/internal/sched"
)

// priority orders background steps, lowest first. That of a copy is the number of copies that its blocks have.
type priority int

const (
	lastCopyPriority     priority = 1
	verificationPriority priority = block.ReplicaCount
	scrubPriority        priority = block.ReplicaCount + 1
	// Every fairTurnPeriod-th turn goes to the longest waiter, which gives each priority a minimum share.
	fairTurnPeriod = 16
)

// throttle runs the background steps of one disk one at a time, by priority, within a rate limit.
type throttle struct {
	scheduler      sched.Scheduler
	bytesPerSecond int64
	// countForegroundBlocks returns a counter that grows while clients use the disk.
	countForegroundBlocks func() int64

	mutex     sync.Mutex
	isBusy    bool
	turnCount int
	// waiters is in order of arrival.
	waiters []*waiter
	// nextStart is the earliest time of the next step. Only the holder of the turn uses it.
	nextStart time.Duration
}

type waiter struct {
	urgency priority
	granted sched.Signal
}

// run waits for its turn and calls step, which returns the number of bytes that it moved. While clients use the disk,
// the turn is followed by a pause as long as the step, unless the step saved a last copy.
func (t *throttle) run(ctx context.Context, urgency priority, step func() (int64, error)) error {
	if !t.acquireTurn(ctx, urgency) {
		return ctx.Err()
	}
	defer t.releaseTurn()
	if err := sched.Sleep(ctx, t.scheduler, t.nextStart-t.scheduler.Now()); err != nil {
		return err
	}
	start, foregroundCount := t.scheduler.Now(), t.countForegroundBlocks()
	byteCount, err := step()
	period := time.Duration(byteCount * int64(time.Second) / t.bytesPerSecond)
	if err == nil && urgency > lastCopyPriority && t.countForegroundBlocks() != foregroundCount {
		period = max(period, 2*(t.scheduler.Now()-start))
	}
	t.nextStart = start + period
	return err
}

// acquireTurn returns false if ctx ended first.
func (t *throttle) acquireTurn(ctx context.Context, urgency priority) bool {
	self := &waiter{urgency: urgency, granted: sched.NewSignal()}
	t.mutex.Lock()
	if t.waiters = append(t.waiters, self); !t.isBusy {
		t.grantTurn()
	}
	t.mutex.Unlock()

	t.scheduler.Wait(ctx, self.granted, sched.NoTimeout)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.removeWaiter(self)
}

func (t *throttle) releaseTurn() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.grantTurn()
}

// grantTurn requires the mutex.
func (t *throttle) grantTurn() {
	if t.isBusy = len(t.waiters) > 0; !t.isBusy {
		return
	}
	next := t.waiters[0]
	if t.turnCount++; t.turnCount%fairTurnPeriod != 0 {
		next = slices.MinFunc(t.waiters, func(a, b *waiter) int { return cmp.Compare(a.urgency, b.urgency) })
	}
	t.removeWaiter(next)
	next.granted.Notify()
}

// removeWaiter requires the mutex. It reports whether removed was waiting.
func (t *throttle) removeWaiter(removed *waiter) bool {
	index := slices.Index(t.waiters, removed)
	if index >= 0 {
		t.waiters = slices.Delete(t.waiters, index, index+1)
	}
	return index >= 0
}
