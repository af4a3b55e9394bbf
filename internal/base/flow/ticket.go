package flow

import "context"

type ticketState uint8

const (
	// ticketSuspended is also the state before the first admission.
	ticketSuspended ticketState = iota
	ticketRunning
	ticketReleased
)

// Ticket is an admitted request. The methods of a nil Ticket do nothing. No method may be called while Resume waits.
type Ticket struct {
	// queue is nil in the ticket of WithSuspendObserver, and onSuspend without that.
	queue     *Queue
	onSuspend func()
	// Queue.mutex guards the remaining fields.
	request Request
	state   ticketState
}

// Release ends the request. It may be called again, and after Suspend.
func (t *Ticket) Release() { t.returnCost(ticketReleased) }

// Suspend returns the ticket's cost while its holder waits for something else, such as a turn, a lock or a change.
func (t *Ticket) Suspend() {
	if t != nil && t.onSuspend != nil {
		t.onSuspend()
	}
	t.returnCost(ticketSuspended)
}

func (t *Ticket) returnCost(next ticketState) {
	if t == nil || t.queue == nil {
		return
	}
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.state == ticketRunning {
		q.statistics.RunningCost -= t.request.Cost
		q.admitWaiters()
	}
	if t.state != ticketReleased {
		t.state = next
	}
}

// Resume waits with PriorityHigh until a suspended ticket has its cost again. It fails as Queue.Acquire does, and
// the ticket then stays suspended. It does nothing in any other state.
func (t *Ticket) Resume(ctx context.Context) error {
	if t == nil || t.queue == nil {
		return nil
	}
	t.queue.mutex.Lock()
	isSuspended := t.state == ticketSuspended
	t.request.Priority = PriorityHigh
	t.queue.mutex.Unlock()
	if !isSuspended {
		return nil
	}
	return t.queue.waitForAdmission(ctx, t)
}

type ticketKey struct{}

// WithSuspendObserver returns a context whose ticket calls onSuspend in each Suspend, as do those that WithTicket adds.
func WithSuspendObserver(ctx context.Context, onSuspend func()) context.Context {
	return context.WithValue(ctx, ticketKey{}, &Ticket{onSuspend: onSuspend})
}

// WithTicket returns a context for GetTicket.
func WithTicket(ctx context.Context, ticket *Ticket) context.Context {
	if outer := GetTicket(ctx); outer != nil && ticket != nil {
		ticket.onSuspend = outer.onSuspend
	}
	return context.WithValue(ctx, ticketKey{}, ticket)
}

// GetTicket returns the ticket of ctx's request, or nil. A handler suspends it before a long wait.
func GetTicket(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*Ticket)
	return ticket
}
