package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// MaxMemberCount bounds the number of catalog replicas.
const MaxMemberCount = 9

// membershipChanger proposes a leader's changes of the members and witnesses, one at a time.
type membershipChanger struct {
	engine *Engine
	// removals wait for their member, which has been demoted, to be removed.
	removals []removal
}

// AddMember adds a learner, which any leader promotes once it has caught up. Adding an existing member succeeds.
func (n *Engine) AddMember(name, address string, complete func(error)) {
	n.members.addMember(name, address, complete)
}

func (c *membershipChanger) addMember(name, address string, complete func(error)) {
	n := c.engine
	err := c.checkMembershipChange()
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
		c.proposeRole(added, consensuspb.Role_ROLE_LEARNER, complete)
	}
}

// RemoveMember removes a replica, unless the remaining voters that are in contact would not be a quorum.
func (n *Engine) RemoveMember(name string, complete func(error)) {
	n.members.removeMember(name, complete)
}

func (c *membershipChanger) removeMember(name string, complete func(error)) {
	n := c.engine
	if err := c.checkMembershipChange(); err != nil {
		complete(err)
		return
	}
	member := n.storage.membership.FindByName(name)
	switch {
	case member == nil:
		complete(errcode.NotFound.Errorf("the catalog has no replica with name=%q", name))
	case !c.hasQuorumWithout(member):
		complete(errcode.Conflict.Errorf("removing %s would leave the catalog without a majority of running voters", name))
	case n.isSelf(member):
		// A leader that removed itself could keep the longest log, and deny its vote to a replica that still needs it.
		n.TransferLeadership()
		complete(errcode.Unavailable.Errorf("catalog leader %s is transferring leadership before its removal", name))
	case member.IsVoter():
		c.demoteMember(member, complete)
	default:
		c.proposeMember(raftpb.ConfChangeRemoveNode, member, nil, complete)
	}
}

// removal is a call of RemoveMember for a voter.
type removal struct {
	name     string
	complete func(error)
}

// demoteMember makes a voter a learner, which advanceMembership then removes. A voter that does not learn of its
// removal campaigns, so recoveries must poll it until a later entry is committed, after which it cannot win.
func (c *membershipChanger) demoteMember(member *consensuspb.Member, complete func(error)) {
	leaving := proto.CloneOf(member)
	leaving.IsLeaving = true
	c.removals = append(c.removals, removal{member.Name, complete})
	c.proposeRole(leaving, consensuspb.Role_ROLE_LEARNER, func(error) {})
}

// completeRemovals completes the removals that have been applied, and all of them once the leadership has ended.
func (c *membershipChanger) completeRemovals() {
	n := c.engine
	c.removals = slices.DeleteFunc(c.removals, func(pending removal) bool {
		switch {
		case n.storage.membership.FindByName(pending.name) == nil:
			pending.complete(nil)
		case !n.election.isLeader():
			pending.complete(errcode.OutcomeUnknown.Errorf(
				"catalog replica %s stopped leading during the removal of %s", n.config.Name, pending.name))
		default:
			return false
		}
		return true
	})
}

func (c *membershipChanger) hasQuorumWithout(member *consensuspb.Member) bool {
	n := c.engine
	return n.storage.membership.Replace(0, member.Address).HasQuorum(n.peers.hasContact)
}

// checkMembershipChange returns nil if the applied membership is the last one in the log, and a change can follow it.
func (c *membershipChanger) checkMembershipChange() error {
	n := c.engine
	n.processReady()
	if err := n.election.checkLeadership(); err != nil {
		return err
	}
	if !n.proposals.canAppend() || n.proposals.membershipIndex > n.storage.applied.index {
		return errcode.Unavailable.Errorf("a change of the catalog's membership or leader is in progress")
	}
	return n.witnesses.checkMajority()
}

// replaceRaftID serves a rejoin (R14). One entry removes the old ID and assigns the new, so any leader can continue.
func (c *membershipChanger) replaceRaftID(address string, oldID, newID uint64) {
	n := c.engine
	member := n.storage.membership.FindByAddress(address)
	if member == nil || member.RaftId != oldID || c.checkMembershipChange() != nil {
		return
	}
	// With two replicas outside the voter set, a minority of all disks could hold the only copies of an entry.
	nonVoter := n.storage.membership.Find(func(other *consensuspb.Member) bool { return !other.IsVoter() })
	// Three voters recover from the loss of a disk by themselves, and the two that would remain could not.
	isSmall := len(n.storage.membership.Members) <= 3
	if member.IsVoter() && (nonVoter != nil || isSmall || !c.hasQuorumWithout(member)) {
		return
	}
	assigned := &consensuspb.Member{
		Name: member.Name, Address: address, RaftId: newID, AssignedIndex: n.lastIndex + 1, IsLeaving: member.IsLeaving,
	}
	c.proposeMember(raftpb.ConfChangeRemoveNode, member, []*consensuspb.Member{assigned}, func(error) {})
}

// advanceMembership removes a demoted member, adds an assigned Raft ID as a learner, promotes a learner that has caught
// up, or changes a witness.
func (c *membershipChanger) advanceMembership() {
	n := c.engine
	for _, member := range n.storage.membership.Members {
		switch {
		case member.IsVoter() || c.checkMembershipChange() != nil:
		case member.IsLeaving:
			c.proposeMember(raftpb.ConfChangeRemoveNode, member, nil, func(error) {})
		case member.Role == consensuspb.Role_ROLE_ASSIGNED:
			c.proposeRole(member, consensuspb.Role_ROLE_LEARNER, func(error) {})
		case n.status.isCaughtUp(member, n.status.getHealth(member.Address)):
			// A matching log is not enough: a voter with an apply backlog drops MsgApp (hasCapacityFor),
			// which can stall commits.
			c.proposeRole(member, consensuspb.Role_ROLE_VOTER, func(error) {})
		}
	}
	if c.checkMembershipChange() != nil {
		return
	}
	if witnesses := n.witnesses.planChange(); witnesses != nil {
		next := &consensuspb.Membership{Index: n.lastIndex + 1, Members: n.storage.membership.Members, Witnesses: witnesses}
		c.proposeMembership(raftpb.ConfChangeUpdateNode, raft.None, next, func(error) {}) // Raft ignores that ID.
	}
}

func (c *membershipChanger) proposeRole(member *consensuspb.Member, role consensuspb.Role, complete func(error)) {
	changeType := raftpb.ConfChangeAddLearnerNode
	if role == consensuspb.Role_ROLE_VOTER {
		changeType = raftpb.ConfChangeAddNode
	}
	changed := proto.CloneOf(member)
	changed.Role = role
	c.proposeMember(changeType, member, []*consensuspb.Member{changed}, complete)
}

func (c *membershipChanger) proposeMember(
	changeType raftpb.ConfChangeType, member *consensuspb.Member, replacements []*consensuspb.Member, complete func(error),
) {
	n := c.engine
	next := n.storage.membership.Replace(n.lastIndex+1, member.Address, replacements...)
	c.proposeMembership(changeType, member.RaftId, next, complete)
}

// proposeMembership appends an entry that holds the whole next membership. It requires checkMembershipChange.
func (c *membershipChanger) proposeMembership(
	changeType raftpb.ConfChangeType, raftID uint64, next *consensuspb.Membership, complete func(error),
) {
	n := c.engine
	next.KeepsMajorities = n.fence.level >= feature.Level3 && keepsMajorities(n.storage.membership, next)
	if n.fence.level >= feature.Level3 {
		next.RemovedIds = n.storage.membership.ListRemovedBefore(next)
	}
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &raftID, Context: consensuspb.MustMarshal(next)}
	proposal := Proposal{Command: consensuspb.MustMarshal(change), Complete: func(_ any, err error) {
		if err != nil {
			complete(err)
			return
		}
		// The operator may stop a removed replica at once, so a restart must not revert to a quorum that includes it.
		n.writer.enqueueWrite(&write{onDurable: func() { complete(nil) }})
	}}
	n.proposals.membershipIndex = next.Index
	n.proposals.pendingSize += entryOverhead + len(proposal.Command)
	n.proposals.appendProposals(raftpb.EntryConfChange.Enum(), []Proposal{proposal})
}

// keepsMajorities is false for a promotion and a demotion. A replaced Raft ID acknowledges nothing more.
func keepsMajorities(previous, next *consensuspb.Membership) bool {
	return next.Find(func(member *consensuspb.Member) bool {
		return previous.FindByRaftID(member.RaftId).IsVoter() != member.IsVoter()
	}) == nil
}

// applyMembershipChanges passes applied changes to Raft, and makes their commit index durable.
func (c *membershipChanger) applyMembershipChanges(entries []*raftpb.Entry) {
	n := c.engine
	for _, entry := range entries {
		// Raft may have restored a later snapshot while these entries were being applied.
		if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > n.applier.baseIndex {
			change, _ := decodeMembershipChange(entry)
			state := n.raft.ApplyConfChange(change)
			n.config.Logger.Info("changed the membership", "index", entry.GetIndex(), "voters", state.Voters,
				"learners", state.Learners)
		}
	}
	n.writer.enqueueWrite(&write{mustSync: true, onDurable: c.completeRemovals})
	n.witnesses.syncRecords()
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *consensuspb.Membership) {
	change, membership := &raftpb.ConfChange{}, &consensuspb.Membership{}
	assertNoError(proto.Unmarshal(entry.Data, change))
	assertNoError(proto.Unmarshal(change.Context, membership))
	return change, membership
}
