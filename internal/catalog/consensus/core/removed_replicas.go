package core

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// observeMembership notes a committed membership that another replica has reported.
func (x *pollExchange) observeMembership(membership *consensuspb.Membership) {
	if membership.GetIndex() > x.reported.GetIndex() {
		x.reported = membership
	}
}

// ListRemovedIDs returns the RemovedIds of the applied membership, without the replicas that are known to have been
// added again. A replica that is behind would otherwise refuse the leader from which it could learn that.
func (n *Engine) ListRemovedIDs() []uint32 {
	applied := n.storage.membership
	removed := slices.Clone(applied.GetRemovedIds())
	for _, later := range []*consensuspb.Membership{n.polls.reported, n.storage.getLastMembership(), n.GetMembership()} {
		if later.GetIndex() > applied.GetIndex() {
			removed = later.OmitMembers(removed)
		}
	}
	return removed
}
