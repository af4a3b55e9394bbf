package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerThatReceivesOnlyHeartbeatsIsNotCurrent(t *testing.T) {
	w, a, b, c := startThree(t)
	c.kill()
	w.requireProgress(a, b)
	w.runFor(time.Second)
	w.blockPackets(func(p packet) bool { return p.to == c && p.hasType(raftpb.MsgApp) })
	c.start()
	isCurrent := func() bool { return c.process.node.ListReplicas().Replicas[2].Current }
	w.runUntil(livenessTimeout, "c has a leader", func() bool { return c.getStatistics().LeaderChangeCount > 0 })
	for range 100 {
		require.False(t, isCurrent())
		w.runFor(20 * time.Millisecond)
	}
	w.blockPackets(nil)
	w.runUntil(livenessTimeout, "c is current", isCurrent)
}
