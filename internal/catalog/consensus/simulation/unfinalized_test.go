package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// These schedules run at the level of the previous release.

func startUnfinalized(t *testing.T, memberCount, spareCount int) *world {
	w := newWorldAtLevel(t, 1, memberCount, spareCount, feature.Level2)
	w.startReplicas()
	w.requireProgress(w.replicas[:memberCount]...)
	w.runFor(time.Second)
	return w
}

func TestRandomDisastersBeforeFinalizing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *world { return runDisastersAtLevel(t, seed, feature.Level2) },
		"address move", "member added", "member removed", "rollback without marker")
}

// The recovery of c spans the change of level, and must end with a higher generation.
func TestLevelRisesDuringARecovery(t *testing.T) {
	w := startUnfinalized(t, 3, 0)
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	previousGeneration := b.getKnownGeneration(c)
	w.blockPackets(func(p packet) bool { return p.to == c })
	c.restartErased()
	w.level = feature.Level3
	w.runFor(2 * time.Second)
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
	require.True(t, previousGeneration.IsBelow(b.getKnownGeneration(c)))
}

func TestOldDisksDoNotSplitFromAGrownCatalogBeforeFinalizing(t *testing.T) {
	for _, isOneEmpty := range []bool{false, true} {
		w := startUnfinalized(t, 3, 2)
		a, b, c, d, e := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
		imageA, imageB := a.copyImage(), b.copyImage()
		if isOneEmpty {
			imageB = b.newEmptyImage()
		}
		c.kill()
		w.servers[0].stop()
		w.addVoters(d, e)
		w.connectOnly(a, b, c)
		w.servers[0].start()
		w.servers[1].stop()
		w.servers[2].stop()
		d.pauseEnd, e.pauseEnd = never, never
		a.rebootWithDisk(imageA)
		b.rebootWithDisk(imageB)
		c.start()
		a.requireWait(noWitnessMajority)
		w.servers[1].start()
		a.requireWait("without an answer from d, e")
		require.True(t, b.getStatistics().IsRecovering)
		d.pauseEnd, e.pauseEnd = 0, 0
		w.blockPackets(nil)
		w.requireProgress(w.replicas...)
	}
}

func TestReplacedMachineIsFencedBeforeFinalizing(t *testing.T) {
	w := startUnfinalized(t, 3, 0)
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	spare := b.replaceMachine(b.newEmptyImage())
	w.requireProgress(a, spare, c)
	w.commitOnlyOn(a, spare)
	spare.moveAddress()
	w.connectOnly(b, c)
	c.restart()
	b.requireWait("without an answer from a")
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}
