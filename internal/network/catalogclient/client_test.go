package catalogclient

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
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type replicaFunc func(ctx context.Context, address string, method *rpc.Descriptor) error

func (f replicaFunc) Call(
	ctx context.Context, address string, method *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	return rpc.Message{}, f(ctx, address, method)
}

// sendCommit returns the outcome of one commit and the virtual time that it took. The last known leader is "a".
func sendCommit(t *testing.T, replicas replicaFunc) (elapsed time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		client := New(sched.System, replicas, []string{"a", "b", "c"}, 10*time.Second)
		client.leader.setConfirmedAddress("a")
		_, err = CallMutation(t.Context(), client, protocol.Commit, &protocol.CommitRequest{})
		elapsed = time.Since(start)
		time.Sleep(time.Minute)
	})
	return elapsed, err
}

func TestCommitThatNoReplicaAppendedIsRefused(t *testing.T) {
	elapsed, err := sendCommit(t, func(_ context.Context, address string, _ *rpc.Descriptor) error {
		return map[string]error{"a": errcode.Unreachable, "b": errcode.NotLeader, "c": errcode.NoQuorum}[address]
	})
	require.ErrorIs(t, err, errcode.NoQuorum)
	require.Equal(t, 10*time.Second, elapsed)
}

func TestUnknownOutcomeSurvivesLaterRefusals(t *testing.T) {
	for _, refusal := range []errcode.Code{errcode.NoQuorum, errcode.LeaseExpired} {
		var callCount atomic.Int64
		_, err := sendCommit(t, func(context.Context, string, *rpc.Descriptor) error {
			if callCount.Add(1) == 1 {
				return errcode.NoResponse
			}
			return refusal
		})
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		require.NotErrorIs(t, err, refusal)
	}
}

func TestRepeatedRemovalSucceedsOnlyIfItsTargetIsAbsent(t *testing.T) {
	for _, c := range []struct{ first, second, expected error }{
		{errcode.OutcomeUnknown, errcode.NotFound, nil},
		{errcode.NoResponse, errcode.NotFound, nil},
		{errcode.NoResponse, errcode.Conflict, errcode.OutcomeUnknown},
		{errcode.NotLeader, errcode.NotFound, errcode.NotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			var isRepeated atomic.Bool
			client := New(sched.System, replicaFunc(func(_ context.Context, _ string, method *rpc.Descriptor) error {
				if method != protocol.RemoveCatalogReplica.Descriptor {
					return nil
				} else if isRepeated.Swap(true) {
					return c.second
				}
				return c.first
			}), []string{"a", "b", "c"}, 10*time.Second)
			err := CallRemoval(t.Context(), client, protocol.RemoveCatalogReplica, &protocol.CatalogReplicaRequest{})
			require.ErrorIs(t, err, c.expected)
		})
	}
}

func TestSilentLeaderIsAbandonedOnlyForAnotherLeader(t *testing.T) {
	for leader, expected := range map[string]struct {
		elapsed     time.Duration
		commitCount int64
	}{"a": {5 * time.Second, 1}, "c": {silenceThreshold, 2}} {
		var commitCount atomic.Int64
		elapsed, err := sendCommit(t, func(ctx context.Context, address string, method *rpc.Descriptor) error {
			if method == protocol.Commit.Descriptor {
				commitCount.Add(1)
			}
			switch address {
			case "a":
				return sched.Sleep(ctx, sched.System, 5*time.Second)
			case leader:
				return nil
			}
			return &errcode.Error{Code: errcode.NotLeader, LeaderAddress: leader}
		})
		require.NoError(t, err)
		require.Equal(t, expected.elapsed, elapsed)
		require.Equal(t, expected.commitCount, commitCount.Load())
	}
}

func TestClientWithOneAddressLeavesASilentLeaderToWhichItWasRedirected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasRedirected atomic.Bool
		client := New(sched.System, replicaFunc(func(ctx context.Context, address string, _ *rpc.Descriptor) error {
			if address == "deposed" {
				return sched.Sleep(ctx, sched.System, time.Hour)
			} else if !hasRedirected.Swap(true) {
				return &errcode.Error{Code: errcode.NotLeader, LeaderAddress: "deposed"}
			}
			return nil
		}), []string{"a"}, 10*time.Second)
		_, err := Call(t.Context(), client, protocol.GetWritablePartitions, &protocol.Empty{})
		require.NoError(t, err)
		time.Sleep(time.Minute)
	})
}

func TestInternalErrorOfOneReplicaIsNotTheAnswerToACommit(t *testing.T) {
	_, err := sendCommit(t, func(_ context.Context, address string, _ *rpc.Descriptor) error {
		return map[string]error{"a": errcode.Internal}[address]
	})
	require.NoError(t, err)
}

func TestSilentFollowerDoesNotMakeARefusalUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		client := New(sched.System, replicaFunc(func(ctx context.Context, address string, method *rpc.Descriptor) error {
			if address == "paused" {
				<-ctx.Done()
				return errcode.NoResponse
			} else if method == protocol.AddUser.Descriptor {
				return errcode.Conflict
			}
			return nil
		}), []string{"paused", "leader"}, 10*time.Second)
		_, err := CallMutation(t.Context(), client, protocol.AddUser, &protocol.User{})
		require.ErrorIs(t, err, errcode.Conflict)
	})
}

// Concurrent mutations share one read from a leader, however often that refuses them. Later mutations do not read.
func TestReadsThatConfirmTheLeaderAreBounded(t *testing.T) {
	const mutationCount = 50
	for _, response := range []error{nil, errcode.Conflict, errcode.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			var readCount atomic.Int64
			client := New(sched.System, replicaFunc(func(_ context.Context, _ string, method *rpc.Descriptor) error {
				if method != protocol.Commit.Descriptor {
					readCount.Add(1)
				}
				time.Sleep(time.Millisecond)
				return response
			}), []string{"a"}, 10*time.Second)
			for _, maxReadCount := range []int64{1, 0} {
				var calls sync.WaitGroup
				for range mutationCount {
					calls.Go(func() {
						_, err := CallMutation(t.Context(), client, protocol.Commit, &protocol.CommitRequest{})
						assert.ErrorIs(t, err, response)
					})
				}
				calls.Wait()
				require.LessOrEqual(t, readCount.Swap(0), maxReadCount, "response=%v", response)
			}
		})
	}
}
