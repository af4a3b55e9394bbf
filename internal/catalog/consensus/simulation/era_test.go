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
	w.stopServers()
	a.start()
	b.start()
	w.requireNoService(time.Minute)
	require.Contains(t, a.requireAlert("catalog_disk_unverified").Message, "without a majority of its witnesses")
	for _, alert := range a.listAlerts() {
		require.NotEqual(t, "catalog_no_leader", alert.Name, "its remedy starts replicas, and a majority of them runs")
	}
	require.ErrorContains(t, a.trustDisk(false), "cannot choose an unused era")
	w.requireNoService(10 * time.Second)
	for _, s := range w.servers {
		s.start()
	}
	w.requireNoService(30 * time.Second)
}

func (w *world) stopServers() {
	for _, s := range w.servers {
		s.stop()
	}
}

func TestRestartedCatalogServesOnceMostWitnessesAnswerAtNewAddresses(t *testing.T) {
	w, a, b, c := startThree(t)
	w.waitForWitnesses(w.servers...)
	w.stopServers()
	c.kill()
	a.restart()
	b.restart()
	w.servers[0].start()
	w.requireNoService(5 * time.Second)
	w.servers[1].Address = "moved"
	w.servers[1].start()
	w.requireProgress(a, b)
}

func TestRestartedReplicaNeedsNoWitnessBesideARunningOne(t *testing.T) {
	w, a, b, c := startThree(t)
	w.waitForWitnesses(w.servers...)
	w.stopServers()
	// Only the restarted replica can be elected, because the other lacks a commit.
	w.commitOnlyOn(a, b)
	b.kill()
	a.restart()
	w.blockPackets(nil)
	w.requireProgress(a, c)
}

func TestForcedOverrideEndsTheWaitForWitnesses(t *testing.T) {
	w, a, b, c := startThree(t)
	w.waitForWitnesses(w.servers...)
	w.stopServers()
	for _, r := range []*replica{a, b, c} {
		r.restart()
	}
	w.requireNoService(5 * time.Second)
	require.NoError(t, a.trustDisk(true))
	w.requireProgress(a)
}

func TestOverrideOnARemovedReplicaIsRefused(t *testing.T) {
	w, a, b, c := startThree(t)
	c.reboot()
	require.NoError(t, w.removeMember(c))
	w.requireProgress(a, b)
	c.start()
	require.ErrorContains(t, c.trustDisk(false), "has a leader")
}
