package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// These schedules each depend on one condition that R14 puts on the replicas' disks.

const noIntactMajority = "half or more of the voters have an empty or old disk"

func (w *world) startReplicas() {
	for _, r := range w.replicas {
		r.start()
	}
}

func (w *world) restartAfterPowerLoss() {
	for _, r := range w.replicas {
		r.reboot()
	}
	w.startReplicas()
}

// rebootWithDisk starts the replica on an old disk that no marker exposes.
func (r *replica) rebootWithDisk(image diskImage) {
	r.replaceDisk(image)
	r.reboot()
	r.start()
}

// requireWait requires the recovery to last, and the status to give the expected reason.
func (r *replica) requireWait(expectedReason string) {
	r.world.t.Helper()
	r.world.runFor(5 * time.Second)
	require.True(r.world.t, r.getStatistics().IsRecovering)
	require.Contains(r.world.t, r.requireAlert("catalog_disk_unverified").Message, expectedReason)
}

func (w *world) removeMember(r *replica) error {
	return w.findLeader().runCommand(func(node *core.Engine, complete func(error)) { node.RemoveMember(r.name, complete) })
}

func TestReplicaThatIsBehindDoesNotRefillTwoEmptyDisks(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		w := newWorldAtLevel(t, 1, 3, 0, level)
		a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
		w.startReplicas()
		w.runFor(1500 * time.Millisecond)
		w.commitOnlyOn(a, b)
		a.restartErased()
		b.restartErased()
		w.blockPackets(nil)
		a.requireWait(noIntactMajority + ": a, b")
		require.Contains(t, c.requireAlert("catalog_disk_unverified").Remedy, "trust-disk")
		w.requireNoService(time.Second)
	}
}

// The leader of two voters commits alone once it has applied the demotion of the other, which may not know of that.
func TestHalfOfTheDisksAreNotEnough(t *testing.T) {
	w := startWorld(t, 2)
	w.replicas[0].restartErased()
	w.replicas[0].requireWait(noIntactMajority)
}

func TestStaleDisksStayStaleAfterAPowerLoss(t *testing.T) {
	w, a, b, _ := startThree(t)
	oldA, oldB := a.copyImage(), b.copyImage()
	w.commitOnlyOn(a, b)
	a.replaceDisk(oldA)
	b.replaceDisk(oldB)
	w.startReplicas()
	w.blockPackets(nil)
	a.requireWait(noIntactMajority)
	w.restartAfterPowerLoss()
	a.requireWait(noIntactMajority)
}

func TestRollbackDuringARecoveryIsDetected(t *testing.T) {
	w, a, b, c := startThree(t)
	oldB := b.copyImage()
	w.commitOnlyOn(a, b)
	w.connectOnly(a, b)
	b.reboot()
	b.start()
	b.requireWait("without an answer from c")
	b.replaceDisk(oldB)
	a.restartErased()
	b.start()
	w.blockPackets(nil)
	b.requireWait(noIntactMajority + ": a, b")
	require.Contains(t, c.requireAlert("catalog_disk_unverified").Remedy, "trust-disk")
	w.requireNoService(time.Second)
}

func TestOriginalReplicasDoNotSplitFromAGrownCatalog(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		w := startWithSpares(t, 2)
		a, b, c, d, e := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
		imageA, imageB := a.copyImage(), b.copyImage()
		if isEmpty {
			imageA, imageB = a.newEmptyImage(), b.newEmptyImage()
		}
		c.kill()
		w.addVoters(d, e)
		w.connectOnly(a, b, c)
		a.rebootWithDisk(imageA)
		b.rebootWithDisk(imageB)
		c.start()
		a.requireWait("without an answer from d, e")
		w.blockPackets(nil)
		w.requireProgress(w.replicas...)
	}
}

func (w *world) addVoters(replicas ...*replica) {
	for _, added := range replicas {
		w.addMember(added)
		w.requireProgress(added)
		w.runFor(50 * time.Millisecond)
	}
}

// Replica d does not learn that it has stopped being a voter, and campaigns. Replica c votes for it and is erased. If c
// recovered from a and b alone, it would commit an entry with a, and the delayed vote of b would then elect d.
func TestVoteForALeavingReplicaIsNotForgotten(t *testing.T) {
	w := startWorld(t, 4)
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	lastIndex := a.getStatistics().DurableIndex
	w.blockPackets(func(p packet) bool {
		isLater := func(entry *raftpb.Entry) bool { return entry.GetIndex() > lastIndex+1 }
		return p.to == d && p.Message.GetCommit() > lastIndex || slices.ContainsFunc(p.Message.GetEntries(), isLater)
	})
	a.callNode(func(node *core.Engine) { node.RemoveMember(d.name, func(error) {}) })
	w.runFor(100 * time.Millisecond)

	a.pauseEnd = w.now + 2*time.Second
	w.runCampaign(d, false, c)
	w.blockPackets(func(p packet) bool { return p.Message != nil || p.to == d })
	c.restartErased()
	c.requireWait("without an answer from d")
	w.blockPolls(nil)
	c.waitForRecovery()
	require.Equal(t, d.getStatistics().Term, c.getStatistics().Term)

	w.blockPackets(nil)
	w.requireProgress(a, b, c)
	w.runUntil(livenessTimeout, "the next leader removes d", func() bool { return len(w.history.membership.Members) == 3 })
}

func TestOneOfThreeDisksMayBeLostWhileAnotherReplicaRecovers(t *testing.T) {
	w, a, b, c := startThree(t)
	w.blockPackets(func(p packet) bool { return p.isWithin(b, c) || p.to == c && p.Message != nil })
	c.reboot()
	c.start()
	w.runFor(5 * time.Second)
	w.commitOnlyOn(a, b)
	a.restartErased()
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}

func TestRemovedReplicaCannotCopyTheState(t *testing.T) {
	w := startWorld(t, 4)
	a, d := w.replicas[0], w.replicas[3]
	d.reboot()
	require.NoError(t, w.removeMember(d))
	w.network.observe = func(p packet) { require.False(t, p.isImageTransfer()) }
	d.start()
	w.runFor(3 * time.Second)
	d.requireAlert("catalog_not_member")

	// The address of a member does not help.
	request := &consensuspb.ImageRequest{FromName: d.name, FromAddress: w.replicas[1].name}
	require.ErrorIs(t, a.runCommand(func(node *core.Engine, complete func(error)) {
		node.OpenImage(request, func(_ *core.Image, err error) { complete(err) })
	}), errcode.PermissionDenied)
}
