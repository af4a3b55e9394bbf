package catalogclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// testGroup is five replicas, of which "a" leads.
type testGroup struct {
	mutex      sync.Mutex
	callCounts map[string]int
	delays     map[string]time.Duration
	failures   map[string]error
}

func runWithGroup(t *testing.T, test func(*testing.T, *testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &testGroup{callCounts: map[string]int{}, delays: map[string]time.Duration{}, failures: map[string]error{}})
		time.Sleep(time.Minute)
	})
}

func (g *testGroup) newFollowerClient() *Client {
	client := g.newClient(1)
	client.PreferFollowers()
	return client
}

func (g *testGroup) newClient(clientCount uint64) *Client {
	client := New(sched.System, replicaFunc(func(ctx context.Context, address string, _ *rpc.Descriptor) error {
		g.mutex.Lock()
		g.callCounts[address]++
		g.mutex.Unlock()
		if err := sched.Sleep(ctx, sched.System, g.delays[address]); err != nil {
			return err
		}
		return g.failures[address]
	}), []string{"a", "b", "c", "d", "e"}, 30*time.Second)
	client.ObserveClientCount(clientCount)
	return client
}

// sendLookups requires count lookups to succeed, and returns the virtual time that they took.
func sendLookups(t *testing.T, client *Client, count int) time.Duration {
	start := time.Now()
	for range count {
		_, err := Call(t.Context(), client, protocol.Lookup, &protocol.LookupRequest{})
		require.NoError(t, err)
	}
	return time.Since(start)
}

func TestClientsReadFromTheLeaderUnlessItIsOverloaded(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newClient(1)
		sendLookups(t, client, 10)
		require.Equal(t, map[string]int{"a": 10}, group.callCounts)

		group.failures["a"] = errcode.Overloaded
		sendLookups(t, client, 10)
		require.Equal(t, map[string]int{"a": 11, client.followers.address: 10}, group.callCounts)

		clear(group.failures)
		time.Sleep(diversionDuration)
		sendLookups(t, client, 10)
		require.Equal(t, 21, group.callCounts["a"])
	})
}

func TestClientsSpreadReadsOverTheFollowers(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		for range 4000 {
			sendLookups(t, group.newFollowerClient(), 1)
		}
		require.InDeltaMapValues(t, map[string]int{"b": 1000, "c": 1000, "d": 1000, "e": 1000}, group.callCounts, 250)
	})
}

func TestPausedFollowerDelaysOneRead(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newFollowerClient()
		sendLookups(t, client, 1)
		group.delays[client.followers.address] = time.Hour
		require.Equal(t, minimumFollowerTimeout, sendLookups(t, client, 100))
		require.Zero(t, group.callCounts["a"])
	})
}

func TestReadsAreNotDuplicatedIfAllFollowersAreSlow(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newFollowerClient()
		for _, address := range client.ListAddresses() {
			group.delays[address] = 200 * time.Millisecond
		}
		require.Less(t, sendLookups(t, client, 100), 21*time.Second)
	})
}

func TestLeaderServesReadsIfNoFollowerIsReachable(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newFollowerClient()
		for _, address := range client.ListAddresses()[1:] {
			group.failures[address] = errcode.Unreachable
		}
		require.Zero(t, sendLookups(t, client, 10))
	})
}

func TestReadsSpareTheLeaderWhileFollowersRefuseThem(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newFollowerClient()
		for _, address := range client.ListAddresses()[1:] {
			group.failures[address] = errcode.NotLeader
		}
		require.GreaterOrEqual(t, sendLookups(t, client, 1), leaderFallbackDelay)
		require.Equal(t, 1, group.callCounts["a"])
	})
}

// sendFailingCommits starts 10 commits a second for a minute, and returns the number of requests for each.
func (g *testGroup) sendFailingCommits(t *testing.T, expected errcode.Code) (requestsPerCommit float64) {
	const commitCount = 600
	client := g.newClient(1)
	var commits sync.WaitGroup
	for range commitCount {
		time.Sleep(100 * time.Millisecond)
		commits.Go(func() {
			start := time.Now()
			_, err := CallMutation(t.Context(), client, protocol.Commit, &protocol.CommitRequest{})
			assert.ErrorIs(t, err, expected)
			assert.Equal(t, client.timeout, time.Since(start))
		})
	}
	commits.Wait()
	for _, callCount := range g.callCounts {
		requestsPerCommit += float64(callCount) / commitCount
	}
	return requestsPerCommit
}

func TestRefusalsAreRetriedWithinTheBudgetUntilTheTimeout(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		group.failures["a"] = errcode.Overloaded
		require.InDelta(t, 1.25, group.sendFailingCommits(t, errcode.Overloaded), 0.15)
	})
}

func TestOneRequestAtATimeProbesForALeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		for _, address := range group.newClient(1).ListAddresses() {
			group.failures[address] = errcode.NotLeader
		}
		require.Less(t, group.sendFailingCommits(t, errcode.NoQuorum), 0.5)
	})
}

func TestRefusedHandshakeIsTheAnswerOnlyIfNoReplicaCanServe(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		refusal := errcode.PermissionDenied.Errorf("%w", rpc.ErrHandshakeRefused)
		group.failures = map[string]error{"a": refusal, "b": refusal, "c": refusal, "d": errcode.Unreachable}
		require.Zero(t, sendLookups(t, group.newClient(1), 1))

		group.failures["e"] = refusal
		_, err := Call(t.Context(), group.newClient(1), protocol.Lookup, &protocol.LookupRequest{})
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestManyClientsRetrySlowlyWithoutALeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *testGroup) {
		client := group.newClient(10_000)
		for _, address := range client.ListAddresses() {
			group.failures[address] = errcode.NotLeader
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := CallMutation(ctx, client, protocol.Commit, &protocol.CommitRequest{})
		require.ErrorIs(t, err, errcode.NoQuorum)
		require.LessOrEqual(t, group.callCounts["a"], 2)
	})
}
