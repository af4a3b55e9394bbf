package admission

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// A process is overloaded from when a goroutine waits timeout/overloadDivisor for a processor, until it has deferred
	// no new operation for timeout/recoveryDivisor. Meanwhile operations start only at a wait under targetRunDelay.
	overloadDivisor, recoveryDivisor = 30, 4
	targetRunDelay                   = 2 * time.Millisecond
	// Below minOperationsPerProcessor, the program's own work is what uses the processors.
	minOperationsPerProcessor = 2
)

// process is common to all Limiters, as the processors are.
var process struct {
	activeCount atomic.Int64
	// overloadedUntil holds a time.Duration.
	overloadedUntil atomic.Int64
}

var errNoProcessor = errcode.Overloaded.Errorf("the client's process has no CPU time for more operations")

// WaitForProcessor defers an operation with a short timeout while the process has no CPU time for it. Every request in
// progress would otherwise time out in the Go scheduler's queue, which no server can see.
func (l *Limiter) WaitForProcessor(ctx context.Context) error {
	if !l.hasShortTimeout() || !l.isProcessOverloaded() {
		return nil
	}
	process.overloadedUntil.Store(int64(l.scheduler.Now() + l.timeout/recoveryDivisor))
	for range 2 {
		if err := sched.Sleep(ctx, l.scheduler, l.timeout/2); err != nil || !l.isDeferringOperations() {
			return err
		}
	}
	return errNoProcessor
}

func (l *Limiter) isDeferringOperations() bool {
	return l.scheduler.Now() < time.Duration(process.overloadedUntil.Load())
}

func (l *Limiter) isProcessOverloaded() bool {
	maxRunDelay := l.timeout / overloadDivisor
	if l.isDeferringOperations() {
		maxRunDelay = targetRunDelay
	}
	return process.activeCount.Load() > int64(minOperationsPerProcessor*runtime.NumCPU()) &&
		l.measureRunDelay() > maxRunDelay
}

func (l *Limiter) measureRunDelay() time.Duration {
	start := l.scheduler.Now()
	runtime.Gosched()
	return l.scheduler.Now() - start
}
