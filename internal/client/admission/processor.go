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
	// A process may be overloaded while over maxOperationCount operations are in progress or shed. A program with
	// maxQueueLength workers never is: its own bound keeps the queues short.
	maxOperationCount = maxQueueLength + maxQueueLength/4
	// A shed operation is admitted only once no new one has been shed for quietTime.
	quietTime = 250 * time.Millisecond
	// Each operation that such a process admits first waits for probeTime. That timer's delay includes the run queues of
	// both the kernel and the Go runtime. The factors keep it below maxTimerDelay in two of three cases.
	probeTime, maxTimerDelay       = time.Millisecond, 3 * time.Millisecond
	decreaseFactor, increaseFactor = 0.99, 1.005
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
	// shedTime is when a new operation was last shed.
	shedTime time.Duration
}

var process = processState{share: maxShare}

var errNoProcessor = errcode.Overloaded.Errorf("the client's process has no CPU time for more operations")

// WaitForProcessor sheds a new operation as a server would, while the process has no CPU time for it. Every request in
// progress would otherwise be late in the scheduler's queue, which no server can see.
func (l *Limiter) WaitForProcessor(ctx context.Context) error {
	if l.retries.Backlog == nil || l.admitToProcess(ctx, true) {
		return nil
	}
	call, deadline := l.retries.NewCall(), l.scheduler.Now()+l.timeout
	call.JoinOperation(ctx)
	for isAllowed := call.WaitForAdmission(ctx, deadline); isAllowed; {
		if isAllowed = call.WaitForRetry(ctx, deadline, errNoProcessor); isAllowed && l.admitToProcess(ctx, false) {
			call.RecordSuccess()
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errNoProcessor)
}

func (l *Limiter) admitToProcess(ctx context.Context, isNew bool) bool {
	activeCount := int(process.activeCount.Load())
	if activeCount+process.backlog.GetLength() <= maxOperationCount {
		return true
	}
	start, draw := l.scheduler.Now(), float64(l.scheduler.Uint64())/math.MaxUint64
	if activeCount <= runtime.NumCPU() {
		// The program's own work is what uses the processors.
		draw = math.Inf(-1)
	}
	if !process.admitOperation(start, draw, isNew) {
		return false
	}
	if l.scheduler.Wait(ctx, nil, probeTime); l.scheduler.Now()-start > probeTime+maxTimerDelay {
		process.scaleShare(decreaseFactor)
	} else {
		process.scaleShare(increaseFactor)
	}
	return true
}

// admitOperation compares the share with draw, which is uniform in [0, 1].
func (p *processState) admitOperation(now time.Duration, draw float64, isNew bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isNew {
		return draw <= p.share-1 && (now-p.shedTime).Abs() >= quietTime
	}
	if draw > p.share {
		p.shedTime = now
	}
	return draw <= p.share
}

func (p *processState) scaleShare(factor float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.share = min(max(p.share*factor, minShare), maxShare)
}
