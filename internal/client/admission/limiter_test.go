package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	targetLatency = 100 * time.Millisecond
	serviceTime   = 10 * time.Millisecond
)

// server is a Limiter in front of a resource that serves one operation at a time.
type server struct {
	*Limiter
	busy chan struct{}
}

func runServer(t *testing.T, timeout time.Duration, test func(*testing.T, *server)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &server{NewLimiter(sched.System, timeout, retry.NewBudget(sched.System)), make(chan struct{}, 1)})
	})
}

func (s *server) runOperation(ctx context.Context) error {
	reservation, err := s.Reserve(ctx)
	if err != nil {
		return err
	}
	defer s.ForceAcquire().Finish(targetLatency, nil)
	reservation.Release()
	s.busy <- struct{}{}
	time.Sleep(serviceTime)
	<-s.busy
	return nil
}

// offerTwiceTheCapacity runs an open loop for 5 s, and waits for its operations.
func (s *server) offerTwiceTheCapacity(t *testing.T) (refusalCount int64) {
	var operations sync.WaitGroup
	var refusals atomic.Int64
	for range 1000 {
		time.Sleep(serviceTime / 2)
		operations.Go(func() {
			startedAt := time.Now()
			if err := s.runOperation(t.Context()); err != nil {
				assert.ErrorIs(t, err, errcode.Overloaded)
				assert.Zero(t, time.Since(startedAt))
				refusals.Add(1)
			}
		})
	}
	s.updateState(func(time.Duration) { assert.Equal(t, minLimit, s.countActive()) })
	operations.Wait()
	return refusals.Load()
}

// fillMinimumLimit lowers the limit to minLimit, and takes that many permits that are never released.
func (s *server) fillMinimumLimit(t *testing.T, acquire func(context.Context) (*Permit, error)) {
	slow, err := s.Acquire(t.Context())
	require.NoError(t, err)
	time.Sleep(2 * targetLatency)
	slow.Finish(targetLatency, nil)
	for range minLimit {
		_, err := acquire(t.Context())
		require.NoError(t, err)
	}
}

func (s *server) requireQueueDelay(t *testing.T, expected time.Duration) {
	startedAt := time.Now()
	_, err := s.Acquire(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, time.Since(startedAt))
}

func TestExcessLoadIsRefusedWithoutWaiting(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		require.InDelta(t, 500-maxQueueLength-minLimit, s.offerTwiceTheCapacity(t), 2)
		require.Zero(t, s.countActive())
	})
}

func TestUnboundedQueueRefusesNothing(t *testing.T) {
	runServer(t, sched.NoTimeout, func(t *testing.T, s *server) { require.Zero(t, s.offerTwiceTheCapacity(t)) })
}

func TestClosedLoopAndBurstAreNotRefused(t *testing.T) {
	for workerCount, operationCount := range map[int]int{maxQueueLength: 10, 10 * maxQueueLength: 1} {
		runServer(t, time.Minute, func(t *testing.T, s *server) {
			var workers sync.WaitGroup
			for range workerCount {
				workers.Go(func() {
					for range operationCount {
						assert.NoError(t, s.runOperation(t.Context()))
					}
				})
			}
			workers.Wait()
		})
	}
}

func TestIdleReservationsExpire(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		s.fillMinimumLimit(t, s.Reserve)
		s.requireQueueDelay(t, reservationTimeout)
	})
}

func TestStalledOperationsRaiseTheLimit(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		s.fillMinimumLimit(t, s.Acquire)
		s.requireQueueDelay(t, stallTimeout)
		s.requireQueueDelay(t, 0)
	})
}

func TestWaiterLeavesTheQueueOnCancellationAndTimeout(t *testing.T) {
	runServer(t, stallTimeout/2, func(t *testing.T, s *server) {
		s.fillMinimumLimit(t, s.Acquire)
		ctx, cancel := context.WithTimeout(t.Context(), serviceTime)
		defer cancel()
		require.ErrorIs(t, s.runOperation(ctx), context.DeadlineExceeded)
		require.ErrorIs(t, s.runOperation(t.Context()), errcode.Overloaded)
		require.Zero(t, s.countWaiting())
		require.Equal(t, minLimit, s.countActive())
	})
}

func TestMinorityOfSlowOperationsLowersTheLimit(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		runOperations := func(slowPeriod int, slowLatency time.Duration) {
			for index := range 1000 {
				permit, err := s.Acquire(t.Context())
				require.NoError(t, err)
				if index%slowPeriod == 0 {
					time.Sleep(slowLatency)
				}
				permit.Finish(targetLatency, nil)
			}
		}
		runOperations(1000, 2*targetLatency)
		require.Equal(t, minLimit+1000/fastCountPerIncrease, s.limit)
		runOperations(9, 2*targetLatency)
		require.Equal(t, minLimit, s.limit)
		runOperations(9, 2*severeFactor*targetLatency)
		require.Equal(t, severeMinLimit, s.limit)
	})
}

func TestTimeoutsAndRefusalsDoNotRaiseTheLimit(t *testing.T) {
	for failure, expectedLimit := range map[error]int{
		errcode.Unavailable: minLimit, context.DeadlineExceeded: minLimit, errcode.Overloaded: severeMinLimit,
	} {
		runServer(t, time.Minute, func(t *testing.T, s *server) {
			s.fillMinimumLimit(t, s.Acquire)
			for range 100 {
				s.ForceAcquire().Finish(targetLatency, failure)
			}
			require.Equal(t, expectedLimit, s.limit, failure)
		})
	}
}

func TestNewestOperationsStartFirstWhileOthersTimeOut(t *testing.T) {
	runServer(t, stallTimeout/2, func(t *testing.T, s *server) {
		var operations sync.WaitGroup
		var promptCount atomic.Int64
		for range 1000 {
			time.Sleep(serviceTime / 2)
			operations.Go(func() {
				if startedAt := time.Now(); s.runOperation(t.Context()) == nil && time.Since(startedAt) < s.timeout/2 {
					promptCount.Add(1)
				}
			})
		}
		operations.Wait()
		require.Greater(t, promptCount.Load(), int64(350))
	})
}

func TestRefusedWritesHoldBackWritesButNotReads(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		for range maxRefusedWriteCount {
			time.AfterFunc(time.Second, s.BeginWriteBackoff())
		}
		s.requireQueueDelay(t, 0)
		startedAt := time.Now()
		_, err := s.Reserve(t.Context())
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestShedOperationDoesNotCountAgainstTheLimit(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		operation := s.NewOperation()
		s.fillMinimumLimit(t, func(ctx context.Context) (*Permit, error) {
			permit, err := s.Acquire(ctx)
			permit.ReleaseWhenShed(operation)
			return permit, err
		})
		call := s.retries.NewCall()
		call.JoinOperation(retry.WithOperation(t.Context(), operation))
		call.WaitForRetry(t.Context(), sched.System.Now()+time.Second, errcode.Overloaded)
		s.requireQueueDelay(t, 0)
	})
}
