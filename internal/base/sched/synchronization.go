package sched

import (
	"context"
	"sync"
)

// Signal wakes one waiter. Notifications that arrive while none waits are coalesced into one.
type Signal chan struct{}

// NewSignal returns a Signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Semaphore bounds concurrency.
type Semaphore struct {
	scheduler Scheduler
	permits   chan struct{}
}

// NewSemaphore returns a Semaphore with permitCount free permits.
func NewSemaphore(scheduler Scheduler, permitCount int) *Semaphore {
	semaphore := &Semaphore{scheduler: scheduler, permits: make(chan struct{}, permitCount)}
	for range permitCount {
		semaphore.Release()
	}
	return semaphore
}

// Acquire takes a permit, or returns ctx's error.
func (s *Semaphore) Acquire(ctx context.Context) error {
	if s.scheduler.Wait(ctx, s.permits, NoTimeout) {
		return nil
	}
	return ctx.Err()
}

// Release returns a permit.
func (s *Semaphore) Release() { s.permits <- struct{}{} }

// Group is errgroup.Group on a Scheduler. One goroutine at a time calls Go and Wait.
type Group struct {
	scheduler Scheduler
	limit     int
	finished  Signal

	mutex        sync.Mutex
	runningCount int
	firstError   error
}

// NewGroup returns a Group that runs at most limit tasks at once. A limit of 0 means no limit.
func NewGroup(scheduler Scheduler, limit int) *Group {
	return &Group{scheduler: scheduler, limit: limit, finished: NewSignal()}
}

// Go starts task, first waiting until the group is below its limit.
func (g *Group) Go(task func() error) {
	if g.limit > 0 {
		g.waitUntilBelow(g.limit)
	}
	g.mutex.Lock()
	g.runningCount++
	g.mutex.Unlock()
	g.scheduler.Go(func() {
		err := task()
		g.mutex.Lock()
		g.runningCount--
		if g.firstError == nil {
			g.firstError = err
		}
		g.mutex.Unlock()
		g.finished.Notify()
	})
}

// Err returns the first error of the tasks that have finished.
func (g *Group) Err() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.firstError
}

// Wait waits for all tasks and returns the first error.
func (g *Group) Wait() error {
	g.waitUntilBelow(1)
	return g.Err()
}

func (g *Group) waitUntilBelow(limit int) {
	for {
		g.mutex.Lock()
		runningCount := g.runningCount
		g.mutex.Unlock()
		if runningCount < limit {
			return
		}
		g.scheduler.Wait(context.Background(), g.finished, NoTimeout)
	}
}

// RunAll runs tasks concurrently and waits for all of them.
func RunAll(ctx context.Context, scheduler Scheduler, tasks ...func(context.Context)) {
	group := NewGroup(scheduler, 0)
	for _, task := range tasks {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	_ = group.Wait()
}
