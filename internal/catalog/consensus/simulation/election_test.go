package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func TestLeaderThatRefusesConnectionsIsReplacedBeforeTheTimeout(t *testing.T) {
	w := startWorld(t, 5)
	w.network.reportsRefusals = true
	w.startLoad()
	for range 20 {
		w.runFor(w.drawDuration(100 * time.Millisecond))
		leader := w.findLeader()
		leader.kill()
		w.commitWithin(400 * time.Millisecond)
		leader.start()
		w.requireProgress(w.replicas...)
	}
	require.EqualValues(t, 21, w.counts["election"])
}

func TestFailedSendsToALeaderThatIsHeardCauseNoElection(t *testing.T) {
	w, a, b, c := startThree(t)
	for range 1000 {
		for _, follower := range []*replica{b, c} {
			follower.callNode(func(node *core.Engine) { node.ReportUnreachable(a.name) })
		}
		w.runFor(5 * time.Millisecond)
	}
	require.EqualValues(t, 1, w.counts["election"])
}

// failElections drops the vote responses until b, the only possible winner, has just cast its sixth vote.
func failElections(t *testing.T) (w *world, b, c *replica) {
	w, a, b, c := startThree(t)
	w.connectOnly(a, b)
	w.commitWithin(time.Second)
	a.kill()
	lastTerm := b.getStatistics().Term + 6
	w.blockPackets(func(p packet) bool { return p.hasType(raftpb.MsgVoteResp) })
	w.runUntil(time.Minute, "six elections fail", func() bool { return b.getStatistics().Term == lastTerm })
	w.runFor(100 * time.Millisecond)
	w.blockPackets(nil)
	return w, b, c
}

func TestLostVoteIsRequestedAgainDuringTheBackoff(t *testing.T) {
	w, _, _ := failElections(t)
	w.commitWithin(time.Second)
}

func TestRestartOfAReplicaEndsTheBackoff(t *testing.T) {
	for _, restartsCandidate := range []bool{false, true} {
		w, candidate, voter := failElections(t)
		map[bool]*replica{true: candidate, false: voter}[restartsCandidate].restart()
		w.commitWithin(2 * time.Second)
	}
}
