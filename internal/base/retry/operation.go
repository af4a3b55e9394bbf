package retry

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// TransferSize is the number of bytes from which an Operation is a transfer. Its failure would discard much work, so
	// only the timeouts of its requests apply, and it is never late.
	TransferSize = 8 << 20
	// An Operation is late once a request has taken longer than maxPromptDelay to be admitted, whatever the cause. So the
	// backlog of an overload, an election or an outage drains behind the new operations.
	maxPromptDelay = 500 * time.Millisecond
)

// Operation is the state that the requests of one read or one transaction share. They have one timeout for all of the
// time in which any of them is shed. That timeout never interrupts a request in flight, whose outcome would be unknown,
// and excludes the caller's own pauses. It is safe for concurrent use. A nil Operation has no timeout.
type Operation struct {
	timeout time.Duration

	mutex sync.Mutex
	// shedTime is the length of the union of the periods of shedding, of which the last has ended at shedEnd.
	shedTime, shedEnd time.Duration
	queueTime         time.Duration
	transferredBytes  int64
	isLate            bool
	onShed            func()
}

// NewOperation returns an Operation that begins now. timeout may be sched.NoTimeout.
func NewOperation(scheduler sched.Scheduler, timeout time.Duration) *Operation {
	return &Operation{timeout: timeout, shedEnd: scheduler.Now()}
}

type operationKey struct{}

// WithOperation makes the requests that use the returned context a part of operation.
func WithOperation(ctx context.Context, operation *Operation) context.Context {
	return context.WithValue(ctx, operationKey{}, operation)
}

// GetOperation returns the value of WithOperation, or nil.
func GetOperation(ctx context.Context) *Operation {
	operation, _ := ctx.Value(operationKey{}).(*Operation)
	return operation
}

// RecordProgress counts bytes that the operation has read or stored.
func (o *Operation) RecordProgress(byteCount int64) {
	if o != nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.transferredBytes += byteCount
	}
}

// recordShedding counts a period in which a queue has held a request of the operation back.
func (o *Operation) recordShedding(start, end time.Duration) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if end > o.shedEnd {
		o.shedTime, o.shedEnd = o.shedTime+end-max(start, o.shedEnd), end
	}
}

// recordDelay takes the time since the first try of a request that begins the operation.
func (o *Operation) recordDelay(delay time.Duration) {
	if o != nil && delay > maxPromptDelay {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.isLate = true
	}
}

// RecordQueueing counts a wait in the client's own queue against the timeout. It does not make the operation late.
func (o *Operation) RecordQueueing(delay time.Duration) {
	if o != nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.queueTime += delay
	}
}

// RestartIfExpired precedes each call of the user, who may repeat one that has failed.
func (o *Operation) RestartIfExpired() {
	if o.HasExpired() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.shedTime, o.queueTime = 0, 0
	}
}

// SetShedObserver makes each later refusal of a request call onShed, in place of the previous one.
func (o *Operation) SetShedObserver(onShed func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.onShed = onShed
}

func (o *Operation) notifyObserver() {
	if o == nil {
		return
	}
	o.mutex.Lock()
	onShed := o.onShed
	o.mutex.Unlock()
	if onShed != nil {
		onShed()
	}
}

// getRemainingTime returns for how long the operation may still be shed, unless it has no such limit.
func (o *Operation) getRemainingTime() (remaining time.Duration, isLimited bool) {
	if o == nil || o.timeout == sched.NoTimeout {
		return 0, false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.timeout - o.shedTime - o.queueTime, o.transferredBytes < TransferSize
}

// IsLate reports whether the operation has missed its latency already. Its requests then go behind those of others.
func (o *Operation) IsLate() bool {
	if o == nil {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isLate && o.transferredBytes < TransferSize
}

// ClearLateness makes the operation prompt again, because others now wait for it.
func (o *Operation) ClearLateness() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isLate = false
}

// HasExpired reports whether the next refusal of a request is final.
func (o *Operation) HasExpired() bool {
	remaining, isLimited := o.getRemainingTime()
	return isLimited && remaining <= 0
}

// limitDeadline returns deadline, or the earlier time at which the operation expires if it is shed from now on.
func (o *Operation) limitDeadline(now, deadline time.Duration) time.Duration {
	if remaining, isLimited := o.getRemainingTime(); isLimited {
		return min(deadline, now+remaining)
	}
	return deadline
}
