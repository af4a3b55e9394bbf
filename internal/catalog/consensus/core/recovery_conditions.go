package core

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

const (
	diskRemedy       = "start the catalog replicas on their current data directories"
	trustDiskCommand = "cowstore catalog trust-disk "
)

// findObstacle returns the first condition of R14 that the current round fails, or nil.
func (r *recovery) findObstacle() *consensuspb.Obstacle {
	return cmp.Or(r.checkReplies(), r.checkIntactMajority(), r.checkWitnessQuorum(), r.checkWitnessedEnd())
}

// checkReplies requires every member, because a silent one may be the only one that has a committed entry or knows of a
// vote. That includes a learner, which may not know that it was demoted.
func (r *recovery) checkReplies() *consensuspb.Obstacle {
	return describeSilence(r.listSilentMembers())
}

func describeSilence(silentNames []string) *consensuspb.Obstacle {
	if len(silentNames) == 0 {
		return nil
	}
	names := strings.Join(silentNames, ", ")
	return &consensuspb.Obstacle{Description: "without an answer from " + names, Remedy: "start " + names}
}

func (r *recovery) listSilentMembers() []string {
	return r.membership.ListNames(func(member *consensuspb.Member) bool {
		return r.round.replies[member.Address].PollReply == nil && !r.engine.isSelf(member)
	})
}

// checkIntactMajority requires a disk in every majority that may have committed an entry.
func (r *recovery) checkIntactMajority() *consensuspb.Obstacle {
	if r.membership.HasQuorum(r.isIntact) || r.isIntactHalfSufficient() {
		return nil
	}
	names := r.listDamagedVoters()
	obstacle := &consensuspb.Obstacle{
		Description: "because half or more of the voters have an empty or old disk: " + strings.Join(names, ", "),
		Remedy:      diskRemedy,
	}
	if r.getHighestEnd().index == 0 {
		obstacle.OverrideCommand = "cowstore catalog restore BACKUP --dir DIRECTORY"
	}
	return obstacle
}

func (r *recovery) listDamagedVoters() []string {
	return r.membership.ListNames(func(member *consensuspb.Member) bool { return member.IsVoter() && !r.isIntact(member) })
}

// isIntactHalfSufficient covers a group in which half of the voters and a learner have an intact disk. Those voters
// have every entry that a majority of this membership has committed. Unlike more than half, they need not have what a
// majority of the previous or the next membership has, so both are checked too (journal/intact-half.md).
func (r *recovery) isIntactHalfSufficient() bool {
	last := r.findLastMembership()
	if len(r.membership.ListNames(r.isIntact)) <= len(r.listDamagedVoters()) || last.GetIndex() < r.membership.GetIndex() {
		return false
	}
	// A leader proposes a change only once it has applied the previous one, and so counts no earlier majority.
	excludesPrevious := last.Index > r.membership.Index || r.membership.KeepsMajorities
	return excludesPrevious && r.membership.IntersectsEveryQuorum(r.isIntact) && last.IntersectsEveryQuorum(r.isIntact)
}

// findLastMembership returns the last one in the highest log, or nil if its replica has not reported that.
func (r *recovery) findLastMembership() *consensuspb.Membership {
	_, _, source := r.round.summarizeReplies(0, r.engine.storage.getEnd())
	if source == "" {
		return r.engine.storage.getLastMembership()
	}
	return r.round.replies[source].LastMembership
}

func (r *recovery) getHighestEnd() position {
	_, end, _ := r.round.summarizeReplies(0, r.engine.storage.getEnd())
	return end
}

func (r *recovery) isIntact(member *consensuspb.Member) bool {
	if r.engine.isSelf(member) {
		return !r.engine.fence.isStale
	}
	reply := r.round.replies[member.Address]
	return !reply.GetIsStale() && reply.GetLastIndex() > 0
}

// checkWitnessQuorum requires a block server that would know of a later membership.
func (r *recovery) checkWitnessQuorum() *consensuspb.Obstacle {
	missing := r.membership.ListMissingWitnesses(func(name string) bool {
		return r.round.witnesses[name].GetRecord() != nil
	})
	switch name := r.engine.config.Name; {
	case len(missing) > 0:
		return describeMissingWitnesses(missing, name)
	case len(r.round.witnesses) == 0:
		return &consensuspb.Obstacle{
			Description: "without an answer from a block server", Remedy: "start a block server",
			OverrideCommand: formatForcedOverride(name),
		}
	}
	return nil
}

func describeMissingWitnesses(witnessNames []string, replicaName string) *consensuspb.Obstacle {
	names := strings.Join(witnessNames, ", ")
	return &consensuspb.Obstacle{
		Description: "without a majority of its witnesses; these block servers are silent or empty: " + names,
		Remedy:      "start " + names, OverrideCommand: formatForcedOverride(replicaName),
	}
}

func formatForcedOverride(replicaName string) string {
	return trustDiskCommand + replicaName + " --force"
}

// checkWitnessedEnd detects old disks that look intact.
func (r *recovery) checkWitnessedEnd() *consensuspb.Obstacle {
	end, witnessed := r.getHighestEnd(), r.round.getWitnessedEnd()
	if !end.isBelow(witnessed) {
		return nil
	}
	return &consensuspb.Obstacle{
		Description: fmt.Sprintf("because a block server has seen revision %d of term %d, "+
			"and the highest log ends at revision %d of term %d", witnessed.index, witnessed.term, end.index, end.term),
		Remedy: diskRemedy,
	}
}

// hasStableReplies reports whether the same processes answered both rounds. They were then all running at one instant,
// at which a majority of the disks had every committed entry. In a single round, each disk could be read just after
// it was lost.
func (r *recovery) hasStableReplies() bool {
	return r.membership.Find(func(member *consensuspb.Member) bool {
		return r.round.replies[member.Address].processID != r.previousRound.replies[member.Address].processID
	}) == nil
}
