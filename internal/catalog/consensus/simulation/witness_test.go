package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const noWitnessMajority = "without a majority of its witnesses"

func TestOldDiskOfAFormerOnlyReplicaDoesNotLead(t *testing.T) {
	for _, listsWitnesses := range []bool{true, false} {
		w := newWorld(t, 1, 1, 2)
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		oldImage, expectedReason := a.copyImage(), "without an answer from a block server"
		w.startReplicas()
		w.waitForWitnesses(w.servers...)
		if listsWitnesses {
			oldImage, expectedReason = a.copyImage(), noWitnessMajority
		}
		w.addVoters(b, c)
		w.connectOnly(b, c)
		for _, s := range w.servers {
			s.stop()
		}
		a.rebootWithDisk(oldImage)
		a.requireWait(expectedReason)
		w.servers[0].start()
		w.servers[1].start()
		a.requireWait("without an answer from b, c")
		w.blockPackets(nil)
		w.requireProgress(a, b, c)
	}
}

func TestRecoveryNeedsAMajorityOfNonEmptyWitnesses(t *testing.T) {
	w, a, b, c := startThree(t)
	w.servers[0].stop()
	w.servers[1].restartErased()
	w.restartAfterPowerLoss()
	a.requireWait(noWitnessMajority + "; these block servers are silent or empty: server-1, server-2")
	w.servers[0].start()
	w.requireProgress(a, b, c)
}

func TestWitnessesExposeARollbackOfEveryDisk(t *testing.T) {
	w, a, b, c := startThree(t)
	images := []diskImage{a.copyImage(), b.copyImage(), c.copyImage()}
	w.commitWithin(time.Second)
	w.waitForWitnesses(w.servers...)
	for index, r := range w.replicas {
		r.rebootWithDisk(images[index])
	}
	a.requireWait(fmt.Sprintf("a block server has seen revision %d", w.history.lastIndex))
}

func TestDeposedLeaderDoesNotRefillAnEmptyWitness(t *testing.T) {
	w, a, b, c := startThree(t)
	w.runUntil(2*time.Second, "a sync is due soon", func() bool { return w.now%time.Second > 900*time.Millisecond })
	a.pauseEnd = never
	w.connectOnly(b, c)
	w.runFor(2 * time.Second)
	w.requireProgress(b, c)
	b.kill()
	c.kill()
	w.runFor(time.Second)
	// The leader's clock stood still, so it still believes that it has contact with its followers.
	a.process.startTime, a.pauseEnd = w.now-a.process.lastTickTime, 0
	w.servers[0].restartErased()
	w.runFor(3 * time.Second)
	require.Zero(t, w.servers[0].getStoredIndex())
}

func TestMembershipChangesWaitForAMajorityOfWitnesses(t *testing.T) {
	w, _, b, c := startThree(t)
	w.servers[0].stop()
	w.servers[1].stop()
	fourth, fifth := w.addServer("rack"), w.addServer("rack")
	w.runFor(5 * time.Second)
	require.Len(t, w.history.membership.Witnesses, 4, "only two of four witnesses have stored this membership")
	require.ErrorIs(t, w.removeMember(c), errcode.Unavailable)
	require.ErrorContains(t, w.removeMember(b), "server-1, server-2")

	w.servers[0].isRemoved = true
	w.waitForWitnesses(w.servers[1], w.servers[2], fourth, fifth)
	require.NoError(t, w.removeMember(c))
	require.Nil(t, w.history.membership.FindByName(c.name))
}

func TestServerIsListedOnlyAfterItHasStoredARecord(t *testing.T) {
	w := startWorld(t, 1)
	added := w.addServer("rack")
	added.stop()
	w.runFor(5 * time.Second)
	require.Nil(t, w.history.membership.FindWitness(added.Name))
	added.start()
	w.waitForWitnesses(w.servers...)
}

func TestLastWitnessStaysListed(t *testing.T) {
	w := startWorld(t, 1)
	for _, s := range w.servers {
		s.isRemoved = true
	}
	w.runFor(5 * time.Second)
	require.Len(t, w.history.membership.Witnesses, 1)
	w.waitForWitnesses(w.addServer("rack"))
}

func TestPowerLossThatChangesEveryServerAddressNeedsNoOperator(t *testing.T) {
	w, a, b, c := startThree(t)
	for _, s := range w.servers {
		s.stop()
		s.Address += "-moved"
		s.start()
	}
	w.restartAfterPowerLoss()
	w.requireProgress(a, b, c)
	w.waitForWitnesses(w.servers...)
}

func TestLargeClusterSpreadsItsWitnessesAndReplacesDeadOnes(t *testing.T) {
	w := startWorld(t, 1)
	for index := range 60 {
		w.addServer(fmt.Sprintf("rack-%d", index/3))
	}
	w.runFor(10 * time.Second)
	deadName := w.history.membership.Witnesses[0].Name
	for _, s := range w.servers {
		require.GreaterOrEqual(t, s.getStoredIndex(), w.history.membership.Index)
		if s.Name == deadName {
			s.stop()
		}
	}
	w.runFor(40 * time.Second)
	require.Nil(t, w.history.membership.FindWitness(deadName))
	racks := map[string]bool{}
	for _, witness := range w.history.membership.Witnesses {
		racks[witness.Rack] = true
	}
	require.Len(t, racks, core.MaxWitnessCount)
	require.Len(t, w.history.membership.Witnesses, core.MaxWitnessCount)
}

func TestRollbackWithItsMarkerElectsNoLogBelowTheWitnesses(t *testing.T) {
	// A replica that resumes from a memory image asks no witness, as one does whose witnesses are down.
	type variant struct{ isThirdRestarted, stopsWitnesses bool }
	for _, current := range []variant{{isThirdRestarted: true}, {}, {stopsWitnesses: true}} {
		w, a, b, c := startThree(t)
		w.connectOnly(a, b)
		b.kill()
		image := b.copyImage()
		markerPath := "/markers/" + b.getLogOptions().Owner.FormatMarkerName()
		oldMarkers := vfs.NewMem()
		require.NoError(t, oldMarkers.MkdirAll("/markers", 0o700))
		require.NoError(t, vfs.CopyAcrossFS(b.markers, markerPath, oldMarkers, markerPath))
		b.start()
		w.requireProgress(a, b)
		w.runFor(3 * time.Second)
		a.kill()
		b.replaceDisk(image)
		b.markers = oldMarkers
		if current.stopsWitnesses {
			w.stopServers()
		}
		b.start()
		if w.runFor(time.Second); current.isThirdRestarted {
			c.restart()
		}
		w.blockPackets(nil)
		w.requireNoService(10 * time.Second)
		require.False(t, b.getStatistics().IsRecovering || c.getStatistics().IsRecovering, "neither has led")
		a.start()
		w.requireProgress(a, b, c)
	}
}
