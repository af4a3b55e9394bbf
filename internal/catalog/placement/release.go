package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (m *clusterMap) planFormerMemberUpdates(stores []*policy.Store) []*placementpb.PartitionUpdate {
	var updates []*placementpb.PartitionUpdate
	for _, partition := range m.partitions {
		if update := partition.planFormerMemberUpdate(stores, m.eraBase); update != nil {
			updates = append(updates, update)
		}
	}
	return updates
}

// planFormerMemberUpdate returns the next step of R13 for a copy outside the members, or nil: an unlisted copy becomes
// a former member, is released, and leaves the map once it is dropped. stores is the latest snapshot's.
func (p *partitionEntry) planFormerMemberUpdate(
	stores []*policy.Store, minSweptCycle uint64,
) *placementpb.PartitionUpdate {
	if len(p.unlisted)+len(p.formerMembers) == 0 {
		return nil
	}
	isDown := func(replica *replicaEntry) bool {
		return !replica.store.isRegistered() || stores[replica.store.index].Liveness != policy.Up ||
			replica.store.server.hasOverdueHeartbeat()
	}
	update := p.newUpdate()
	for _, replica := range p.unlisted {
		if !isDown(replica) {
			update.Kind = &placementpb.PartitionUpdate_AddFormerMember{AddFormerMember: replica.store.id}
			return update
		}
	}
	for index, former := range p.formerMembers {
		switch {
		case isDown(former):
		case isReleased(p.row.FormerMembers[index]):
			if !former.report.GetHasCopy() {
				update.Kind = &placementpb.PartitionUpdate_RemoveFormerMember{RemoveFormerMember: former.store.id}
				return update
			}
		case !slices.ContainsFunc(p.members, isDown):
			if bootID := former.store.getBootID(); p.isReleaseConfirmed(former.store.id, bootID, minSweptCycle) {
				update.Kind = &placementpb.PartitionUpdate_Release_{
					Release: &placementpb.PartitionUpdate_Release{Store: former.store.id, BootId: bootID},
				}
				return update
			}
		}
	}
	return nil
}

func (p *partitionEntry) newUpdate() *placementpb.PartitionUpdate {
	return &placementpb.PartitionUpdate{Partition: p.row.Id, ExpectedVersion: p.row.Version}
}

// getBootID requires a registered store.
func (s *storeEntry) getBootID() uint64 {
	return s.server.row.Registration.Stores[slices.Index(s.server.stores, s)].BootId
}

// isReleaseConfirmed evaluates R13: in syncs begun at the current generation, all three members have confirmed a
// listing of this boot of the former member, and one of them has checked its CRCs.
//
// A restored catalog may reference blocks that were swept after its backup. They count as dead on a replica until a
// full pass has voided its tombstones, so every member must have swept minSweptCycle.
func (p *partitionEntry) isReleaseConfirmed(formerStore, bootID, minSweptCycle uint64) bool {
	isVerified := false
	for _, member := range p.members {
		confirmations := member.report.GetSync().GetConfirmations()
		index := slices.IndexFunc(confirmations, func(confirmation *protocol.ReleaseConfirmation) bool {
			return confirmation.FormerStore == formerStore && confirmation.BootId == bootID
		})
		// A block that went missing after the confirmation may have its last copy on the former member.
		if index < 0 || !p.isComplete(member) || confirmations[index].OldestSweptCycle < minSweptCycle {
			return false
		}
		isVerified = isVerified || confirmations[index].IsVerified
	}
	return isVerified && len(p.members) == block.ReplicaCount
}

// isAwaitingFullPass reports whether only minSweptCycle keeps former, a registered store, from being released.
func (p *partitionEntry) isAwaitingFullPass(former *storeEntry, minSweptCycle uint64) bool {
	bootID := former.getBootID()
	return p.isReleaseConfirmed(former.id, bootID, 0) && !p.isReleaseConfirmed(former.id, bootID, minSweptCycle)
}

// isHeldByUnreadableBlock reports whether a member has copied all that it can, and withholds its confirmation because
// former has an unreadable record of a block that no peer can supply.
func (p *partitionEntry) isHeldByUnreadableBlock(former *replicaEntry) bool {
	confirmsFormer := func(confirmation *protocol.ReleaseConfirmation) bool {
		return confirmation.FormerStore == former.store.id
	}
	return former.report.GetMissingCount() > 0 && slices.ContainsFunc(p.members, func(member *replicaEntry) bool {
		return p.isComplete(member) && member.report.UnavailableCount > 0 &&
			!slices.ContainsFunc(member.report.Sync.Confirmations, confirmsFormer)
	})
}
