package flow

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// A process lacks CPU time if timerCount timers of timerInterval fire on average over maxTimerDelay late. That delay
	// includes the run queues of both the kernel and the Go runtime, and no wait for a disk or the network.
	timerInterval, timerCount = 4 * time.Millisecond, 8
	maxTimerDelay             = 3 * time.Millisecond
)

// ProcessorQueue is a Queue that protects the CPU time of its process. Its capacity falls from Options.Capacity while
// that is exhausted, so that requests wait in the queue, which can shed them, and not in the scheduler.
type ProcessorQueue struct {
	*Queue
	minCapacity int64
	// activated is notified when the running cost exceeds half of minCapacity.
	activated sched.Signal
}

// NewProcessorQueue returns an empty queue, whose capacity is never below minCapacity. Its owner calls Run.
func NewProcessorQueue(scheduler sched.Scheduler, options Options, minCapacity int64) *ProcessorQueue {
	return &ProcessorQueue{Queue: New(scheduler, options), minCapacity: minCapacity, activated: sched.NewSignal()}
}

// Acquire is Queue.Acquire.
func (q *ProcessorQueue) Acquire(ctx context.Context, request Request) (*Ticket, error) {
	ticket, err := q.Queue.Acquire(ctx, request)
	if q.GetStatistics().RunningCost > q.minCapacity/2 {
		q.activated.Notify()
	}
	return ticket, err
}

// Run adapts the capacity until ctx ends. It sets no timer while the queue is lightly used and has its full capacity.
func (q *ProcessorQueue) Run(ctx context.Context) {
	for capacity := q.options.Capacity; ctx.Err() == nil; q.SetCapacity(capacity) {
		if capacity == q.options.Capacity && !q.scheduler.Wait(ctx, q.activated, sched.NoTimeout) {
			return
		}
		if q.measureTimerDelay(ctx) > maxTimerDelay {
			capacity = max(min(capacity, q.GetStatistics().RunningCost)*3/4, q.minCapacity)
		} else {
			capacity = min(capacity+capacity/8+1, q.options.Capacity)
		}
	}
}

func (q *ProcessorQueue) measureTimerDelay(ctx context.Context) time.Duration {
	start := q.scheduler.Now()
	for range timerCount {
		q.scheduler.Wait(ctx, nil, timerInterval)
	}
	return (q.scheduler.Now()-start)/timerCount - timerInterval
}
