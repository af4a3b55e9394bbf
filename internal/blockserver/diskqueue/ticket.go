package diskqueue

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// waitTimeoutFactor times a class's maxDelay ends a wait, so that the queue of a disk that hangs frees its memory.
const waitTimeoutFactor = 4

// Work counts as hung after minHangTime, and after hangFactor times the estimate of the running work.
const minHangTime, hangFactor = time.Second, 4

type ticketState uint8

const (
	stateAdmitted ticketState = iota
	stateWaiting
	stateRunning
	// stateMerged is a write that another ticket's holder performs.
	stateMerged
	stateReleased
)

// Ticket is admitted work. One goroutine calls one of its Wait methods at most once, does the work, and calls Release.
type Ticket struct {
	// Delay is the expected delay at admission.
	Delay time.Duration
	// HasMemory is nil unless Request.IsDeferrable.
	HasMemory chan struct{}

	queue     *Queue
	request   Request
	user      *userState
	state     ticketState
	ready     sched.Signal
	err       error
	heldBytes int64
	// isPreferred means that the ticket has overtaken a heavy user, whose writes must not lengthen its group.
	isPreferred bool
	// write is the argument of WaitToWrite.
	write  any
	merged []*Ticket
	// runningCost includes the bytes of the merged tickets.
	runningCost            Cost
	enqueueTime, startTime time.Duration
}

// Acquire is Admit followed by Wait.
func (q *Queue) Acquire(ctx context.Context, request Request) (*Ticket, error) {
	ticket, err := q.Admit(request)
	if err != nil {
		return nil, err
	}
	if err := ticket.Wait(ctx); err != nil {
		ticket.Release()
		return nil, err
	}
	return ticket, nil
}

// Wait returns nil when it is the ticket's turn to use the disk. The turn lasts until Release.
func (t *Ticket) Wait(ctx context.Context) error {
	q := t.queue
	t.ready = sched.NewSignal()
	q.mutex.Lock()
	if err := cmp.Or(q.failure, ctx.Err()); err != nil {
		q.dropTicket(t, err)
	} else {
		q.enqueueTicket(t)
	}
	isRunning := t.state == stateRunning
	q.mutex.Unlock()
	if isRunning {
		return nil
	}
	policy := policies[t.request.Class]
	timeout := cmp.Or(waitTimeoutFactor*policy.maxDelay, sched.NoTimeout)
	if t.waitForTurn(ctx, timeout) {
		return t.err
	}
	q.mutex.Lock()
	if t.state == stateWaiting {
		code, elapsed := policy.timeoutCode, q.scheduler.Now()-t.enqueueTime
		if elapsed < timeout {
			// Every disk of a cluster may pause at once, so the client must back off.
			code = errcode.Overloaded
		}
		q.dropTicket(t, cmp.Or(ctx.Err(), code.Errorf("the disk was not available within %s", elapsed)))
	}
	q.mutex.Unlock()
	q.scheduler.Wait(context.WithoutCancel(ctx), t.ready, sched.NoTimeout)
	return t.err
}

// waitForTurn reports whether t became ready within timeout. A put gives up earlier behind work that hangs, because
// its client waits for twice the announced delay before it tries another partition.
func (t *Ticket) waitForTurn(ctx context.Context, timeout time.Duration) bool {
	q := t.queue
	if t.request.Class != Put {
		return q.scheduler.Wait(ctx, t.ready, timeout)
	}
	for deadline := q.scheduler.Now() + timeout; ctx.Err() == nil; {
		remaining := min(deadline-q.scheduler.Now(), q.computeTimeUntilHang())
		if remaining <= 0 {
			break
		} else if q.scheduler.Wait(ctx, t.ready, remaining) {
			return true
		}
	}
	return false
}

// computeTimeUntilHang returns how much longer the running write may take, and the disk may complete nothing.
func (q *Queue) computeTimeUntilHang() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	progressTime := q.progressTime
	if q.runningCount == 0 {
		return minHangTime
	} else if q.runningWrite != nil {
		progressTime = min(progressTime, q.runningWrite.startTime)
	}
	return progressTime + max(minHangTime, hangFactor*q.estimateRunningTime()) - q.scheduler.Now()
}

// WaitToWrite is Wait for a write, which is not nil. One group of writes runs at a time, and shares its seeks. The
// caller performs the returned group, which starts with write. An empty group means that another caller has performed
// write and released its ticket.
func (t *Ticket) WaitToWrite(ctx context.Context, write any) (group []any, err error) {
	t.write = write
	if err := t.Wait(ctx); err != nil || t.state == stateMerged {
		return nil, err
	}
	group = append(group, write)
	for _, merged := range t.merged {
		group = append(group, merged.write)
	}
	return group, nil
}

// Release ends the reservation or the turn. It is idempotent.
func (t *Ticket) Release() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.state == stateReleased {
		return
	}
	class := &q.classes[t.request.Class]
	class.QueuedCount--
	t.user.backlog.add(t.request.Cost, -1)
	if t.user.ticketCount--; t.user.ticketCount == 0 {
		class.users = removeElement(class.users, t.user)
	}
	if t.state == stateRunning {
		q.finishTicket(t)
	}
	if t.request.Class == Put {
		q.releaseMemory(t)
	}
	t.state = stateReleased
	q.dispatchTickets()
}

// Fail makes every current and later wait return err.
func (q *Queue) Fail(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failure = err
	for class := range q.classes {
		for _, user := range q.classes[class].users {
			for len(user.waiting) > 0 {
				q.dropTicket(user.waiting[0], err)
			}
		}
	}
}

func (q *Queue) dropTicket(t *Ticket, err error) {
	q.classes[t.request.Class].DroppedCount++
	t.user.waiting = removeElement(t.user.waiting, t)
	t.state, t.err = stateAdmitted, err
	t.ready.Notify()
}

func removeElement[Element comparable](elements []Element, removed Element) []Element {
	return slices.DeleteFunc(elements, func(element Element) bool { return element == removed })
}
