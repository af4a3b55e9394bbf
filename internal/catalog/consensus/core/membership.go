package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// MaxMemberCount bounds the number of catalog replicas.
const MaxMemberCount = 9

// AddMember adds a learner, which any leader promotes once it has caught up. Adding an existing member succeeds.
func (n *Engine) AddMember(name, address string, complete func(error)) {
	err := n.checkMembershipChange()
	membership := n.storage.membership
	existing := membership.Find(func(member *consensuspb.Member) bool {
		return member.Name == name || member.Address == address
	})
	switch {
	case err != nil:
		complete(err)
	case existing != nil && existing.Name == name && existing.Address == address:
		complete(nil)
	case existing != nil:
		complete(
			errcode.Conflict.Errorf("catalog replica %s already exists with address=%s", existing.Name, existing.Address))
	case len(membership.Members) >= MaxMemberCount:
		complete(errcode.LimitExceeded.Errorf("the catalog already has the maximum of %d replicas", MaxMemberCount))
	default:
		added := &consensuspb.Member{Name: name, Address: address, RaftId: n.drawID(), AssignedIndex: n.lastIndex + 1}
		n.proposeRole(added, consensuspb.Role_ROLE_LEARNER, complete)
	}
}

// RemoveMember removes a replica, unless the remaining voters that are in contact would not be a quorum.
func (n *Engine) RemoveMember(name string, complete func(error)) {
	if err := n.checkMembershipChange(); err != nil {
		complete(err)
		return
	}
	member := n.storage.membership.FindByName(name)
	switch {
	case member == nil:
		complete(errcode.NotFound.Errorf("the catalog has no replica with name=%q", name))
	case !n.hasQuorumWithout(member):
		complete(errcode.Conflict.Errorf("removing %s would leave the catalog without a majority of running voters", name))
	case n.isSelf(member):
		// A leader that removed itself could keep the longest log, and deny its vote to a replica that still needs it.
		n.TransferLeadership()
		complete(errcode.Unavailable.Errorf("catalog leader %s is transferring leadership before its removal", name))
	case member.IsVoter() && n.fence.isFinalized():
		n.demoteMember(member, complete)
	default:
		n.proposeMember(raftpb.ConfChangeRemoveNode, member, nil, complete)
	}
}

// removal is a call of RemoveMember for a voter.
type removal struct {
	name     string
	complete func(error)
}

// demoteMember makes a voter a learner, which advanceMembership then removes. A voter that does not learn of its
// removal campaigns, so recoveries must poll it until a later entry is committed, after which it cannot win.
func (n *Engine) demoteMember(member *consensuspb.Member, complete func(error)) {
	leaving := proto.CloneOf(member)
	leaving.IsLeaving = true
	n.removals = append(n.removals, removal{member.Name, complete})
	n.proposeRole(leaving, consensuspb.Role_ROLE_LEARNER, func(error) {})
}

// completeRemovals completes the removals that have been applied, and all of them once the leadership has ended.
func (n *Engine) completeRemovals() {
	n.removals = slices.DeleteFunc(n.removals, func(pending removal) bool {
		switch {
		case n.storage.membership.FindByName(pending.name) == nil:
			pending.complete(nil)
		case !n.isLeader():
			pending.complete(errcode.OutcomeUnknown.Errorf(
				"catalog replica %s stopped leading during the removal of %s", n.config.Name, pending.name))
		default:
			return false
		}
		return true
	})
}

func (n *Engine) hasQuorumWithout(member *consensuspb.Member) bool {
	return n.storage.membership.Replace(0, member.Address).HasQuorum(n.hasContact)
}

// checkMembershipChange returns nil if the applied membership is the last one in the log, and a change can follow it.
func (n *Engine) checkMembershipChange() error {
	n.processReady()
	if err := n.checkLeadership(); err != nil {
		return err
	}
	if !n.canAppend() || n.proposals.membershipIndex > n.storage.applied.index {
		return errcode.Unavailable.Errorf("a change of the catalog's membership or leader is in progress")
	}
	return n.witnesses.checkMajority()
}

// replaceRaftID serves a rejoin (R14). One entry removes the old ID and assigns the new, so any leader can continue.
func (n *Engine) replaceRaftID(address string, oldID, newID uint64) {
	member := n.storage.membership.FindByAddress(address)
	if member == nil || member.RaftId != oldID || n.checkMembershipChange() != nil {
		return
	}
	// With two replicas outside the voter set, a minority of all disks could hold the only copies of an entry.
	nonVoter := n.storage.membership.Find(func(other *consensuspb.Member) bool { return !other.IsVoter() })
	// Three voters recover from the loss of a disk by themselves, and the two that would remain could not.
	isSmall := len(n.storage.membership.Members) <= 3
	if member.IsVoter() && (nonVoter != nil || isSmall || !n.hasQuorumWithout(member)) {
		return
	}
	assigned := &consensuspb.Member{
		Name: member.Name, Address: address, RaftId: newID, AssignedIndex: n.lastIndex + 1, IsLeaving: member.IsLeaving,
	}
	n.proposeMember(raftpb.ConfChangeRemoveNode, member, []*consensuspb.Member{assigned}, func(error) {})
}

// advanceMembership removes a demoted member, adds an assigned Raft ID as a learner, promotes a learner that has caught
// up, or changes a witness.
func (n *Engine) advanceMembership() {
	for _, member := range n.storage.membership.Members {
		switch {
		case member.IsVoter() || n.checkMembershipChange() != nil:
		case member.IsLeaving:
			n.proposeMember(raftpb.ConfChangeRemoveNode, member, nil, func(error) {})
		case member.Role == consensuspb.Role_ROLE_ASSIGNED:
			n.proposeRole(member, consensuspb.Role_ROLE_LEARNER, func(error) {})
		case n.isCaughtUp(member, n.getHealth(member.Address)):
			// A matching log is not enough: a voter with an apply backlog drops MsgApp (hasCapacityFor),
			// which can stall commits.
			n.proposeRole(member, consensuspb.Role_ROLE_VOTER, func(error) {})
		}
	}
	if !n.fence.isFinalized() || n.checkMembershipChange() != nil {
		return
	}
	if witnesses := n.witnesses.planChange(); witnesses != nil {
		next := &consensuspb.Membership{Index: n.lastIndex + 1, Members: n.storage.membership.Members, Witnesses: witnesses}
		n.proposeMembership(raftpb.ConfChangeUpdateNode, raft.None, next, func(error) {}) // Raft ignores that ID.
	}
}

// isReplicating reports whether a follower of this leader has all but the most recent entries.
func (n *Engine) isReplicating(member *consensuspb.Member) bool {
	progress := n.raft.Status().Progress[member.RaftId]
	return n.hasContact(member) && progress.State == tracker.StateReplicate &&
		progress.Match >= max(n.monitor.getEarlierCommit(), n.storage.membership.Index)
}

func (n *Engine) proposeRole(member *consensuspb.Member, role consensuspb.Role, complete func(error)) {
	changeType := raftpb.ConfChangeAddLearnerNode
	if role == consensuspb.Role_ROLE_VOTER {
		changeType = raftpb.ConfChangeAddNode
	}
	changed := proto.CloneOf(member)
	changed.Role = role
	n.proposeMember(changeType, member, []*consensuspb.Member{changed}, complete)
}

func (n *Engine) proposeMember(
	changeType raftpb.ConfChangeType, member *consensuspb.Member, replacements []*consensuspb.Member, complete func(error),
) {
	next := n.storage.membership.Replace(n.lastIndex+1, member.Address, replacements...)
	n.proposeMembership(changeType, member.RaftId, next, complete)
}

// proposeMembership appends an entry that holds the whole next membership. It requires checkMembershipChange.
func (n *Engine) proposeMembership(
	changeType raftpb.ConfChangeType, raftID uint64, next *consensuspb.Membership, complete func(error),
) {
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &raftID, Context: consensuspb.MustMarshal(next)}
	proposal := Proposal{Command: consensuspb.MustMarshal(change), Complete: func(_ any, err error) {
		if err != nil {
			complete(err)
			return
		}
		// The operator may stop a removed replica at once, so a restart must not revert to a quorum that includes it.
		n.enqueueWrite(&write{onDurable: func() { complete(nil) }})
	}}
	n.proposals.membershipIndex = next.Index
	n.proposals.pendingSize += entryOverhead + len(proposal.Command)
	n.proposals.appendProposals(raftpb.EntryConfChange.Enum(), []Proposal{proposal})
}

// applyMembershipChanges passes applied changes to Raft, and makes their commit index durable.
func (n *Engine) applyMembershipChanges(entries []*raftpb.Entry) {
	for _, entry := range entries {
		// Raft may have restored a later snapshot while these entries were being applied.
		if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > n.applier.baseIndex {
			change, _ := decodeMembershipChange(entry)
			state := n.raft.ApplyConfChange(change)
			n.config.Logger.Info("changed the membership", "index", entry.GetIndex(), "voters", state.Voters,
				"learners", state.Learners)
		}
	}
	n.enqueueWrite(&write{mustSync: true, onDurable: n.completeRemovals})
	n.witnesses.syncRecords()
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *consensuspb.Membership) {
	change, membership := &raftpb.ConfChange{}, &consensuspb.Membership{}
	assertNoError(proto.Unmarshal(entry.Data, change))
	assertNoError(proto.Unmarshal(change.Context, membership))
	return change, membership
}
