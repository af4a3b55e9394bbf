package admission

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
)

const (
	// A process may be overloaded while it has over maxActiveCount operations in progress, or over maxShedCount shed. A
	// program with a few hundred workers never is: its own bound keeps the queues short.
	maxActiveCount, maxShedCount = retry.MaxBacklogLength / 2, retry.MaxBacklogLength / 4
	// Below minOperationsPerProcessor, the program's own work is what uses the processors.
	minOperationsPerProcessor = 2
	// Each operation that such a process admits first waits for probeTime. That timer's delay includes the run queues of
	// both the kernel and the Go runtime. The factors keep it below maxTimerDelay in two of three cases.
	probeTime, maxTimerDelay       = time.Millisecond, 3 * time.Millisecond
	decreaseFactor, increaseFactor = 0.98, 1.01
	// minShare keeps the probes frequent enough to notice the end of an overload.
	minShare, maxShare = 0.02, 2
)

// processState is common to all Limiters, as the processors are.
type processState struct {
	activeCount atomic.Int64
	backlog     retry.Backlog

	mutex sync.Mutex
	// share is the admitted fraction of the new operations. Its excess over 1 is that of the shed ones.
	share float64
}

var process = processState{share: maxShare}

var errNoProcessor = errcode.Overloaded.Errorf("the client's process has no CPU time for more operations")

// WaitForProcessor sheds a new operation as a server would, while the process has no CPU time for it. Every request in
// progress would otherwise be late in the scheduler's queue, which no server can see.
func (l *Limiter) WaitForProcessor(ctx context.Context) error {
	if l.retries.Backlog == nil || l.admitToProcess(ctx, 0) {
		return nil
	}
	call, deadline := l.retries.NewCall(), l.scheduler.Now()+l.timeout
	for isAllowed := call.WaitForAdmission(ctx, deadline); isAllowed; {
		if isAllowed = call.WaitForRetry(ctx, deadline, errNoProcessor); isAllowed && l.admitToProcess(ctx, 1) {
			call.RecordSuccess()
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errNoProcessor)
}

// admitToProcess admits an operation with the probability by which the share exceeds reservedShare.
func (l *Limiter) admitToProcess(ctx context.Context, reservedShare float64) bool {
	activeCount := process.activeCount.Load()
	if activeCount <= maxActiveCount && process.backlog.GetLength() <= maxShedCount {
		return true
	}
	isIdle := activeCount <= int64(minOperationsPerProcessor*runtime.NumCPU())
	if draw := float64(l.scheduler.Uint64()) / math.MaxUint64; !isIdle && draw > process.scaleShare(1)-reservedShare {
		return false
	}
	start := l.scheduler.Now()
	if l.scheduler.Wait(ctx, nil, probeTime); l.scheduler.Now()-start > probeTime+maxTimerDelay {
		process.scaleShare(decreaseFactor)
	} else {
		process.scaleShare(increaseFactor)
	}
	return true
}

func (p *processState) scaleShare(factor float64) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.share = min(max(p.share*factor, minShare), maxShare)
	return p.share
}
