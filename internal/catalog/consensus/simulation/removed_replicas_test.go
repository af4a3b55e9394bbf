package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func (r *replica) listRemovedIDs() (ids []uint32) {
	r.callNode(func(node *core.Engine) { ids = node.ListRemovedIDs() })
	r.world.runFor(time.Millisecond)
	return ids
}

func TestReplicaThatIsBehindLearnsOfAReadmissionWithoutALeader(t *testing.T) {
	w := startWorld(t, 5)
	a, b, c, behind, readmitted := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
	w.waitForWitnesses(w.servers...)
	require.NoError(t, w.removeMember(readmitted))
	w.requireProgress(a, b, c, behind)
	w.runFor(time.Second)
	require.Equal(t, []uint32{uint32(rpc.ComputeReplicaID(readmitted.name))}, behind.listRemovedIDs())

	w.connectOnly(a, b, c, readmitted)
	w.addMember(readmitted)
	w.requireProgress(a, b, c, readmitted)
	require.Empty(t, a.listRemovedIDs())
	require.NotEmpty(t, behind.listRemovedIDs())
	require.Same(t, a, w.findLeader())
	w.connectOnly(b, behind)
	w.runFor(2 * time.Second)
	require.Empty(t, behind.listRemovedIDs())
}
