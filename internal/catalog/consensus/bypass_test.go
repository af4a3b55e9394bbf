package consensus

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// slowLink is an rpc.ProgressMeter that carries bytesPerSecond, or nothing if that is 0.
type slowLink struct {
	bytesPerSecond int
	callCount      atomic.Int64
}

func (l *slowLink) Call(
	ctx context.Context, _ string, _ *rpc.Descriptor, _ []byte, payload [][]byte,
) (rpc.Message, error) {
	l.callCount.Add(1)
	size := time.Duration(len(bytes.Join(payload, nil)))
	return rpc.Message{}, sched.Sleep(ctx, sched.System, size*time.Second/time.Duration(max(l.bytesPerSecond, 1)))
}

func (l *slowLink) StartTransferTimer(string) func() time.Duration {
	start := time.Now()
	return func() time.Duration { return time.Since(start) * time.Duration(min(l.bytesPerSecond, 1)) }
}

func TestHeartbeatsBypassALargeEntryOnlyWhileItMoves(t *testing.T) {
	for _, bytesPerSecond := range []int{1 << 20, 0} {
		synctest.Test(t, func(t *testing.T) {
			first, second := &slowLink{bytesPerSecond: bytesPerSecond}, &slowLink{bytesPerSecond: 1 << 20}
			e := newEnvironment(Options{Caller: first, BypassCaller: second}, func(func()) {}, nil)
			defer e.stop()
			large := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: make([]byte, 8<<20)}}}
			for range 50 {
				second.callCount.Store(0)
				// Only the first of the heartbeats needs a duplicate.
				heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}
				for _, message := range []*raftpb.Message{large, heartbeat, heartbeat} {
					e.Send("follower", core.Envelope{Header: &consensuspb.Header{}, Message: message})
				}
				e.flushPackets()
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(t, bytesPerSecond > 0, second.callCount.Load() == 1)
			require.Less(t, e.senders["follower"].queuedBytes.Load(), int64(9<<20))
		})
	}
}
