package core

import (
	"cmp"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// trustedRoundDuration is how long a round collects replies if the operator has waived the missing ones.
const trustedRoundDuration = time.Second

// recovery is the state of steps 2 and 3 of R14, which end with a disk that has every vote and entry that an earlier
// process of this replica may have acknowledged, or with a Raft ID that has acknowledged nothing.
type recovery struct {
	reason string
	// isStale is true if the disk is known to lack writes, and not merely unverified.
	isStale bool
	// isTrusted is true once the operator has waived the replies of silent replicas.
	isTrusted bool
	// isFinishing is true while the result is being stored.
	isFinishing bool
	startTime   time.Duration
	// membership is the newest committed one that any replica has reported. All its members must reply.
	membership *consensuspb.Membership

	nonce          uint64
	roundStartTime time.Duration
	// replies and previousReplies hold the current and the previous round, by address.
	replies, previousReplies map[string]pollReply
}

type pollReply struct {
	*consensuspb.PollReply
	processID uint64
}

func (n *Engine) beginRecovery(reason string, isStale bool) {
	n.config.Logger.Warn("verifying the disk against the other catalog replicas", "reason", reason)
	n.recovery = &recovery{
		reason: reason, isStale: isStale, startTime: n.env.Now(), membership: n.storage.getCommittedMembership(),
	}
	if isStale {
		n.enqueueWrite(&write{invalidatesMarker: true})
	}
	n.beginRound()
	n.evaluateRound()
}

func (n *Engine) beginRound() {
	r := n.recovery
	r.nonce, r.roundStartTime = n.drawID(), n.env.Now()
	r.previousReplies, r.replies = r.replies, map[string]pollReply{}
	n.sendRecoveryPolls()
}

func (n *Engine) sendRecoveryPolls() {
	r := n.recovery
	poll := &consensuspb.Poll{Nonce: r.nonce}
	// Only a round that a leader has answered, and that is still incomplete, asks. Otherwise the return of the silent
	// replica would both complete the round and replace the ID.
	isOverdue := n.env.Now()-r.startTime >= n.config.RejoinTimeout && n.findReplyingLeader(0) != ""
	if raftID, _ := n.getNewestIdentity(); isOverdue && raftID != n.unusedRaftID {
		poll.OldRaftId, poll.NewRaftId = raftID, n.unusedRaftID
	}
	n.sendPolls(r.membership, poll)
}

func (n *Engine) continueRecovery() {
	n.evaluateRound()
	if !n.isFetching && !n.recovery.isFinishing {
		n.sendRecoveryPolls()
	}
}

func (n *Engine) recordPollReply(p *peer, reply *consensuspb.PollReply) {
	r := n.recovery
	if reply.Nonce != r.nonce || n.isFetching {
		return
	}
	if reply.Membership.GetIndex() > r.membership.GetIndex() {
		r.membership = reply.Membership
	}
	r.replies[p.address] = pollReply{reply, p.processID}
	n.evaluateRound()
}

// getNewestIdentity returns this replica's Raft ID, or 0 if neither its disk nor a reply has one.
func (n *Engine) getNewestIdentity() (raftID, assignedIndex uint64) {
	if member := n.recovery.membership.FindByAddress(n.config.Address); member.GetAssignedIndex() > n.state.AssignedIndex {
		return member.RaftId, member.AssignedIndex
	}
	return n.state.RaftID, n.state.AssignedIndex
}

func (n *Engine) evaluateRound() {
	r := n.recovery
	raftID, assignedIndex := n.getNewestIdentity()
	switch {
	case r.isFinishing || n.isFetching || n.writer.hasChanges() || n.applier.taskCount > 0:
	case raftID == 0 || assignedIndex > r.membership.GetIndex():
		// The replicas that must reply are not known yet.
	case raftID == n.unusedRaftID:
		n.statistics.RejoinCount++
		n.finishRecovery(&write{})
	case r.isTrusted:
		if n.env.Now()-r.roundStartTime >= trustedRoundDuration {
			n.adoptHighestLog()
		}
	case len(n.listSilentMembers()) > 0:
	case r.isStale && r.membership.Find(func(member *consensuspb.Member) bool { return !n.isSelf(member) }) == nil:
		// No other replica can supply the lost writes, so only the operator can accept their loss.
	case n.hasStableReplies():
		n.adoptHighestLog()
	default:
		n.beginRound()
	}
}

// listSilentMembers returns the names of the members that have not replied in this round.
func (n *Engine) listSilentMembers() []string {
	var names []string
	for _, member := range n.recovery.membership.GetMembers() {
		if _, found := n.recovery.replies[member.Address]; !found && !n.isSelf(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// hasStableReplies reports whether the same processes answered both rounds. They were then all running at one instant,
// at which a majority of the disks had every committed entry. In a single round, each disk could be read just after
// it was lost.
func (n *Engine) hasStableReplies() bool {
	r := n.recovery
	return r.membership.Find(func(member *consensuspb.Member) bool {
		return r.replies[member.Address].processID != r.previousReplies[member.Address].processID
	}) == nil
}

// adoptHighestLog completes step 2.
func (n *Engine) adoptHighestLog() {
	term, end, source := n.summarizeReplies()
	if source == "" {
		n.finishPoll(term, &write{})
		return
	}
	n.fetchImage(source, true, func(image *Image) {
		if image == nil {
			n.beginRound()
			return
		}
		copied, copiedEnd := &write{entries: image.Entries, snapshot: image.Header.SnapshotMetadata}, n.storage.applied
		if copied.snapshot != nil {
			copiedEnd = position{copied.snapshot.AppliedTerm, image.Header.BaseIndex}
			copied.base = new(copiedEnd)
		}
		if len(image.Entries) > 0 {
			copiedEnd = getPosition(image.Entries[len(image.Entries)-1])
		}
		if copiedEnd.isBelow(end) || image.Header.BaseIndex < n.storage.applied.index {
			n.beginRound() // The source has lost the log that it reported.
			return
		}
		n.statistics.LogCopyCount++
		n.state.Commit = min(max(n.state.Commit, image.Header.CommitIndex, image.Header.BaseIndex), copiedEnd.index)
		n.finishPoll(max(term, image.Header.Term), copied)
	})
}

// summarizeReplies returns the highest term and log end. source is empty if this replica's own log is the highest.
func (n *Engine) summarizeReplies() (term uint64, end position, source string) {
	term, end = n.state.Term, n.storage.getEnd()
	for _, p := range n.peers {
		reply := n.recovery.replies[p.address]
		term = max(term, reply.GetTerm())
		if reported := (position{reply.GetLastTerm(), reply.GetLastIndex()}); end.isBelow(reported) {
			end, source = reported, p.address
		}
	}
	// The leader has the highest log too, and retains the entries that follow an image that it has served.
	if source != "" {
		source = cmp.Or(n.findReplyingLeader(term), source)
	}
	return term, end, source
}

// findReplyingLeader returns the address of a replica that answered this round as leader of minTerm or later, or "".
func (n *Engine) findReplyingLeader(minTerm uint64) string {
	for _, p := range n.peers {
		if reply := n.recovery.replies[p.address]; reply.GetIsLeader() && reply.Term >= minTerm {
			return p.address
		}
	}
	return ""
}

// finishPoll records a vote for this replica, because an earlier process may have voted for another one in term.
func (n *Engine) finishPoll(term uint64, result *write) {
	n.state.Term = term
	n.state.Vote, _ = n.getNewestIdentity()
	n.finishRecovery(result)
}

func (n *Engine) finishRecovery(result *write) {
	n.state.RaftID, n.state.AssignedIndex = n.getNewestIdentity()
	if n.state.RaftID == n.unusedRaftID {
		n.unusedRaftID = n.drawID()
	}
	n.recovery.isFinishing = true
	n.statistics.RecoveryCount++
	n.beginIncarnation(result)
}

// TrustDisk lets a recovery end with the highest log among the replicas that answer (step 5 of R14). Commits that only
// the silent replicas hold are lost.
func (n *Engine) TrustDisk() error {
	if n.recovery == nil {
		return errcode.Conflict.Errorf("catalog replica %s is not waiting for the verification of its disk", n.config.Name)
	}
	if n.recovery.membership.FindByAddress(n.config.Address) == nil {
		return errcode.Conflict.Errorf("neither the disk of %s nor a replica that answers has a catalog that lists it",
			n.config.Name)
	}
	n.config.Logger.Warn("the operator vouched for the disk", "silent_replicas", n.listSilentMembers())
	n.recovery.isTrusted = true
	n.evaluateRound()
	return nil
}
