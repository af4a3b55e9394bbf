package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func TestOverrideWaitsForAReplicaThatIsBrieflySilent(t *testing.T) {
	w, a, b, c := startThree(t)
	committed := w.commitOnlyOn(a, b)
	w.powerOff(a, b, c)
	w.connectOnly(c)
	b.start()
	c.start()
	w.schedule(2*time.Second, func() { w.blockPackets(nil) })
	require.NoError(t, c.trustDisk(false))
	require.GreaterOrEqual(t, w.history.retainedIndex, committed.index)
}

func TestOverrideIsRefusedWhileARunningReplicaIsSilent(t *testing.T) {
	w, a, b, c := startThree(t)
	w.powerOff(a, b)
	err := c.runCommand(func(node *core.Engine, complete func(error)) { node.TrustDisk(false, complete, b.name) })
	require.ErrorContains(t, err, "replicas b run")
	require.Zero(t, c.getEra())
}

func TestOverrideOmitsEntriesThatALaterLeaderOverwrote(t *testing.T) {
	w, a, b, c := startThree(t)
	committed := w.commitOnlyOn(a, b)
	w.propose(a, func(*request) {})
	w.runFor(100 * time.Millisecond)
	require.Greater(t, a.getStatistics().DurableIndex, committed.index)
	a.kill()
	w.blockPackets(nil)
	w.requireProgress(b, c)
	w.waitForWitnesses(w.servers...)
	w.powerOff(b, c)
	for _, s := range w.servers {
		s.stop()
		s.start()
	}
	a.start()
	require.NoError(t, a.trustDisk(false))
	require.Equal(t, committed.index, w.history.retainedIndex)
}

func TestRestartedMajorityOfAnEarlierEraAsksTheWitnessesFirst(t *testing.T) {
	w, a, b, c := startThree(t)
	a.kill()
	b.kill()
	w.runFor(3 * time.Second)
	require.NoError(t, c.trustDisk(false))
	c.kill()
	for _, s := range w.servers {
		s.callTimeout = 3 * time.Second
		s.stop()
	}
	a.start()
	b.start()
	w.requireNoService(8 * time.Second)
	for _, s := range w.servers {
		s.start()
	}
	w.requireNoService(30 * time.Second)
}

func TestOverrideOnARemovedReplicaIsRefused(t *testing.T) {
	w, a, b, c := startThree(t)
	c.reboot()
	require.NoError(t, w.removeMember(c))
	w.requireProgress(a, b)
	c.start()
	require.ErrorContains(t, c.trustDisk(false), "has a leader")
}
