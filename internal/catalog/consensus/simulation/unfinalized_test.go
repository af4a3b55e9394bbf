package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// These schedules run at feature.Level1, at which a membership can list neither witnesses nor leaving members.

func startUnfinalized(t *testing.T, memberCount, spareCount int) *world {
	w := newWorldAtLevel(t, 1, memberCount, spareCount, feature.Level1)
	w.startReplicas()
	w.requireProgress(w.replicas[:memberCount]...)
	w.runFor(time.Second)
	return w
}

func TestRandomDisastersBeforeFinalizing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *world { return runDisastersAtLevel(t, seed, feature.Level1) },
		"address move", "member added", "member removed", "rollback without marker")
}

func TestNothingNewIsLoggedUntilTheLevelRises(t *testing.T) {
	w := newWorldAtLevel(t, 1, 4, 0, feature.Level1)
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	w.network.observe = func(p packet) { require.Zero(t, p.Header.GetFeatureLevel()) }
	w.restartAfterPowerLoss()
	w.requireProgress(w.replicas...)
	w.runFor(time.Second)
	lastIndex := w.history.lastIndex
	require.NoError(t, w.removeMember(d))
	w.runFor(3 * time.Second)
	require.Equal(t, lastIndex+1, w.history.lastIndex)
	require.Empty(t, w.history.membership.Witnesses)

	// The recovery of c spans the change, and must end with a higher generation.
	previousGeneration := b.getKnownGeneration(c)
	w.blockPackets(func(p packet) bool { return p.to == c })
	c.restartErased()
	w.level, w.network.observe = feature.Level2, nil
	w.waitForWitnesses(w.servers...)
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
	require.True(t, previousGeneration.IsBelow(b.getKnownGeneration(c)))
}

func TestOldDiskWithoutWitnessesFindsTheRunningMembers(t *testing.T) {
	w := newWorldAtLevel(t, 1, 1, 2, feature.Level1)
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	for _, s := range w.servers {
		s.isPreviousRelease = true
	}
	w.startReplicas()
	w.requireProgress(a)
	w.runFor(time.Second)
	oldImage := a.copyImage()
	// The result is that of a change by a leader of v0.1.0, which no block server stores.
	for _, s := range w.servers {
		s.isPreviousRelease = false
	}
	w.runFor(2 * time.Second)
	w.addVoters(b, c)
	for _, s := range w.servers {
		s.isPreviousRelease = true
		s.restartErased()
	}
	w.connectOnly(b, c)
	a.rebootWithDisk(oldImage)
	w.runFor(500 * time.Millisecond)
	require.True(t, a.getStatistics().IsRecovering)
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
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

func TestMembershipChangesWaitForMostBlockServersBeforeFinalizing(t *testing.T) {
	w := startUnfinalized(t, 5, 0)
	w.servers[0].stop()
	w.servers[1].stop()
	require.NoError(t, w.removeMember(w.replicas[4]))
	require.ErrorContains(t, w.removeMember(w.replicas[3]), "server-1, server-2")
}

func TestBlockServersOfThePreviousReleaseBlockOnlyMembershipChanges(t *testing.T) {
	w := newWorldAtLevel(t, 1, 3, 1, feature.Level1)
	for _, s := range w.servers {
		s.isPreviousRelease = true
	}
	w.restartAfterPowerLoss()
	w.requireProgress(w.replicas[:3]...)
	w.runFor(time.Second)
	require.ErrorContains(t, w.findLeader().runCommand(func(node *core.Engine, complete func(error)) {
		node.AddMember("d", "d", complete)
	}), "run v0.1.0")
	w.servers[0].isPreviousRelease, w.servers[1].isPreviousRelease = false, false
	w.runFor(2 * time.Second)
	w.addVoters(w.replicas[3])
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

func TestReplicaThatSendsNoGenerationsIsAdmittedBeforeFinalizing(t *testing.T) {
	w := startUnfinalized(t, 3, 0)
	a, b := w.replicas[0], w.replicas[1]
	b.restartErased()
	w.requireProgress(w.replicas...)
	w.network.observe = func(p packet) {
		if p.from == b && p.Header != nil {
			p.Header.FeatureLevel, p.Header.Generations = nil, nil
		}
	}
	w.connectOnly(a, b)
	w.runFor(time.Second)
	w.requireProgress(a, b)
	require.ErrorContains(t, w.removeMember(w.replicas[2]), "upgrade b first")
}

// v0.1.0 has replaced two disks, which therefore lack the generations that the third replica remembers.
func TestDisksWithoutGenerationsRecoverBeforeFinalizing(t *testing.T) {
	w := startUnfinalized(t, 3, 0)
	w.restartAfterPowerLoss()
	w.requireProgress(w.replicas...)
	for index, r := range w.replicas {
		if r.kill(); index < 2 {
			require.NoError(t, r.disk.Remove("/raft/REPLICA"))
		}
	}
	w.startReplicas()
	w.requireProgress(w.replicas...)
}

// Replica d does not learn of its removal, and campaigns. Replica c votes for it, is erased, and recovers from a and b,
// which do not know of that term. The vote of b must not complete a majority that counts the forgotten one.
func TestRemovedCandidateDiscardsTheVoteOfARecoveredReplica(t *testing.T) {
	w := startUnfinalized(t, 4, 0)
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	lastIndex := a.getStatistics().DurableIndex
	w.blockPackets(func(p packet) bool { return p.to == d && p.Message.GetCommit() > lastIndex })
	require.NoError(t, w.removeMember(d))
	w.runFor(100 * time.Millisecond)

	a.pauseEnd = w.now + 2*time.Second
	delayed := w.runCampaign(d, false, c)
	d.pauseEnd = never
	w.blockPackets(func(p packet) bool { return p.Message != nil || p.to == d })
	c.restartErased()
	c.waitForRecovery()
	require.Less(t, c.getStatistics().Term, d.getStatistics().Term)

	w.connectOnly(b, d)
	w.deliverPackets(slices.DeleteFunc(delayed, func(p packet) bool { return p.to != b || !p.hasType(raftpb.MsgVote) }))
	w.runFor(10 * time.Millisecond)
	require.Equal(t, d.getStatistics().Term, b.getStatistics().Term)
	w.connectOnly()
	d.pauseEnd = 0
	w.runFor(100 * time.Millisecond)
	require.False(t, d.getStatistics().IsLeader)
}
