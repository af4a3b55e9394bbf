package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// From feature level 3 on, a follower confirms its own reads, in one round trip instead of two. It asks the leader for
// its commit index, and at the same time enough other voters whether they are still in the term. If a majority was in
// that term after a read began, no later leader had committed anything by then (journal/direct-reads.md).
//
// The request is a MsgReadIndex with directReadContext, whose Index is that of the follower's membership. A leader with
// another membership confirms it by itself, and responds without that context. Its Commit is the streamInterval of
// pacer.followRead, in nanoseconds.
const directReadContext = "direct"

// hedgeMargin, added to two round trips, is the age of a request from which every voter is asked.
const hedgeMargin = 5 * time.Millisecond

// directConfirmation is what the responses have shown about one batch of reads.
type directConfirmation struct {
	// index is the leader's commit index, or 0 before its response.
	index uint64
	// voterIDs are the Raft IDs of the other followers that have responded, in that order.
	voterIDs []uint64
}

func isDirectRead(message *raftpb.Message) bool { return string(message.Context) == directReadContext }

// canReadDirectly requires an applied entry of the term, after which the log is a prefix of the leader's.
func (q *readQueue) canReadDirectly() bool {
	n := q.engine
	return n.fence.level >= feature.Level3 && !n.election.isLeader() && n.storage.applied.term == n.state.Term
}

// isLate reports whether a voter that was asked is probably slow.
func (q *readQueue) isLate() bool {
	n := q.engine
	return len(q.requested) > 0 &&
		n.env.Now()-q.requested[0].requestTime > 2*time.Duration(n.monitor.report.GetRoundTripTime())+hedgeMargin
}

// sendDirectRequests sends the newest request to the leader, and to the followers that were first to confirm an
// earlier one. If they are late or too few, it goes to every voter.
func (q *readQueue) sendDirectRequests() {
	n := q.engine
	membership := n.storage.membership
	asksAll := q.isLate() || !q.hasQuorum(q.preferredVoterIDs)
	entries := []*raftpb.Entry{{Data: binary.LittleEndian.AppendUint64(nil, q.requestID)}}
	var streamInterval time.Duration
	if len(q.requested) > 1 {
		streamInterval = q.getRequestInterval()
	}
	for _, member := range membership.Members {
		isAsked := member.RaftId == n.election.leaderID ||
			member.IsVoter() && (asksAll || slices.Contains(q.preferredVoterIDs, member.RaftId))
		if isAsked && !n.isSelf(member) {
			n.router.sendRaftMessage(&raftpb.Message{
				Type: raftpb.MsgReadIndex.Enum(), From: new(n.state.RaftID), To: new(member.RaftId), Term: new(n.state.Term),
				Index: new(membership.Index), Entries: entries, Context: []byte(directReadContext),
				Commit: new(uint64(streamInterval)),
			})
			n.pacer.followRead(n.peers.getPeer(member.Address), streamInterval)
		}
	}
}

// repeatLateRequest runs at each tick, because no further read may come to repeat it.
func (q *readQueue) repeatLateRequest() {
	if q.isLate() && q.canReadDirectly() && q.requested[0].confirmation.index != 0 {
		q.sendDirectRequests()
	}
}

// hasQuorum reports whether followerIDs, this replica and the leader are a majority.
func (q *readQueue) hasQuorum(followerIDs []uint64) bool {
	n := q.engine
	return n.storage.membership.HasQuorum(func(member *consensuspb.Member) bool {
		return member.RaftId == n.state.RaftID || member.RaftId == n.election.leaderID ||
			slices.Contains(followerIDs, member.RaftId)
	})
}

// answerDirectRequest returns false if request needs the leader's own confirmation.
func (q *readQueue) answerDirectRequest(p *peer, request *raftpb.Message) bool {
	n := q.engine
	response := &raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: request.To, To: request.From, Term: request.Term,
		Entries: request.Entries, Context: request.Context,
	}
	if n.election.isLeader() {
		if n.GetServingTerm() != request.GetTerm() || n.storage.membership.Index != request.GetIndex() {
			return false
		}
		response.Index = new(n.state.Commit)
	}
	if n.state.Term == request.GetTerm() {
		n.router.sendRaftMessage(response)
		n.pacer.followRead(p, time.Duration(request.GetCommit()))
	}
	return true
}

// handleDirectResponse also applies response to the earlier requests, whose own responses may be lost.
func (q *readQueue) handleDirectResponse(response *raftpb.Message) {
	n := q.engine
	n.processReady()
	if response.GetTerm() != n.state.Term {
		return
	}
	// The leader's index holds only for the majorities of the membership in the request.
	if len(q.requested) > 0 && q.requested[0].membershipIndex != n.storage.membership.Index {
		q.restartRequests()
	}
	isFromLeader := response.GetFrom() == n.election.leaderID
	requested := q.requested[:q.countRequestsUpTo(response.Entries[0].Data)]
	for index := range requested {
		switch c := &requested[index].confirmation; {
		case isFromLeader && c.index == 0:
			c.index = response.GetIndex()
		case !isFromLeader && !q.hasQuorum(c.voterIDs):
			c.voterIDs = append(c.voterIDs, response.GetFrom())
		}
	}
	for len(q.requested) > 0 {
		c := q.requested[0].confirmation
		if c.index == 0 || !q.hasQuorum(c.voterIDs) {
			break
		}
		q.preferredVoterIDs = c.voterIDs
		q.confirmBatches(1, c.index)
	}
	if isFromLeader && q.canReadDirectly() {
		q.advanceCommit(response)
	}
}

// advanceCommit gives Raft the leader's commit index as a heartbeat, whose response is not sent.
func (q *readQueue) advanceCommit(response *raftpb.Message) {
	n := q.engine
	if commit := min(response.GetIndex(), n.lastIndex); commit > n.state.Commit {
		assertNoError(n.raft.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: response.From, To: response.To, Term: response.Term, Commit: &commit,
			Context: response.Context,
		}))
	}
}
