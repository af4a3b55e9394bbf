package policy

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxLastCopyDelay bounds repair_delay for a partition with only one member up.
const maxLastCopyDelay = 5 * time.Minute

// planRepair replaces a member that is lost or has been down for too long, or reinstates one that has returned.
func (p *planner) planRepair(partition *Partition) {
	switch {
	case !partition.hasSource():
	case len(partition.Members) < block.ReplicaCount:
		p.replace(partition, nil, p.chooseRepairDestination(partition, nil), MemberLost)
	case p.planReinstatement(partition):
	default:
		if old := p.findExpiredMember(partition); old != nil {
			p.replace(partition, old, p.chooseRepairDestination(partition, old), MemberDown)
		}
	}
}

// hasSource reports whether a new member could copy from a store that is up, or has no store to wait for.
func (p *Partition) hasSource() bool {
	return slices.ContainsFunc(p.Members, Member.isUp) || slices.ContainsFunc(p.FormerMembers, FormerMember.isReadable) ||
		len(p.Members)+len(p.FormerMembers) == 0
}

func (p *planner) findExpiredMember(partition *Partition) *Store {
	delay := p.RepairDelay
	if countFunc(partition.Members, Member.isUp) <= 1 {
		delay = min(delay, maxLastCopyDelay)
	}
	for _, member := range partition.Members {
		if store := member.Store; store.Liveness == Down && (store.Downtime >= delay || store.IsDraining) {
			return store
		}
	}
	return nil
}

// planReinstatement makes a returned store a member again if its substitute has not finished, or has a higher load.
func (p *planner) planReinstatement(partition *Partition) bool {
	for _, former := range partition.FormerMembers {
		for _, member := range partition.Members {
			switch {
			case member.Store.ID != former.Substitute || !former.canRejoin(partition.listOtherStores(member.Store)):
			// The returned store's restart makes every member sync again, so IsComplete is false for a finished one too.
			case !member.isUp() || !member.AcceptsPuts || member.MissingCount > 0:
				p.replace(partition, member.Store, former.Store, MemberReturned)
				return true
			case p.shouldReuseCopy(partition, member.Store, former.Store):
				p.replace(partition, member.Store, former.Store, CopyReused)
				return true
			}
		}
	}
	return false
}

// shouldReuseCopy reports whether to release the substitute's copy instead of the returned store's, which rebalancing
// would otherwise fill again. A release also needs three stable members, and yields to a replacement in the same plan.
func (p *planner) shouldReuseCopy(partition *Partition, substitute, returned *Store) bool {
	others := partition.listOtherStores(substitute)
	return partition.hasStableMembers() && p.getLoad(returned) < p.getLoad(substitute) &&
		p.getRackPenalty(partition, others, returned.Rack) <= p.getRackPenalty(partition, others, substitute.Rack)
}

func (f FormerMember) canRejoin(others []*Store) bool {
	return f.isReadable() && !f.Store.IsDraining && !sharesMachine(f.Store, others)
}

// chooseRepairDestination prefers a former member, which copies only what it lacks.
func (p *planner) chooseRepairDestination(partition *Partition, old *Store) *Store {
	others := partition.listOtherStores(old)
	for _, former := range partition.FormerMembers {
		if former.canRejoin(others) {
			return former.Store
		}
	}
	return p.chooseDestination(partition, others)
}
