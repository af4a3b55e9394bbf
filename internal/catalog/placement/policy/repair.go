package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// maxLastCopyDelay bounds repair_delay for a partition with only one member up. maxMassOutageDelay applies instead
	// while over massOutagePercent of the stores are down: so many share a cause, such as power, and will return.
	maxLastCopyDelay   = 5 * time.Minute
	maxMassOutageDelay = 30 * time.Minute
	massOutagePercent  = 10
)

func (c *Cluster) computeLastCopyDelay() time.Duration {
	downCount := countFunc(c.Stores, func(store *Store) bool { return store.Liveness == Down })
	if 100*downCount > massOutagePercent*len(c.Stores) {
		return min(c.RepairDelay, maxMassOutageDelay)
	}
	return min(c.RepairDelay, maxLastCopyDelay)
}

// planRepairs gives the free space to the partitions that have one copy left, largest first, and then to the others.
func (p *planner) planRepairs() {
	var lastCopies []*Partition
	for index := range p.Partitions {
		if partition := &p.Partitions[index]; partition.hasLastCopy() {
			lastCopies = append(lastCopies, partition)
		}
	}
	slices.SortStableFunc(lastCopies, func(a, b *Partition) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, partition := range lastCopies {
		p.planRepair(partition)
	}
	for _, partition := range lastCopies {
		if !p.isReplaced[partition.ID] {
			p.reserveSpace(partition)
		}
	}
	for index := range p.Partitions {
		if partition := &p.Partitions[index]; !partition.hasLastCopy() {
			p.planRepair(partition)
		}
	}
}

func (p *Partition) hasLastCopy() bool { return p.countUpMachines() <= 1 && p.hasSource() }

// reserveSpace withholds space from third copies for a partition that waits for its delay, or for more free space.
func (p *planner) reserveSpace(partition *Partition) {
	others := partition.listOtherStores(nil)
	reserved := p.chooseDestination(partition, others, reserve{})
	if reserved == nil {
		reserved = p.findEmptiestStore(others)
	}
	if reserved != nil {
		p.allocations[reserved.Index].incomingBytes += partition.Bytes
		p.chargeReserves(reserved, partition.Bytes)
	}
}

// findEmptiestStore returns the destination with the most free bytes outside the machines of others, or nil.
func (p *planner) findEmptiestStore(others []*Store) (emptiest *Store) {
	for _, store := range p.destinations {
		if !sharesMachine(store, others) && (emptiest == nil || store.FreeBytes > emptiest.FreeBytes) {
			emptiest = store
		}
	}
	return emptiest
}

// planRepair replaces a member that is lost, has been down for too long, shares a machine with another or has no space
// for the blocks that it lacks, or reinstates one that has returned.
func (p *planner) planRepair(partition *Partition) {
	switch {
	case !partition.hasSource():
	case len(partition.Members) < block.ReplicaCount:
		p.replace(partition, nil, p.chooseRepairDestination(partition, nil), MemberLost)
	case p.planReinstatement(partition):
	default:
		if old := p.findExpiredMember(partition); old != nil {
			p.replace(partition, old, p.chooseRepairDestination(partition, old), MemberDown)
		} else if old := partition.findColocatedStore(); old != nil {
			p.replace(partition, old, p.chooseRepairDestination(partition, old), MachineSpread)
		} else if old := p.findFullMember(partition); old != nil {
			p.replace(partition, old, p.chooseFullMemberSuccessor(partition, old), MemberFull)
		}
	}
}

// findFullMember returns a member that has blocks to copy and no free space, or nil.
func (p *planner) findFullMember(partition *Partition) *Store {
	for _, member := range partition.Members {
		if member.isUp() && !member.IsComplete && member.MissingCount > 0 && member.Store.FreeBytes < p.MinFreeBytes {
			return member.Store
		}
	}
	return nil
}

// chooseFullMemberSuccessor returns a store that will not be full itself once it has the partition, or nil.
func (p *planner) chooseFullMemberSuccessor(partition *Partition, old *Store) *Store {
	others := partition.listOtherStores(old)
	for _, former := range partition.FormerMembers {
		if former.canRejoin(others) && former.Store.FreeBytes >= partition.Bytes+p.MinFreeBytes {
			return former.Store
		}
	}
	return p.chooseDestination(partition, others, p.chooseRepairReserve(partition, old))
}

// hasSource reports whether a new member could copy from a store that is up, or has no store to wait for.
func (p *Partition) hasSource() bool {
	return slices.ContainsFunc(p.Members, Member.isUp) || slices.ContainsFunc(p.FormerMembers, FormerMember.isReadable) ||
		len(p.Members)+len(p.FormerMembers) == 0
}

func (p *planner) findExpiredMember(partition *Partition) *Store {
	delay, hasLastCopy := p.RepairDelay, partition.hasLastCopy()
	if hasLastCopy {
		delay = p.lastCopyDelay
	}
	for _, member := range partition.Members {
		store := member.Store
		isExpired := store.Downtime >= delay || store.EarlierDowntime+store.Downtime >= p.RepairDelay
		if store.Liveness == Down && (isExpired || store.IsDraining) && (hasLastCopy || !store.IsInMaintenance) {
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
			case former.Store.IsUnreliable && member.isUp():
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
	return p.chooseDestination(partition, others, p.chooseRepairReserve(partition, old))
}

// chooseRepairReserve lets only the second copy of a partition use the space of uploads, which matter less than data.
func (p *planner) chooseRepairReserve(partition *Partition, old *Store) reserve {
	switch {
	case partition.hasLastCopy():
		return reserve{}
	case old != nil && old.Liveness == Down && !old.IsDraining:
		return p.outageReserve
	}
	return p.uploadReserve
}

// needsCopy reports whether a member is absent or down, or has blocks to copy that no former member covers.
func (p *Partition) needsCopy() bool {
	return countFunc(p.Members, Member.isSource) < block.ReplicaCount && !p.IsMoving()
}

func (m Member) isSource() bool { return m.isUp() && !m.IsFilling() }

// chargeRepair adds a partition that needs a copy to the repairBytes of its members.
func (p *planner) chargeRepair(partition *Partition) {
	if !partition.needsCopy() {
		return
	}
	sourceCount := int64(countFunc(partition.Members, Member.isSource))
	for _, member := range partition.Members {
		if allocated := &p.allocations[member.Store.Index]; member.isSource() {
			allocated.repairBytes += partition.Bytes / sourceCount
		} else if member.isUp() {
			allocated.repairBytes += partition.Bytes
		}
	}
}

// measureRepairWork ranks a destination of partition, because a repair lasts until its busiest disk has finished. The
// unit is half of the partition, so that loads decide between stores with about the same work.
func (p *planner) measureRepairWork(store *Store, partition *Partition) int64 {
	return (4*p.allocations[store.Index].repairBytes/partition.Bytes + 1) / 2
}
