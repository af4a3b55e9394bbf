package proxy_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func (c *cluster) commitLate(client *catalogclient.Client, transaction uint64) error {
	_, err := catalogclient.CallMutation(rpc.WithPriority(c.t.Context(), flow.PriorityRetry), client, protocol.Commit,
		&protocol.CommitRequest{Attempt: &protocol.Attempt{Transaction: transaction}})
	return err
}

// The catalog applies 2,500 commits a second in order, and a read waits for those before it. Late commits arrive at
// twice that rate for 2 s.
func TestBacklogDrainsWithoutDelayingReads(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *cluster) {
		const capacity, backlogLength, clientCount = 2500, 10_000, 200
		busyUntil := sched.System.Now()
		waitForApplier := func(cost time.Duration) {
			var delay time.Duration
			c.update(func() {
				busyUntil = max(busyUntil, sched.System.Now()) + cost
				delay = busyUntil - sched.System.Now()
			})
			time.Sleep(delay + barrierLatency)
		}
		c.serveCommit = func(context.Context, *protocol.CommitRequest) (*protocol.CommitResult, error) {
			waitForApplier(time.Second / capacity)
			return nil, nil
		}
		c.passReadBarrier = func(string) error {
			waitForApplier(0)
			return nil
		}
		var clients []*catalogclient.Client
		for range clientCount {
			clients = append(clients, c.newClient("artist"))
		}
		var commits sync.WaitGroup
		var committedCount atomic.Int64
		commits.Go(func() {
			for index := range backlogLength {
				commits.Go(func() {
					assert.NoError(t, c.commitLate(clients[index%clientCount], 0))
					committedCount.Add(1)
				})
				time.Sleep(time.Second / capacity / 2)
			}
		})
		const duration = 3 * time.Second
		latencies := c.runLookups(c.newClient("render"), duration)
		t.Logf("p50=%s p99=%s committed=%d", latencies[len(latencies)/2], latencies[len(latencies)*99/100],
			committedCount.Load())
		assert.Less(t, latencies[len(latencies)*99/100], 100*time.Millisecond)
		assert.Greater(t, float64(committedCount.Load()), 0.7*capacity*duration.Seconds())
		commits.Wait()
	})
}

func TestLateCommitsThatWaitForATurnDoNotHoldTheBacklogWindow(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const waiterCount = 16
		turn := make(chan struct{})
		c.serveCommit = func(ctx context.Context, request *protocol.CommitRequest) (*protocol.CommitResult, error) {
			if request.Attempt.Transaction == 1 {
				flow.GetTicket(ctx).Suspend()
				<-turn
			}
			return nil, nil
		}
		client := c.newClient("artist")
		var calls sync.WaitGroup
		for range waiterCount {
			calls.Go(func() { assert.NoError(t, c.commitLate(client, 1)) })
		}
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, c.commitLate(client, 2))
		assert.Equal(t, 4*networkDelay, time.Since(start))
		close(turn)
		calls.Wait()
	})
}
