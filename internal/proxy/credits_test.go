package proxy_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// The leader applies 2,500 commits a second in order, and is offered four times that.
func TestSaturatedClusterKeepsItsThroughputAndLatency(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		const capacity, overloadFactor, seconds, clientCount = 2500, 4, 4, 500
		var runningCount, maxRunningCount, maxSettledRunningCount int
		var busyUntil time.Duration
		origin := time.Now()
		settleTime := origin.Add(1500 * time.Millisecond)
		c.serveCommit = func(context.Context, *protocol.CommitRequest) (*protocol.CommitResult, error) {
			var delay time.Duration
			c.update(func() {
				if now := sched.System.Now(); runningCount == 0 {
					busyUntil = now
				}
				runningCount++
				maxRunningCount = max(maxRunningCount, runningCount)
				if busyUntil += time.Second / capacity; time.Now().After(settleTime) {
					maxSettledRunningCount = max(maxSettledRunningCount, runningCount)
				}
				delay = busyUntil - sched.System.Now()
			})
			time.Sleep(delay)
			c.update(func() { runningCount-- })
			return nil, nil
		}
		var clients []*catalogclient.Client
		for index := range clientCount {
			clients = append(clients, c.newClient(fmt.Sprint("user-", index%10)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var timelyCounts [seconds/2 + 1]atomic.Int64 // By the start time, in periods of 2 s.
		var calls sync.WaitGroup
		for index := 0; ctx.Err() == nil; index++ {
			calls.Go(func() {
				start := time.Now()
				_, err := catalogclient.CallMutation(c.t.Context(), clients[index%clientCount], protocol.Commit,
					&protocol.CommitRequest{})
				if err == nil && time.Since(start) < 500*time.Millisecond {
					timelyCounts[start.Sub(origin)/(2*time.Second)].Add(1)
				}
			})
			time.Sleep(time.Second / capacity / overloadFactor)
		}
		calls.Wait()
		require.Greater(t, min(timelyCounts[0].Load(), timelyCounts[1].Load()), int64(2*capacity*0.8))
		require.LessOrEqual(t, maxRunningCount, 2048, "the initial window")
		require.Less(t, maxSettledRunningCount, 800)
	})
}

// Reads take 25 ms whatever their number, as they do behind read barriers, and the leader stalls for 300 ms.
func TestBacklogOfAStallDrainsAtOnceFromTheSameFollower(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const rate, latency, stallDuration = 10_000, 25 * time.Millisecond, 300 * time.Millisecond
		stallStart := time.Now().Add(500 * time.Millisecond)
		c.passReadBarrier = func(string) error {
			if time.Now().After(stallStart) {
				time.Sleep(time.Until(stallStart.Add(stallDuration)))
			}
			time.Sleep(latency)
			return nil
		}
		client := c.newClient("artist")
		var calls sync.WaitGroup
		for index := range rate {
			calls.Go(func() {
				start := time.Now()
				_, err := c.lookUp(client, fmt.Sprint("/", index))
				assert.NoError(t, err)
				assert.Less(t, time.Since(start), stallDuration+2*latency)
			})
			time.Sleep(time.Second / rate)
		}
		calls.Wait()
		require.Equal(t, rate, c.takeCallCount(protocol.Lookup.Descriptor, replicaAddresses...))
	})
}

func TestWaitingCommitsHoldNoCredits(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const waiterCount = 3000
		var arrivalCount atomic.Int64
		turn := make(chan struct{})
		c.serveCommit = func(ctx context.Context, request *protocol.CommitRequest) (*protocol.CommitResult, error) {
			if request.Attempt.Transaction == 1 {
				arrivalCount.Add(1)
				flow.GetTicket(ctx).Suspend()
				<-turn
			}
			return nil, nil
		}
		client := c.newClient("artist")
		var calls sync.WaitGroup
		for range waiterCount {
			calls.Go(func() { assert.NoError(t, c.commit(client, 1)) })
		}
		for range 10 {
			time.Sleep(time.Second)
			start := time.Now()
			assert.NoError(t, c.commit(client, 2))
			assert.Equal(t, 4*networkDelay, time.Since(start))
		}
		close(turn)
		calls.Wait()
		require.EqualValues(t, waiterCount, arrivalCount.Load())
	})
}

func TestBusyProxiesReadFromDifferentFollowers(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *cluster) {
		const clientCount, lookupCount = 200, 20
		var calls sync.WaitGroup
		for index := range clientCount {
			client := c.newClient("artist")
			calls.Go(func() {
				for range lookupCount {
					_, err := c.lookUp(client, fmt.Sprint("/", index))
					assert.NoError(t, err)
				}
			})
		}
		calls.Wait()
		require.LessOrEqual(t, c.takeCallCount(protocol.Lookup.Descriptor, "catalog-1"), 16)
		for _, follower := range replicaAddresses[1:] {
			require.Greater(t, c.takeCallCount(protocol.Lookup.Descriptor, follower), clientCount*lookupCount/5)
		}
	})
}

// Each lookup of "/hot" answers with its user and the time of its execution, which must not precede the call.
func TestOnlyOneUsersUnsentLookupsMerge(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const latency, lookupCount = 40 * time.Millisecond, 2000
		origin := time.Now()
		var executionCount atomic.Int64
		c.serveLookup = func(ctx context.Context, _ *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			executionCount.Add(1)
			defer time.Sleep(latency)
			return nil, errcode.NotFound.Errorf("%s %d", rpc.GetPeer(ctx).Name, time.Since(origin))
		}
		userNames := []string{"artist", "render"}
		clients := []*catalogclient.Client{c.newClient(userNames[0]), c.newClient(userNames[1])}
		var calls sync.WaitGroup
		for index := range lookupCount {
			calls.Go(func() {
				start := time.Since(origin)
				_, err := c.lookUp(clients[index%2], "/hot")
				var userName string
				var executionTime time.Duration
				_, err = fmt.Sscan(err.Error(), &userName, &executionTime)
				assert.NoError(t, err)
				assert.Equal(t, userNames[index%2], userName)
				assert.Greater(t, executionTime, start)
			})
			time.Sleep(25 * time.Microsecond)
		}
		calls.Wait()
		require.Less(t, executionCount.Load(), int64(lookupCount/3))
	})
}

func TestNoPrivilegedMethodIsForwardable(t *testing.T) {
	for _, method := range protocol.ListForwardedMethods() {
		require.Equal(t, rpc.RoleUser, method.Role, method.Name)
	}
	require.False(t, slices.ContainsFunc([]*rpc.Descriptor{
		protocol.RenewCertificate.Descriptor, protocol.ListRevocations.Descriptor, protocol.SyncWitness.Descriptor,
		protocol.SendServerHeartbeat.Descriptor, protocol.PollGC.Descriptor, protocol.GetSweepPlan.Descriptor,
		protocol.DeliverChunk.Descriptor, protocol.ListVersions.Descriptor, protocol.RemoveProxy.Descriptor,
		protocol.TrustCatalogDisk.Descriptor, protocol.AddUser.Descriptor,
	}, func(method *rpc.Descriptor) bool { return method.IsForwardable }))
}
