package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func (r *replica) getEra() uint64 { return block.GetEra(r.getStatistics().AppliedIndex) }

// powerOff stops replicas, and waits until the others have no leader.
func (w *world) powerOff(replicas ...*replica) {
	for _, r := range replicas {
		r.reboot()
	}
	w.runFor(3 * time.Second)
}

func TestLoneSurvivorBeginsAnEraThatTheOthersJoin(t *testing.T) {
	w, a, b, c := startThree(t)
	require.ErrorIs(t, c.trustDisk(false), errcode.Conflict, "the catalog has a leader")
	w.commitOnlyOn(a, b)
	w.powerOff(a, b)
	w.blockPackets(nil)
	require.NoError(t, c.trustDisk(false))
	w.requireProgress(c)
	require.EqualValues(t, 1, c.getEra())

	w.connectOnly(a, b)
	w.startReplicas()
	a.requireWait("without an answer from c")
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}

func TestSecondOverrideLearnsOfTheFirstFromTheWitnesses(t *testing.T) {
	w, a, b, c := startThree(t)
	w.powerOff(a, b)
	require.NoError(t, c.trustDisk(false))
	c.reboot()
	b.start()
	require.NoError(t, b.trustDisk(false))
	require.EqualValues(t, 2, b.getEra())
	w.startReplicas()
	w.requireProgress(a, b, c)
}

func TestOverrideWithoutWitnessesIsRefusedUnlessForced(t *testing.T) {
	w, a, b, c := startThree(t)
	w.servers[0].stop()
	w.servers[1].stop()
	b.kill()
	w.powerOff(a)
	require.ErrorContains(t, c.trustDisk(false), "--force")
	b.start()
	w.requireProgress(b, c)
	require.Zero(t, c.getEra())

	w.powerOff(b)
	require.NoError(t, c.trustDisk(true))
	w.restartAfterPowerLoss()
	w.requireProgress(a, b, c)
}

func TestMajorityThatWasLeftRunningStopsAfterAnOverride(t *testing.T) {
	w, a, b, c := startThree(t)
	w.connectOnly(a, b)
	w.runFor(time.Second)
	require.NoError(t, c.trustDisk(false))
	a.requireWait("without an answer from c")
	require.False(t, b.getStatistics().IsLeader)
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}

func TestOverrideCanBeRepeatedAfterACrashAtAnyWrite(t *testing.T) {
	// The first operation stages the snapshot, whose failure is retried and ends no process.
	for operationCount := 2; ; operationCount++ {
		w, a, b, c := startThree(t)
		committed := w.commitOnlyOn(a, c)
		w.blockPackets(nil)
		a.reboot()
		b.restartErased()
		w.runFor(time.Second)
		b.operationsUntilFailure = operationCount
		b.callNode(func(node *core.Engine) { node.TrustDisk(false, func(error) {}) })
		w.runUntil(livenessTimeout, "the override ends", func() bool {
			return w.counts["EIO"] > 0 || !b.getStatistics().IsRecovering
		})
		if w.counts["EIO"] == 0 {
			require.Greater(t, operationCount, 10)
			return
		}
		w.runFor(time.Second)
		if w.findLeader() == nil {
			require.NoError(t, b.trustDisk(false))
		}
		w.requireProgress(b, c)
		require.GreaterOrEqual(t, w.history.retainedIndex, committed.index)
	}
}

// The machine that was replaced has rebooted more often than the one that began the era.
func TestMachineOfAnEarlierEraIsStale(t *testing.T) {
	w, a, b, c := startThree(t)
	spare := c.replaceMachine(c.newEmptyImage())
	w.requireProgress(a, b, spare)
	for range 5 {
		c.reboot()
		c.start()
		w.runFor(100 * time.Millisecond)
	}
	w.powerOff(a, b, c)
	require.NoError(t, spare.trustDisk(false))
	w.blockPolls(nil)
	a.start()
	w.runFor(time.Second)
	spare.moveAddress().start()
	c.requireWait("without an answer from b")
	require.EqualValues(t, 1, a.getKnownGeneration(c).Era)
	b.start()
	c.requireWait(noIntactMajority)
}
