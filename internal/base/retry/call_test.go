package retry

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// runCall repeats send, which takes a millisecond, until it succeeds or timeout has passed.
func runCall(ctx context.Context, budget *Budget, timeout time.Duration, send func() error) bool {
	call, deadline := budget.NewCall(), sched.System.Now()+timeout
	for isAllowed := call.WaitForAdmission(ctx, deadline); isAllowed; {
		err := send()
		time.Sleep(time.Millisecond)
		if err == nil {
			call.RecordSuccess()
			return true
		}
		isAllowed = call.WaitForRetry(ctx, deadline, err)
	}
	return false
}

func TestOutageCostsFewRetriesAndItsBacklogDrainsQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, outage = 1000, 20 * time.Second
		budget, start := NewBudget(sched.System), time.Now()
		var failureCount, successCount atomic.Int64
		var group sync.WaitGroup
		for range callCount {
			group.Go(func() {
				runCall(t.Context(), budget, time.Minute, func() error {
					if time.Since(start) < outage {
						failureCount.Add(1)
						return errcode.Unreachable
					}
					successCount.Add(1)
					return nil
				})
			})
		}
		group.Wait()
		require.EqualValues(t, callCount, successCount.Load())
		require.Less(t, failureCount.Load(), int64(callCount+80))
		require.Less(t, time.Since(start), outage+2*time.Second)
	})
}

func TestFirstFailoverPrecedesCallsThatKeepFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(sched.System)
		var group sync.WaitGroup
		for range 15 {
			group.Go(func() { runCall(t.Context(), budget, time.Minute, func() error { return errcode.Unreachable }) })
		}
		time.Sleep(30 * time.Second)
		call, start := budget.NewCall(), sched.System.Now()
		require.True(t, call.WaitForFailover(t.Context(), start+time.Minute))
		require.Equal(t, start, sched.System.Now())
		group.Wait()
	})
}

func TestRetryDelayOfNewRequestHoldsOffOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, ctx := NewBudget(sched.System), t.Context()
		refusal := &errcode.Error{Code: errcode.Overloaded, RetryDelay: time.Second}
		shed, start := budget.NewCall(), sched.System.Now()
		require.False(t, shed.WaitForRetry(ctx, start+time.Millisecond, refusal))

		held := budget.NewCall()
		require.True(t, held.WaitForAdmission(ctx, start+time.Minute))
		require.True(t, held.IsDemoted())
		require.GreaterOrEqual(t, sched.System.Now()-start, refusal.RetryDelay)

		// The refusal of a retry delays only that call.
		require.False(t, held.WaitForRetry(ctx, sched.System.Now()+time.Millisecond, refusal))
		admitted, now := budget.NewCall(), sched.System.Now()
		require.True(t, admitted.WaitForAdmission(ctx, now+time.Minute))
		require.False(t, admitted.IsDemoted())
		require.Equal(t, now, sched.System.Now())
	})
}

// sheddingServer serves one request in each millisecond, and queues 100.
type sheddingServer struct {
	mutex                     sync.Mutex
	nextTime                  time.Time
	promptCount, failureCount atomic.Int64
}

func (s *sheddingServer) runOperation(ctx context.Context, budget *Budget) {
	call, start := budget.NewCall(), sched.System.Now()
	deadline := start + 30*time.Second
	for isAllowed := call.WaitForAdmission(ctx, deadline); isAllowed; {
		if s.admitRequest() {
			if call.RecordSuccess(); sched.System.Now() == start {
				s.promptCount.Add(1)
			}
			return
		}
		isAllowed = call.WaitForRetry(ctx, deadline, &errcode.Error{Code: errcode.Overloaded, RetryDelay: time.Second})
	}
	s.failureCount.Add(1)
}

func (s *sheddingServer) admitRequest() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Until(s.nextTime) > 100*time.Millisecond {
		return false
	}
	s.nextTime = time.Now().Add(max(0, time.Until(s.nextTime)) + time.Millisecond)
	return true
}

// offerLoad starts operationCount operations of 200 clients, and returns the longest backlog once all have ended.
func (s *sheddingServer) offerLoad(ctx context.Context, operationCount int, interval time.Duration) (maxLength int) {
	var backlog Backlog
	budgets := make([]*Budget, 200)
	for i := range budgets {
		budgets[i] = NewBudget(sched.System)
		budgets[i].Backlog = &backlog
	}
	var group sync.WaitGroup
	defer group.Wait()
	for i := range operationCount {
		time.Sleep(interval)
		group.Go(func() { s.runOperation(ctx, budgets[i%len(budgets)]) })
		maxLength = max(maxLength, backlog.GetLength())
	}
	return maxLength
}

func TestOpenLoopKeepsItsGoodputAndLosesItsOldestOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, capacity = 20, 1000
		var server sheddingServer
		maxLength := server.offerLoad(t.Context(), 2*capacity*seconds, time.Second/(2*capacity))
		require.Greater(t, server.promptCount.Load(), int64(0.8*capacity*seconds))
		require.Positive(t, server.failureCount.Load())
		require.Less(t, maxLength, MaxBacklogLength+4*capacity)
	})
}

func TestBurstLosesNoOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server sheddingServer
		require.Greater(t, server.offerLoad(t.Context(), 3000, 200*time.Microsecond), MaxBacklogLength)
		require.Zero(t, server.failureCount.Load())
	})
}

func TestLaterRequestsOfDelayedOperationAreDemoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(sched.System)
		for delay, isLate := range map[time.Duration]bool{maxPromptDelay: false, maxPromptDelay + 1: true} {
			operation := NewOperation(sched.System, time.Minute)
			ctx, first, second := WithOperation(t.Context(), operation), budget.NewCall(), budget.NewCall()
			first.JoinOperation(ctx)
			require.True(t, first.WaitForAdmission(ctx, sched.System.Now()+time.Minute))
			time.Sleep(delay)
			first.RecordSuccess()
			second.JoinOperation(ctx)
			require.Equal(t, isLate, second.IsDemoted())

			operation.RecordProgress(TransferSize)
			require.False(t, operation.IsLate())
		}
	})
}
