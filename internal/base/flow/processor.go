package flow

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// A process lacks CPU time if half of timerCount timers of timerInterval fire over maxTimerDelay late, which one pause
	// does not cause. That delay includes the run queues of the kernel and the Go runtime, and no wait for a disk.
	timerInterval, timerCount = 4 * time.Millisecond, 8
	maxTimerDelay             = 3 * time.Millisecond
	// While requests take at most targetLatency, fewer of them would gain nothing.
	targetLatency = 15 * time.Millisecond
)

// ProcessorQueue is a Queue that protects the CPU time of its process. Its capacity falls from Options.Capacity while
// that is exhausted, so that requests wait in the queue, which can shed them, and not in the scheduler.
type ProcessorQueue struct {
	*Queue
	minCapacity int64
	// admittedCost counts the current measurement.
	admittedCost atomic.Int64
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
	if err == nil {
		q.admittedCost.Add(request.Cost)
	}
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
		if meanCost, isSaturated := q.measureLoad(ctx); isSaturated {
			capacity = max(min(capacity, meanCost)*3/4, q.minCapacity)
		} else {
			capacity = min(capacity+capacity/8+1, q.options.Capacity)
		}
	}
}

// measureLoad returns the mean running cost, and whether a lack of CPU time makes the requests slow.
func (q *ProcessorQueue) measureLoad(ctx context.Context) (meanCost int64, isSaturated bool) {
	start, lateCount := q.scheduler.Now(), 0
	q.admittedCost.Store(0)
	for range timerCount {
		dueTime := q.scheduler.Now() + timerInterval
		if q.scheduler.Wait(ctx, nil, timerInterval); q.scheduler.Now()-dueTime > maxTimerDelay {
			lateCount++
		}
		meanCost += q.GetStatistics().RunningCost
	}
	meanCost /= timerCount
	// This is Little's law.
	latency := (q.scheduler.Now() - start) * time.Duration(meanCost) / time.Duration(max(q.admittedCost.Load(), 1))
	return meanCost, 2*lateCount >= timerCount && latency > targetLatency
}
