package catalogclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// partitionedReplicas has the leader "a", to which connections time out until reachableTime.
type partitionedReplicas struct {
	reachableTime time.Time
	// followerError is a follower's own result of CallLeader for a commit, and leaderError that of its call.
	followerError, leaderError error

	mutex                      sync.Mutex
	directCount, indirectCount int
}

func (p *partitionedReplicas) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, _ [][]byte,
) (rpc.Message, error) {
	if address == "a" && time.Now().Before(p.reachableTime) {
		_ = sched.Sleep(ctx, sched.System, 2500*time.Millisecond)
		return rpc.Message{}, errcode.Unreachable
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case address == "a" && method == protocol.Commit.Descriptor:
		p.directCount++
	case address == "a":
	case method != protocol.CallLeader.Descriptor:
		return rpc.Message{}, &errcode.Error{Code: errcode.NotLeader, LeaderAddress: "a"}
	default:
		var request protocol.CallLeaderRequest
		if err := proto.Unmarshal(body, &request); err != nil || request.MethodId != uint32(protocol.Commit.ID) {
			return rpc.Message{}, err
		}
		p.indirectCount++
		encoded, _ := proto.Marshal(&protocol.CallLeaderResponse{Error: protocol.EncodeError(p.leaderError)})
		return rpc.Message{Body: encoded}, p.followerError
	}
	return rpc.Message{}, nil
}

func (p *partitionedReplicas) runClient(t *testing.T, outage time.Duration, test func(sendCommit func() error)) {
	synctest.Test(t, func(t *testing.T) {
		p.reachableTime = time.Now().Add(outage)
		client := New(sched.System, p, []string{"a", "b", "c"}, 10*time.Second)
		client.UseProxies(nil)
		test(func() error {
			_, err := CallMutation(t.Context(), client, protocol.Commit, &protocol.CommitRequest{})
			return err
		})
		time.Sleep(time.Minute)
	})
}

func TestFollowerForwardsCommitsOnlyWhileTheLeaderIsUnreachable(t *testing.T) {
	replicas := &partitionedReplicas{}
	replicas.runClient(t, time.Minute, func(sendCommit func() error) {
		require.NoError(t, sendCommit())
		for range 100 {
			time.Sleep(time.Second)
			start := time.Now()
			require.NoError(t, sendCommit())
			require.Zero(t, time.Since(start))
		}
	})
	require.InDelta(t, 60, replicas.indirectCount, 6)
	require.Equal(t, 101, replicas.indirectCount+replicas.directCount)
}

func TestForwardedCommitIsRefusedOnlyIfItWasNotSent(t *testing.T) {
	for _, c := range []struct{ followerError, leaderError, expected error }{
		{nil, errcode.Conflict, errcode.Conflict},
		{nil, errcode.Unreachable, errcode.NoQuorum},
		{nil, errcode.NoResponse, errcode.OutcomeUnknown},
		{errcode.UnsupportedVersion, nil, errcode.NoQuorum},
		{errcode.NoResponse, nil, errcode.OutcomeUnknown},
		{errcode.Internal, nil, errcode.OutcomeUnknown},
	} {
		replicas := &partitionedReplicas{followerError: c.followerError, leaderError: c.leaderError}
		replicas.runClient(t, time.Hour, func(sendCommit func() error) {
			require.ErrorIs(t, sendCommit(), c.expected, "%+v", c)
		})
		require.Positive(t, replicas.indirectCount)
	}
}
