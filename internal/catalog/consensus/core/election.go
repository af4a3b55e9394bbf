package core

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	// leaderTimeoutTicks of silence make a follower forget its leader, and so grant pre-votes. The timeout counts ticks,
	// not time, so that a follower's own pause does not expire it.
	leaderTimeoutTicks = 23
	// stoppedLeaderTimeoutTicks, in which two heartbeats are due, replaces it once the leader seems to have stopped.
	stoppedLeaderTimeoutTicks = 2*heartbeatTicks + 1
	// campaignSpacingTicks separates the first campaigns of the voters, which avoids split votes.
	campaignSpacingTicks = 4
	// voteTimeoutTicks is the minimum wait for the result of a pre-vote or a vote.
	voteTimeoutTicks = 8
	maxBackoffShift  = 5
)

// election replaces the library's election timer, which cannot be seeded and takes no account of slow disks.
type election struct {
	engine   *Engine
	role     raft.StateType
	leaderID uint64
	// hasHeardLeader is true if a leader's message arrived since the last tick.
	hasHeardLeader bool
	silentTicks    int
	// campaignTicks counts down to the next campaign.
	campaignTicks int
	// voteCount is the number of votes that this replica has cast since it last had a leader.
	voteCount int
	// voteRequests are those of the last campaign, once its term is durable.
	voteRequests []heldMessage
}

func (e *election) isLeader() bool {
	return e.role == raft.StateLeader
}

// GetServingTerm returns the current term if this replica leads and has applied an entry of that term, and otherwise 0.
func (n *Engine) GetServingTerm() uint64 {
	if n.election.isLeader() && n.storage.applied.term == n.state.Term {
		return n.state.Term
	}
	return 0
}

// checkLeadership returns the error that refuses a request before it is appended, or nil.
func (e *election) checkLeadership() error {
	n := e.engine
	switch {
	case !e.isLeader():
		return e.newNotLeaderError()
	case !n.storage.membership.HasQuorum(n.peers.hasContact):
		return errcode.NoQuorum.Errorf("catalog leader %s has no contact with a majority of the replicas", n.config.Name)
	}
	return nil
}

func (e *election) newNotLeaderError() error {
	n := e.engine
	err := &errcode.Error{Code: errcode.NotLeader, Message: "catalog replica " + n.config.Name + " is not the leader"}
	if leader := n.peers.findPeer(e.leaderID); leader != nil {
		err.LeaderAddress = leader.address
	}
	return err
}

func (e *election) tickElection() {
	n := e.engine
	if e.hasHeardLeader {
		e.hasHeardLeader, e.silentTicks, e.voteCount = false, 0, 0
		e.campaignTicks = leaderTimeoutTicks + e.drawCampaignOffset()
	}
	e.silentTicks++
	e.campaignTicks--
	if skippedTicks := leaderTimeoutTicks - e.silentTicks; skippedTicks > 0 && e.hasLeaderStopped() {
		e.silentTicks, e.campaignTicks = leaderTimeoutTicks, e.campaignTicks-skippedTicks
	}
	if e.silentTicks >= leaderTimeoutTicks && e.leaderID != raft.None {
		assertNoError(n.raft.ForgetLeader())
		n.monitor.reconnectionEnd = n.env.Now() + reconnectionTime
		n.eraCheck.pollWitnesses()
	}
	if n.eraCheck.isPending() || n.eraCheck.lacksWitnessedEntry(n.storage.getEnd()) {
		e.campaignTicks++
		return
	}
	// A replica whose disk has stalled would be useless as a leader.
	if e.campaignTicks <= 0 && len(n.writer.active) == 0 && n.storage.membership.FindByRaftID(n.state.RaftID).IsVoter() {
		e.campaignTicks = e.drawVoteTimeout()
		assertNoError(n.raft.Campaign())
	}
}

// hasLeaderStopped reports whether the leader is silent, and has refused a connection or restarted since.
func (e *election) hasLeaderStopped() bool {
	if e.silentTicks < stoppedLeaderTimeoutTicks {
		return false
	}
	leader := e.engine.peers.findPeer(e.leaderID)
	return leader != nil && leader.contactDeadline == 0
}

// repeatVoteRequests spares a lost request or response the backoff, which is meant for slow voters.
func (e *election) repeatVoteRequests() {
	if n := e.engine; e.role == raft.StateCandidate && len(e.voteRequests) > 0 &&
		e.voteRequests[0].message.GetTerm() == n.state.Term {
		n.router.releaseMessages(e.voteRequests)
	}
}

// observeRestart ends the backoff, because the peer's earlier process may have been the candidate or an awaited voter.
func (e *election) observeRestart() {
	if e.voteCount > 0 && e.leaderID == raft.None {
		e.campaignTicks = min(e.campaignTicks, leaderTimeoutTicks+e.drawVoteTimeout())
	}
}

// discardVotes restarts a campaign, because a voter has recovered and may have forgotten its vote. Its recovery need
// not have polled this replica, if this one has been removed.
func (e *election) discardVotes() {
	if node := e.engine.raft; node != nil && node.BasicStatus().RaftState == raft.StateCandidate {
		assertNoError(node.Campaign())
	}
}

// drawCampaignOffset returns a delay in ticks that grows with this replica's rank among the followers. One that is
// catching up comes last, because it could serve nothing until it has applied its log.
func (e *election) drawCampaignOffset() int {
	n := e.engine
	rank := 0
	for _, member := range n.storage.membership.GetMembers() {
		if member.IsVoter() && (member.RaftId < n.state.RaftID || n.monitor.isCatchingUp) && member.RaftId != e.leaderID {
			rank++
		}
	}
	// The two extra ticks let the other followers, whose ticks have another phase, forget the leader first.
	return 2 + rank*campaignSpacingTicks + n.config.Random.IntN(2)
}

func (e *election) drawVoteTimeout() int {
	return voteTimeoutTicks + e.engine.config.Random.IntN(voteTimeoutTicks)
}

// observeDurableVote gives the election time to finish. The other voters' fsyncs probably take as long as this one's
// writeLatency; the backoff covers the case that they take longer.
func (e *election) observeDurableVote(vote uint64, writeLatency time.Duration) {
	if vote != raft.None {
		timeout := e.drawVoteTimeout()<<min(e.voteCount, maxBackoffShift) + int(2*min(writeLatency, time.Second)/TickInterval)
		e.campaignTicks = max(e.campaignTicks, timeout)
		e.voteCount++
	}
}

func (e *election) observeRole(state raft.SoftState) {
	n := e.engine
	wasLeader, hasLeaderChanged := n.election.isLeader(), state.Lead != e.leaderID
	if hasLeaderChanged && state.Lead != raft.None {
		n.statistics.LeaderChangeCount++
		n.config.Logger.Info("catalog has a leader", "leader",
			n.storage.membership.FindByRaftID(state.Lead).GetName(), "term", n.state.Term)
	}
	e.role, e.leaderID = state.RaftState, state.Lead
	if hasLeaderChanged {
		n.reads.abortReads()
	}
	if wasLeader && !n.election.isLeader() {
		n.config.Logger.Info("stopped leading", "term", n.state.Term)
		e.hasHeardLeader = true // The successor gets a whole timeout.
		n.proposals.expiryTick = n.tickCount + proposalExpiryTicks
		n.transfer.observeStepDown(n.env.Now())
		n.witnesses = newWitnessTracker(n)
		n.members.completeRemovals()
	} else if !wasLeader && n.election.isLeader() {
		n.proposals.abandonProposals()
	}
}
