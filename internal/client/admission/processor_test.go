package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// busyProcessor runs one operation in each millisecond, and delays timers of probeTime by its run queue.
type busyProcessor struct {
	sched.Scheduler
	mutex   sync.Mutex
	idleAt  time.Time
	limiter *Limiter

	promptCount, failureCount atomic.Int64
}

func newBusyProcessor() *busyProcessor {
	// Other tests leave permits unreleased.
	process.activeCount.Store(0)
	process.share = maxShare
	p := &busyProcessor{Scheduler: sched.System}
	p.limiter = NewLimiter(sched.System, 30*time.Second, retry.NewBudget(sched.System))
	p.limiter.scheduler = p
	return p
}

func (p *busyProcessor) addWork(duration time.Duration) (queueDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queueDelay = max(0, time.Until(p.idleAt))
	p.idleAt = time.Now().Add(queueDelay + duration)
	return queueDelay
}

func (p *busyProcessor) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	if timeout == probeTime {
		// A timer waits for only a part of the work that is queued.
		timeout += p.addWork(0) / 32
	}
	return p.Scheduler.Wait(ctx, signal, timeout)
}

func (p *busyProcessor) runOperation(ctx context.Context) {
	start := time.Now()
	if p.limiter.WaitForProcessor(ctx) != nil {
		p.failureCount.Add(1)
		return
	}
	defer p.limiter.ForceAcquire().Release()
	if time.Sleep(p.addWork(time.Millisecond) + time.Millisecond); time.Since(start) < 500*time.Millisecond {
		p.promptCount.Add(1)
	}
}

func TestProcessShedsAnOpenLoopThatExceedsItsProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, capacity = 20, 1000
		p := newBusyProcessor()
		var operations sync.WaitGroup
		for range 2 * capacity * seconds {
			time.Sleep(time.Second / (2 * capacity))
			operations.Go(func() { p.runOperation(t.Context()) })
		}
		operations.Wait()
		require.Greater(t, p.promptCount.Load(), int64(0.7*capacity*seconds))
	})
}

func TestProcessDelaysNoOperationOfAFewHundredWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount = 20
		p, start := newBusyProcessor(), time.Now()
		var workers sync.WaitGroup
		for range maxQueueLength {
			workers.Go(func() {
				for range operationCount {
					p.runOperation(t.Context())
				}
			})
		}
		workers.Wait()
		require.EqualValues(t, maxQueueLength*operationCount, p.promptCount.Load())
		require.Equal(t, maxQueueLength*operationCount*time.Millisecond, time.Since(start))
	})
}
