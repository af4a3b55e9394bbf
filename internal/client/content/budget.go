package content

import (
	"context"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// budget is a weighted FIFO semaphore of bytes on a Scheduler.
type budget struct {
	scheduler sched.Scheduler
	mutex     sync.Mutex
	available int
	waiters   []*budgetWaiter
}

type budgetWaiter struct {
	size    int
	granted chan struct{}
}

// acquire takes size bytes, or returns ctx's error.
func (b *budget) acquire(ctx context.Context, size int) error {
	if waiter := b.request(size); waiter != nil && !b.scheduler.Wait(ctx, waiter.granted, sched.NoTimeout) {
		b.cancel(waiter)
		return ctx.Err()
	}
	return nil
}

// request takes size bytes and returns nil, or joins the queue.
func (b *budget) request(size int) *budgetWaiter {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiters) == 0 && size <= b.available {
		b.available -= size
		return nil
	}
	waiter := &budgetWaiter{size, make(chan struct{})}
	b.waiters = append(b.waiters, waiter)
	return waiter
}

// cancel undoes a request, whether or not it has been granted since.
func (b *budget) cancel(waiter *budgetWaiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if position := slices.Index(b.waiters, waiter); position >= 0 {
		b.waiters = slices.Delete(b.waiters, position, position+1)
	} else {
		b.available += waiter.size
	}
	b.grantWaiters()
}

func (b *budget) release(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.available += size
	b.grantWaiters()
}

func (b *budget) hasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0
}

func (b *budget) grantWaiters() {
	for len(b.waiters) > 0 && b.waiters[0].size <= b.available {
		b.available -= b.waiters[0].size
		close(b.waiters[0].granted)
		b.waiters = b.waiters[1:]
	}
}

func (b *budget) isFirst(waiter *budgetWaiter) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0 && b.waiters[0] == waiter
}
