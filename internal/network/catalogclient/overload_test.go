package catalogclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const burstSize = 1000

// sendBurst sends burstSize commits at once, with a timeout of 30 s, to a catalog that refuses for refusalDuration.
func sendBurst(t *testing.T, refusalDuration time.Duration) (tryCount, failureCount int64) {
	var tries, failures atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		client := New(sched.System, replicaFunc(func(ctx context.Context, _ string, _ *rpc.Descriptor) error {
			if tries.Add(1); time.Since(start) < refusalDuration {
				return errcode.Overloaded
			}
			return sched.Sleep(ctx, sched.System, 5*time.Millisecond)
		}), []string{"a"}, 30*time.Second)
		// Opening the lease has confirmed the leader. Otherwise a varying number of commits would first send a read.
		client.leader.setConfirmedAddress("a")
		var calls sync.WaitGroup
		for range burstSize {
			calls.Go(func() {
				if _, err := CallMutation(t.Context(), client, protocol.Commit, &protocol.CommitRequest{}); err != nil {
					failures.Add(1)
				}
			})
		}
		calls.Wait()
	})
	return tries.Load(), failures.Load()
}

func TestRefusedBacklogDrainsOnceTheCatalogAccepts(t *testing.T) {
	_, failureCount := sendBurst(t, 2*time.Second)
	require.Zero(t, failureCount)
}

func TestRetriesStayWithinTheBudgetWhileTheCatalogRefuses(t *testing.T) {
	tryCount, failureCount := sendBurst(t, time.Hour)
	require.EqualValues(t, burstSize, failureCount)
	require.LessOrEqual(t, tryCount, int64(burstSize+20+5*30+1))
}
