// Package flow admits requests to a limited resource. Catalog replicas, proxies and block servers all use its Queue.
//
// A Queue bounds the total cost of the requests in progress. The others wait, and users get equal shares of the
// admitted cost. A user's requests are admitted in order of arrival until the oldest has waited Options.TargetDelay.
// Then the newest goes first, and a user with only such requests gets a smaller share, so that most admitted requests
// stay fast. Each one is shed after Options.MaxDelay.
package flow

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// priorityWeight is the cost that higher priorities are admitted for each unit of a lower one, while both wait.
	// Callers may choose their priority, so none must be able to starve another.
	priorityWeight = 9
	// The mean errcode.Error.RetryDelay is a third of the time for which the queue has been shedding, within these
	// bounds. So a stall costs little more than its own length, and a lasting overload causes few refusals.
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second
	// The shedding has ended once no new request has been shed for twice that mean, and at least minCalmTime.
	minCalmTime = 250 * time.Millisecond
)

// Priority orders the classes of requests. A Queue treats a value out of range as the nearest one.
type Priority int8

const (
	// PriorityRetry is for the repetition of a request that was shed or has timed out. Its operation is already late.
	PriorityRetry Priority = iota - 1
	// PriorityNormal is the zero value.
	PriorityNormal
	// PriorityHigh is for work whose loss causes more work: lease renewals, heartbeats, the holder of a turn, and the
	// later steps of an admitted operation. It stays in order of arrival, and no delay sheds it.
	PriorityHigh
	priorityCount = iota
)

// Options are the parameters of a Queue. The owner chooses the unit of cost.
type Options struct {
	// Name is the subject of the error message "... is overloaded".
	Name string
	// Capacity is the initial bound on the cost in progress. A request that costs more runs alone.
	Capacity int64
	// MaxWaitingCost bounds the waiting requests of each Priority. Beyond it, the largest backlog of a user loses one.
	MaxWaitingCost int64
	// TargetDelay is the wait of a user's oldest request from which the newest goes first, and MaxDelay the wait after
	// which a request is shed. If MaxDelay is 0, each user's requests stay in order, and only MaxWaitingCost sheds any.
	TargetDelay, MaxDelay time.Duration
	// OverloadDelay, if not 0, replaces MaxDelay for new requests while the queue is shedding them. A long MaxDelay rides
	// out a stall, but under a lasting overload its late refusals make all callers pause and resume together. A queue
	// that has admitted nothing for half of MaxDelay counts as stalled.
	OverloadDelay time.Duration
}

// Request describes work for a Queue.
type Request struct {
	// User is the key of fairness.
	User string
	// Cost is raised to 1 if it is lower.
	Cost     int64
	Priority Priority
}

// Statistics describes a Queue. AdmittedCount, ShedCount and WaitTime are totals since New.
type Statistics struct {
	Capacity, RunningCost, WaitingCost int64
	WaitingCount                       int
	AdmittedCount, ShedCount           uint64
	// WaitTime is the sum over the admitted requests.
	WaitTime time.Duration
}

// Queue is an admission queue. It is safe for concurrent use, and starts no goroutine.
type Queue struct {
	scheduler sched.Scheduler
	options   Options

	mutex sync.Mutex
	// statistics has the current Capacity and RunningCost. The classes have the waiting requests.
	statistics Statistics
	// classes is ordered by rising priority.
	classes [priorityCount]class
	// resumeTime is when the capacity last rose from 0.
	resumeTime time.Duration
	// sheddingStart and sheddingEnd delimit the current or the last period of shedding.
	sheddingStart, sheddingEnd time.Duration
	// stallTime is half of MaxDelay after the last admission, if there is an OverloadDelay.
	stallTime time.Duration
}

// New returns an empty Queue.
func New(scheduler sched.Scheduler, options Options) *Queue {
	return &Queue{
		scheduler: scheduler, options: options, resumeTime: scheduler.Now(), sheddingEnd: scheduler.Now(),
		statistics: Statistics{Capacity: options.Capacity},
	}
}

// SetCapacity changes the bound on the cost in progress. A capacity of 0 pauses the queue, as during an election: it
// admits nothing, and the delays of its requests start again when the pause ends.
func (q *Queue) SetCapacity(capacity int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.statistics.Capacity <= 0 {
		q.resumeTime = q.scheduler.Now()
	}
	q.statistics.Capacity = capacity
	q.admitWaiters()
}

// GetStatistics returns the current state and the totals.
func (q *Queue) GetStatistics() Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	statistics := q.statistics
	for index := range q.classes {
		statistics.WaitingCost += q.classes[index].waitingCost
		statistics.WaitingCount += q.classes[index].waitingCount
	}
	return statistics
}

// TryAcquire admits request only if it need not wait, and otherwise returns nil. It never blocks.
func (q *Queue) TryAcquire(request Request) *Ticket {
	ticket := q.newTicket(request)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.admitWithoutWait(ticket) {
		return nil
	}
	return ticket
}

// Acquire waits until request is admitted. The caller releases the Ticket. The error is that of ctx, or
// errcode.Overloaded with a RetryDelay if the request was shed.
func (q *Queue) Acquire(ctx context.Context, request Request) (*Ticket, error) {
	ticket := q.newTicket(request)
	if err := q.waitForAdmission(ctx, ticket); err != nil {
		return nil, err
	}
	return ticket, nil
}

func (q *Queue) newTicket(request Request) *Ticket {
	request.Cost, request.Priority = max(request.Cost, 1), min(max(request.Priority, PriorityRetry), PriorityHigh)
	return &Ticket{queue: q, request: request}
}

func (q *Queue) waitForAdmission(ctx context.Context, ticket *Ticket) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.admitWithoutWait(ticket) {
		return nil
	}
	waiting := q.enqueueTicket(ticket)
	for waiting.isQueued() {
		timeout := q.computeTimeout(waiting)
		if timeout == 0 {
			q.shedWaiter(waiting)
			q.admitWaiters()
			break
		}
		q.waitUnlocked(ctx, waiting, timeout)
		if ctx.Err() != nil && waiting.isQueued() {
			q.getClass(ticket).removeWaiter(waiting)
			q.admitWaiters()
			return ctx.Err()
		}
	}
	if waiting.isShed {
		return q.newRefusal(waiting)
	}
	return nil
}

// waitUnlocked holds the mutex again also if the wait panics, which is how the simulation kills a task.
func (q *Queue) waitUnlocked(ctx context.Context, waiting *waiter, timeout time.Duration) {
	q.mutex.Unlock()
	defer q.mutex.Lock()
	q.scheduler.Wait(ctx, waiting.dequeued, timeout)
}

func (q *Queue) admitWithoutWait(ticket *Ticket) bool {
	if q.hasWaiters() || !q.hasCapacity(ticket) {
		return false
	}
	q.admitTicket(ticket)
	return true
}

func (q *Queue) hasWaiters() bool {
	for index := range q.classes {
		if q.classes[index].waitingCount > 0 {
			return true
		}
	}
	return false
}

func (q *Queue) hasCapacity(ticket *Ticket) bool {
	capacity, runningCost := q.statistics.Capacity, q.statistics.RunningCost
	return capacity > 0 && (runningCost == 0 || ticket.request.Cost <= capacity-runningCost)
}

func (q *Queue) admitTicket(ticket *Ticket) {
	ticket.state = ticketRunning
	q.statistics.RunningCost += ticket.request.Cost
	q.statistics.AdmittedCount++
	if q.options.OverloadDelay > 0 {
		q.stallTime = q.scheduler.Now() + q.options.MaxDelay/2
	}
}

func (q *Queue) getClass(ticket *Ticket) *class {
	return &q.classes[ticket.request.Priority-PriorityRetry]
}

// isOrdered reports whether ticket keeps its order of arrival whatever its delay.
func (q *Queue) isOrdered(ticket *Ticket) bool {
	return q.options.MaxDelay == 0 || ticket.request.Priority == PriorityHigh
}

// enqueueTicket returns a waiter that may already have been admitted or shed.
func (q *Queue) enqueueTicket(ticket *Ticket) *waiter {
	waiting := &waiter{ticket: ticket, arrivalTime: q.scheduler.Now(), dequeued: sched.NewSignal()}
	class := q.getClass(ticket)
	class.addWaiter(waiting)
	q.admitWaiters()
	for class.waitingCost > q.options.MaxWaitingCost && class.waitingCount > 1 {
		q.shedWaiter(class.getLargestBacklog().getWaiter(q.isOrdered(ticket)))
	}
	q.admitWaiters()
	return waiting
}

// computeTimeout returns how long waiting may wait before its delay is checked again. 0 means that it is to be shed.
func (q *Queue) computeTimeout(waiting *waiter) time.Duration {
	switch {
	case q.isOrdered(waiting.ticket):
		return sched.NoTimeout
	case q.statistics.Capacity <= 0:
		return q.options.MaxDelay
	}
	now, maxDelay := q.scheduler.Now(), q.options.MaxDelay
	if q.options.OverloadDelay > 0 && now < min(q.sheddingEnd, q.stallTime) &&
		waiting.ticket.request.Priority == PriorityNormal {
		maxDelay = q.options.OverloadDelay
	}
	return max(max(waiting.arrivalTime, q.resumeTime)+maxDelay-now, 0)
}

func (q *Queue) shedWaiter(waiting *waiter) {
	q.getClass(waiting.ticket).removeWaiter(waiting)
	q.statistics.ShedCount++
	waiting.isShed = true
	waiting.dequeued.Notify()
}

// admitWaiters stops at the first request that does not fit, so that smaller ones cannot starve it.
func (q *Queue) admitWaiters() {
	if !q.hasWaiters() {
		return
	}
	now := q.scheduler.Now()
	for next := q.selectWaiter(now); next != nil && q.hasCapacity(next.ticket); next = q.selectWaiter(now) {
		for index := range next.ticket.request.Priority - PriorityRetry {
			if lower := &q.classes[index]; lower.waitingCount > 0 {
				lower.overtakingCost += next.ticket.request.Cost
			}
		}
		q.getClass(next.ticket).serveWaiter(next)
		q.admitTicket(next.ticket)
		q.statistics.WaitTime += now - next.arrivalTime
		next.dequeued.Notify()
	}
}

// selectWaiter returns the next request to admit, or nil.
func (q *Queue) selectWaiter(now time.Duration) (next *waiter) {
	isLate := func(waiting *waiter) bool {
		return !q.isOrdered(waiting.ticket) && now-max(waiting.arrivalTime, q.resumeTime) > q.options.TargetDelay
	}
	for index := range q.classes {
		if q.classes[index].waitingCount == 0 {
			continue
		}
		next = q.classes[index].selectWaiter(isLate)
		if q.classes[index].overtakingCost/priorityWeight >= next.ticket.request.Cost {
			break
		}
	}
	return next
}

// recordShedding returns the mean RetryDelay. Shed retries do not prolong the shedding: they only use spare capacity.
func (q *Queue) recordShedding(priority Priority) (meanDelay time.Duration) {
	now := q.scheduler.Now()
	if now >= q.sheddingEnd {
		q.sheddingStart = now
	}
	meanDelay = min(max((now-q.sheddingStart)/3, minRetryDelay), maxRetryDelay)
	if priority != PriorityRetry {
		q.sheddingEnd = now + max(2*meanDelay, minCalmTime)
	}
	return meanDelay
}

// newRefusal draws the RetryDelay from half to one and a half times its mean, so that the callers return apart.
func (q *Queue) newRefusal(waiting *waiter) error {
	meanDelay := q.recordShedding(waiting.ticket.request.Priority)
	return &errcode.Error{
		Code: errcode.Overloaded,
		Message: fmt.Sprintf("%s is overloaded: it shed a request after queue_delay=%s",
			q.options.Name, (q.scheduler.Now() - waiting.arrivalTime).Round(time.Millisecond)),
		RetryDelay: meanDelay/2 + time.Duration(q.scheduler.Uint64()%uint64(meanDelay)),
	}
}
