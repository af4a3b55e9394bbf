package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// These schedules each depend on one clause of R14, and the random search reaches them rarely or never.

func startFive(t *testing.T, configure ...func(*core.Config)) (w *world, a, b, c, d, e *replica) {
	w = startWorld(t, 5, configure...)
	return w, w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
}

func (r *replica) restartErased() {
	r.eraseDisk()
	r.start()
}

func (r *replica) waitForRecovery() {
	r.world.runUntil(livenessTimeout, r.name+" recovers", func() bool { return !r.getStatistics().IsRecovering })
}

// commitOnlyOn commits an entry on group, whose first replica leads, and then blocks all Raft messages.
func (w *world) commitOnlyOn(group ...*replica) *request {
	w.connectOnly(group...)
	proposal := w.commitWithin(time.Second)
	w.runFor(10 * time.Millisecond)
	w.blockPackets(func(p packet) bool { return p.Message != nil })
	return proposal
}

// blockPolls blocks all Raft messages, and the polls from poller to targets.
func (w *world) blockPolls(poller *replica, targets ...*replica) []packet {
	return w.blockPackets(func(p packet) bool {
		return p.Message != nil || p.from == poller && p.Header.GetPoll() != nil && slices.Contains(targets, p.to)
	})
}

// Replicas a, b and c hold an entry. Within one poll round of c, b answers with an erased disk and then catches up,
// and after that a is erased and answers. No reply shows the entry, although two disks were lost at most at any time.
func TestRecoveryNeedsTwoRoundsFromTheSameProcesses(t *testing.T) {
	for _, completesFirstRound := range []bool{false, true} {
		w, a, b, c, _, _ := startFive(t, disableRejoin)
		committed := w.commitOnlyOn(a, b, c)
		w.blockPolls(c, a, b)
		c.restartErased()
		w.runFor(time.Second)
		if completesFirstRound {
			w.deliverPackets(slices.DeleteFunc(w.blockPolls(c, a, b), func(p packet) bool { return p.Message != nil }))
			w.runFor(time.Second)
		}
		w.blockPackets(func(p packet) bool { return p.Message != nil || p.to == a })
		b.restartErased()
		w.runFor(time.Second)
		w.blockPolls(c, a, b)
		b.waitForRecovery()
		w.blockPackets(func(p packet) bool { return p.Message != nil || p.to == b })
		a.restartErased()
		w.runFor(2 * time.Second)
		require.True(t, c.getStatistics().IsRecovering)
		w.blockPolls(nil)
		c.waitForRecovery()
		require.GreaterOrEqual(t, c.getStatistics().DurableIndex, committed.index)
	}
}

// The source of the copy gets an old disk between its poll reply and the copy.
func TestRecoveryRejectsACopyBelowTheReportedEnd(t *testing.T) {
	w, a, b, c, _, _ := startFive(t, disableRejoin)
	oldImages := map[*replica]diskImage{a: a.copyImage(), b: b.copyImage()}
	committed := w.commitOnlyOn(a, b, c)
	w.blockPackets(func(p packet) bool { return p.Message != nil || p.isImageTransfer() })
	c.restartErased()
	w.runUntil(time.Second, "c requests a copy", func() bool {
		return slices.ContainsFunc(w.network.blocked, packet.isImageTransfer)
	})
	request := w.network.blocked[slices.IndexFunc(w.network.blocked, packet.isImageTransfer)]
	source := request.to
	w.blockPolls(source, w.replicas...)
	source.replaceDisk(oldImages[source])
	source.start()
	request.deliver()
	c.waitForRecovery()
	require.GreaterOrEqual(t, c.getStatistics().DurableIndex, committed.index)
}

// runCampaign lets only candidate campaign and only voters see its MsgVote. It returns the blocked packets once those
// have voted. With holdsResponses, the votes are among them.
func (w *world) runCampaign(candidate *replica, holdsResponses bool, voters ...*replica) []packet {
	responseCount := 0
	w.blockPackets(func(p packet) bool {
		switch {
		case p.hasType(raftpb.MsgPreVote):
			return p.from != candidate
		case p.hasType(raftpb.MsgVote):
			return !slices.Contains(voters, p.to)
		case p.hasType(raftpb.MsgVoteResp):
			responseCount++
			return holdsResponses
		}
		return p.Message != nil && (!p.hasType(raftpb.MsgPreVoteResp) || p.Message.GetReject())
	})
	w.runUntil(livenessTimeout, "the voters respond", func() bool { return responseCount >= len(voters) })
	w.runFor(time.Millisecond)
	return w.blockPolls(nil)
}

// Replica c votes for a and is erased. Then b campaigns in the same term.
func TestRecoveredReplicaDoesNotVoteTwiceInATerm(t *testing.T) {
	w, a, b, c, d, _ := startFive(t, disableRejoin)
	w.runCampaign(a, true, c)
	c.restartErased()
	c.waitForRecovery()
	w.runCampaign(b, false, c, d)
	require.Equal(t, a.getStatistics().Term, b.getStatistics().Term)
	require.False(t, b.getStatistics().IsLeader)
}

// The vote of c for b is delayed until both have lost that term, and b campaigns in it again.
func TestVoteOfAnEarlierProcessIsDropped(t *testing.T) {
	w, _, b, c, d, _ := startFive(t, disableRejoin)
	delayed := w.runCampaign(b, true, c)
	term := b.getStatistics().Term
	b.restartErased()
	c.restartErased()
	b.waitForRecovery()
	c.waitForRecovery()
	w.runCampaign(b, false, d)
	require.Equal(t, term, b.getStatistics().Term)
	w.deliverPackets(slices.DeleteFunc(delayed, func(p packet) bool { return !p.hasType(raftpb.MsgVoteResp) }))
	w.runFor(time.Millisecond)
	require.False(t, b.getStatistics().IsLeader)
}

func TestRebootedReplicaRejoinsWhileAnotherIsDown(t *testing.T) {
	w, a, b, c, d, e := startFive(t)
	e.kill()
	b.reboot()
	b.start()
	w.requireProgress(a, b, c, d)
	require.EqualValues(t, 1, b.getStatistics().RejoinCount)
	require.Zero(t, b.getStatistics().SnapshotCount, "b keeps its disk")
}

func TestOnlyOneVoterAtATimeIsRemovedToRejoin(t *testing.T) {
	w, a, b, c, d, e := startFive(t)
	w.blockPackets(func(p packet) bool { return p.isWithin(d, e) || p.Message != nil && !p.isWithin(a, b, c) })
	for _, r := range []*replica{d, e} {
		r.reboot()
		r.start()
	}
	w.runFor(10 * time.Second)
	require.Len(t, w.history.membership.BuildConfState().Voters, 4)
	w.blockPackets(nil)
	w.requireProgress(w.replicas...)
}

// A rejoin request arrives after its sender has recovered under its old Raft ID.
func TestRunningReplicaNoticesThatItsRaftIDWasReplaced(t *testing.T) {
	w, a, b, c, _, _ := startFive(t)
	isRejoinRequest := func(p packet) bool { return p.to == a && p.Header.GetPoll().GetNewRaftId() != 0 }
	w.blockPackets(func(p packet) bool { return isRejoinRequest(p) || p.isWithin(b, c) })
	b.reboot()
	b.start()
	w.runFor(4 * time.Second)
	delayed := w.blockPackets(isRejoinRequest)
	w.requireProgress(a, b, c)
	require.Zero(t, b.getStatistics().RejoinCount)
	w.blockPackets(nil)
	w.deliverPackets(delayed)
	w.runUntil(livenessTimeout, "b takes the new ID", func() bool { return b.getStatistics().RecoveryCount == 2 })
	w.requireProgress(a, b, c)
	require.Greater(t, w.history.membership.FindByName(b.name).AssignedIndex, uint64(1))
}

// The leader has counted b's acknowledgement of an entry, and commits it once its own write completes.
func TestPollReplyWaitsForPendingWrites(t *testing.T) {
	w, a, b, _ := startThree(t)
	w.connectOnly(a, b)
	a.stallEnd = w.now + 600*time.Millisecond
	proposal := w.propose(a, nil)
	w.runFor(10 * time.Millisecond)
	w.blockPolls(nil)
	b.restartErased()
	b.waitForRecovery()
	w.runUntil(time.Second, "a acknowledges", proposal.isAcknowledged)
	require.GreaterOrEqual(t, b.getStatistics().DurableIndex, proposal.index)
}

// startWithSpares starts three members, of which the first leads, and replicas that are not members.
func startWithSpares(t *testing.T, spareCount int) *world {
	w := newWorld(t, 1, 3, spareCount)
	limitLogSize(&w.template)
	w.startReplicas()
	w.requireProgress(w.replicas[:3]...)
	w.waitForWitnesses(w.servers...)
	return w
}

func (w *world) addMember(r *replica) {
	w.findLeader().callNode(func(node *core.Engine) {
		node.AddMember(r.name, r.name, func(err error) { require.NoError(w.t, err) })
	})
}

// The state machines of a and c revert to a membership without d and e, which hold an entry together with b.
func TestRecoveryPollsMembersWhoseAdditionIsNotApplied(t *testing.T) {
	w := startWithSpares(t, 2)
	a, b, c, d, e := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
	for _, added := range []*replica{d, e} {
		w.addMember(added)
		w.requireProgress(a, b, c, added)
	}
	w.connectOnly(a, b, c)
	for _, r := range []*replica{a, c} {
		r.machine.states = r.machine.states[:1]
		r.reboot()
		r.start()
	}
	b.restartErased()
	w.runFor(5 * time.Second)
	require.True(t, b.getStatistics().IsRecovering)
	w.blockPackets(nil)
	w.requireProgress(w.replicas...)
}

// Replica c finishes applying "add learner d" after Raft has restored a snapshot in which d votes. If that change
// reached Raft, c would take two of the four voters for a quorum.
func TestMembershipChangeDoesNotOverrideALaterSnapshot(t *testing.T) {
	w := startWithSpares(t, 1)
	a, b, c, d := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
	c.isApplyStalled = true
	w.connectOnly(a, b, c)
	w.addMember(d)
	w.runFor(200 * time.Millisecond)
	w.blockPackets(func(p packet) bool { return p.to == c && p.Message != nil })
	w.requireProgress(a, b, d)
	load := w.startLoad()
	w.runFor(time.Second)
	load.isStopped = true
	w.runFor(100 * time.Millisecond)
	w.connectOnly(a, c, d)
	w.runFor(time.Second)
	c.isApplyStalled = false
	w.blockPackets(func(p packet) bool { return !p.isWithin(b, c) || p.from == b && p.hasType(raftpb.MsgPreVote) })
	w.runFor(5 * time.Second)
	require.EqualValues(t, 1, c.getStatistics().SnapshotCount)
	require.EqualValues(t, 1, w.counts["election"])
}

func TestTrustedDiskCopiesTheHighestLogThatAnswers(t *testing.T) {
	w, a, b, c := startThree(t)
	committed := w.commitOnlyOn(a, c)
	a.kill()
	b.restartErased()
	w.blockPackets(nil)
	w.requireNoService(5 * time.Second)
	require.NoError(t, b.trustDisk(false))
	require.GreaterOrEqual(t, w.history.retainedIndex, committed.index)
	w.requireProgress(b, c)
}

func TestOnlyReplicaWithAnOldDiskWaitsForTheOperator(t *testing.T) {
	w := startWorld(t, 1)
	only := w.replicas[0]
	oldImage := only.copyImage()
	only.restart()
	w.runFor(5 * time.Millisecond)
	only.replaceDisk(oldImage)
	for range 2 {
		only.restart()
		w.requireNoService(5 * time.Second)
	}
	require.Contains(t, only.requireAlert("catalog_disk_unverified").Remedy, "trust-disk a")
	require.NoError(t, only.trustDisk(false))
	w.requireProgress(only)
}
