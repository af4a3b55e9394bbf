package admission

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// A process is overloaded from when a goroutine waits overloadRunDelay for a processor, until it has shed no
	// operation for recoveryTime. Meanwhile operations start only at a wait under targetRunDelay, or half of that if they
	// were shed before.
	overloadRunDelay, targetRunDelay = 100 * time.Millisecond, 2 * time.Millisecond
	recoveryTime                     = 750 * time.Millisecond
	// Below minOperationsPerProcessor, the program's own work is what uses the processors.
	minOperationsPerProcessor = 2
)

// process is common to all Limiters, as the processors are.
var process struct {
	activeCount atomic.Int64
	// overloadedUntil holds a time.Duration.
	overloadedUntil atomic.Int64
	backlog         retry.Backlog
}

var errNoProcessor = errcode.Overloaded.Errorf("the client's process has no CPU time for more operations")

// WaitForProcessor sheds a new operation as a server would, while the process has no CPU time for it. Every request in
// progress would otherwise be late in the Go scheduler's queue, which no server can see.
func (l *Limiter) WaitForProcessor(ctx context.Context) error {
	call, deadline := l.retries.NewCall(), l.scheduler.Now()+l.timeout
	if l.timeout == sched.NoTimeout || !l.isProcessOverloaded(&call) {
		return nil
	}
	for isAllowed := call.WaitForAdmission(ctx, deadline); isAllowed; {
		process.overloadedUntil.Store(int64(l.scheduler.Now() + recoveryTime))
		if isAllowed = call.WaitForRetry(ctx, deadline, errNoProcessor); isAllowed && !l.isProcessOverloaded(&call) {
			call.RecordSuccess()
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errNoProcessor)
}

func (l *Limiter) isProcessOverloaded(call *retry.Call) bool {
	if process.activeCount.Load() <= int64(minOperationsPerProcessor*runtime.NumCPU()) {
		return false
	}
	maxRunDelay := targetRunDelay
	if l.scheduler.Now() >= time.Duration(process.overloadedUntil.Load()) {
		maxRunDelay = overloadRunDelay
	} else if call.IsDemoted() {
		maxRunDelay /= 2
	}
	return l.measureRunDelay() > maxRunDelay
}

func (l *Limiter) measureRunDelay() time.Duration {
	start := l.scheduler.Now()
	runtime.Gosched()
	return l.scheduler.Now() - start
}
