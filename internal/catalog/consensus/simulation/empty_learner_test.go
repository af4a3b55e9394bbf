package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// While c is silent, b ends its recovery with a new Raft ID and an empty log.
func TestEmptyLearnerReportsTheDiskOfTheOnlyVoter(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	a.start()
	b.start()
	w.requireProgress(a)
	w.blockPackets(func(p packet) bool { return p.isImageTransfer() || p.hasType(raftpb.MsgSnap) })
	for _, added := range []*replica{c, b} {
		a.callNode(func(node *core.Engine) { node.AddMember(added.name, added.name, func(error) {}) })
		w.runFor(time.Second)
	}
	w.runUntil(livenessTimeout, "b starts Raft", func() bool { return !b.getStatistics().IsRecovering })
	require.Zero(t, b.getStatistics().DurableIndex)

	a.restartErased()
	w.blockPackets(nil)
	w.runFor(10 * time.Second)
	require.Contains(t, b.requireAlert("catalog_disk_unverified").Message, "replica a")
	for _, alert := range b.listAlerts() {
		require.NotEqual(t, "catalog_not_member", alert.Name)
	}
}
