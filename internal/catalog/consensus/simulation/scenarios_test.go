package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// startWorld starts a group whose first replica leads. configure may change the limits.
func startWorld(t *testing.T, memberCount int, configure ...func(*core.Config)) *world {
	w := newWorld(t, 1, memberCount, 0)
	for _, change := range configure {
		change(&w.template)
	}
	for _, r := range w.replicas {
		r.start()
	}
	w.requireProgress(w.replicas...)
	w.runFor(time.Second)
	require.Same(t, w.replicas[0], w.findLeader())
	return w
}

func startThree(t *testing.T, configure ...func(*core.Config)) (w *world, a, b, c *replica) {
	w = startWorld(t, 3, configure...)
	return w, w.replicas[0], w.replicas[1], w.replicas[2]
}

func limitLogSize(config *core.Config) { config.MaxLogSize = 64 << 10 }

func disableRejoin(config *core.Config) { config.RejoinTimeout = never }

// requireAlert returns the first alert with the given name in the replica's status.
func (r *replica) requireAlert(name string) *protocol.Alert {
	r.world.t.Helper()
	alerts := r.listAlerts()
	index := slices.IndexFunc(alerts, func(alert *protocol.Alert) bool { return alert.Name == name })
	require.GreaterOrEqual(r.world.t, index, 0, "alerts=%v", alerts)
	return alerts[index]
}

// Replica b campaigns while its log writes stall. If its MsgVote left before its term was durable, it would win the
// term, replicate one entry to a, lose the term in a crash, win it again with c, and append another entry there.
func TestVoteRequestWaitsForDurableTerm(t *testing.T) {
	w, a, b, c := startThree(t)
	w.connectOnly(a, b)
	w.runFor(600 * time.Millisecond)
	w.blockPackets(func(p packet) bool { return p.to == c && !p.hasType(raftpb.MsgVote) })
	b.stallEnd = never
	a.callNode(func(node *core.Engine) { require.True(t, node.TransferLeadership()) })
	w.runFor(100 * time.Millisecond)
	require.Greater(t, b.getStatistics().Term, uint64(2), "b is a candidate")
	require.False(t, b.getStatistics().IsLeader)
	require.EqualValues(t, 2, c.getStatistics().Term, "no MsgVote has arrived")

	b.dropUnsyncedWrites()
	b.stallEnd = 0
	b.start()
	w.connectOnly(b, c)
	w.runUntil(livenessTimeout, "b or c leads", func() bool { return w.findLeader() == b || w.findLeader() == c })
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}

func TestLeaderWithoutQuorumContactRefusesBeforeItAppends(t *testing.T) {
	w, a, _, _ := startThree(t)
	w.connectOnly()
	appended := w.propose(a, nil)
	w.runFor(510 * time.Millisecond)
	durableIndex := a.getStatistics().DurableIndex
	require.ErrorIs(t, w.propose(a, nil).err, errcode.NoQuorum)
	w.requireNoService(3 * time.Second)
	require.ErrorIs(t, appended.err, errcode.OutcomeUnknown)
	require.Equal(t, durableIndex, a.getStatistics().DurableIndex)
	w.blockPackets(nil)
	w.requireProgress(w.replicas...)
}

func TestRemovalThatWouldLoseTheQuorumIsRefused(t *testing.T) {
	w, a, b, c := startThree(t)
	c.kill()
	w.runFor(time.Second)
	removeMember := func(name string) (result error) {
		result = errcode.NoResponse
		a.callNode(func(node *core.Engine) { node.RemoveMember(name, func(err error) { result = err }) })
		w.runFor(30 * time.Millisecond)
		return result
	}
	require.ErrorIs(t, removeMember(b.name), errcode.Conflict)
	require.ErrorIs(t, removeMember("z"), errcode.NotFound)
	require.NoError(t, removeMember(c.name))
	require.NoError(t, removeMember(b.name))
	require.ErrorIs(t, removeMember(a.name), errcode.Conflict)
	b.kill()
	a.machine.states = a.machine.states[:1]
	a.restart()
	w.requireProgress(a)
}

// With two voters, every commit needs b, which drops MsgApp once its apply backlog exceeds MaxLogSize.
func TestLearnerWithApplyBacklogIsNotPromoted(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	a, b := w.replicas[0], w.replicas[1]
	a.start()
	b.start()
	w.requireProgress(a)
	load := w.startLoad()
	w.runFor(time.Second)
	w.addMember(b)
	w.runUntil(livenessTimeout, "b installs a snapshot", func() bool { return b.getStatistics().SnapshotCount > 0 })

	b.isApplyStalled = true
	w.blockPackets(func(p packet) bool { return p.hasType(raftpb.MsgAppResp) })
	w.runFor(100 * time.Millisecond)
	load.isStopped = true
	w.runFor(time.Second)
	w.blockPackets(nil)
	w.runFor(time.Second)
	require.Equal(t, a.getStatistics().DurableIndex, b.getStatistics().DurableIndex)

	load = w.startLoad()
	w.runFor(10 * time.Second)
	require.Positive(t, load.countCommits(time.Second))
	require.False(t, w.history.membership.FindByAddress(b.name).IsVoter())
	b.isApplyStalled = false
	w.requireProgress(a, b)
}

func TestScenario14LeaderWithFullDiskIsReplaced(t *testing.T) {
	w, a, b, c := startThree(t)
	load := w.startLoad()
	a.fullEnd = never
	w.runFor(2 * time.Second)
	require.NotSame(t, a, w.findLeader())
	require.Positive(t, load.countCommits(time.Second))
	require.Contains(t, w.findLeader().requireAlert("catalog_disk_full").Message, "replica a")
	a.restart()
	w.runFor(time.Second)
	a.fullEnd = 0
	w.requireProgress(a, b, c)
}

func TestScenario19EmptyDiskDoesNotVote(t *testing.T) {
	w, a, b, c := startThree(t)
	w.connectOnly(a, b)
	w.commitWithin(time.Second)
	a.kill()
	b.eraseDisk()
	b.start()
	w.blockPackets(nil)
	w.requireNoService(20 * time.Second)
	alert := b.requireAlert("catalog_disk_unverified")
	require.Contains(t, alert.Message, "without an answer from a")
	require.Contains(t, alert.Remedy, "cowstore catalog trust-disk b")
	a.start()
	w.requireProgress(a, b, c)
}

func TestScenario20OldDiskCatchesUpBeforeItVotes(t *testing.T) {
	for _, variant := range []string{
		"same leader", "new leader", "newest replica down", "newest replica down and no marker",
	} {
		t.Run(variant, func(t *testing.T) {
			w, a, b, c := startThree(t)
			oldImage := b.copyImage()
			w.connectOnly(a, b)
			w.commitWithin(time.Second)
			b.replaceDisk(oldImage)
			w.blockPackets(nil)
			switch variant {
			case "new leader":
				a.restart()
				w.commitWithin(livenessTimeout)
			case "newest replica down and no marker":
				b.reboot()
				fallthrough
			case "newest replica down":
				a.kill()
				b.start()
				w.requireNoService(20 * time.Second)
			}
			a.start()
			b.start()
			w.requireProgress(a, b, c)
			require.EqualValues(t, 1, b.getStatistics().LogCopyCount)
		})
	}
}

func TestScenario21PausedLeaderServesNoStaleRead(t *testing.T) {
	w, a, b, c := startThree(t)
	var responses []packet
	w.network.observe = func(p packet) {
		if p.to == a && p.hasType(raftpb.MsgHeartbeatResp) {
			responses = append(responses, p)
		}
	}
	for range 10 {
		w.commitWithin(time.Second)
	}
	earlyRead := w.read(a)
	a.pauseEnd = w.now + 2*time.Second
	w.runFor(time.Millisecond)
	w.connectOnly(b, c)
	w.runFor(time.Second)
	w.requireProgress(b, c)

	lateReads := []*request{w.read(a)}
	for w.runFor(a.pauseEnd - w.now); len(lateReads) < 50; w.runFor(50 * time.Millisecond) {
		lateReads = append(lateReads, w.read(a))
		w.deliverPackets(responses)
	}
	require.True(t, a.getStatistics().IsLeader, "the duplicates keep a from stepping down")
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
	require.True(t, earlyRead.isComplete)
	for _, read := range lateReads {
		require.True(t, read.isRefused())
	}
}

// The checker compares the hash of each replica at each index with that of the first replica to apply it.
func TestScenario22CrashesDuringApplyAndSnapshotsKeepHashesEqual(t *testing.T) {
	w := startWorld(t, 3, limitLogSize)
	w.startLoad()
	for round := range 36 {
		r := w.replicas[round%3]
		r.dropUnsyncedWrites()
		w.runFor(1200 * time.Millisecond)
		r.start()
		r.operationsUntilFailure = 1 + round/3
		w.runUntil(livenessTimeout, "the disk fails", func() bool { return w.counts["EIO"] > uint64(round) })
		w.requireProgress(w.replicas...)
	}
	require.Greater(t, w.counts["snapshot"], uint64(20))
}
