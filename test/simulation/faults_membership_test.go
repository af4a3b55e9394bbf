package simulation

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// operatorInterval is the period at which the operator checks the catalog, and repeats a failed command.
const operatorInterval = 5 * time.Minute

// resizeCatalog adds or removes replicas, one at a time. A removed replica keeps running, and may be added again.
func (f *fault) resizeCatalog() bool {
	if f.isResizingCatalog || f.oracle.log.lastIndex < f.oracle.log.firstWitnessIndex {
		return false
	}
	f.isResizingCatalog = true
	defer func() { f.isResizingCatalog = false }()
	countMembers := func() int { return len(f.oracle.log.membership.Members) }
	targetCount := pickRandom(f.Random, removeElement([]int{1, 2, 3, 3, 3, 4, 5, 5, 5}, countMembers())...)
	for countMembers() != targetCount && f.Now() < f.faultDeadline {
		f.saveOldDisks()
		if countMembers() < targetCount {
			f.changeMembership(protocol.AddCatalogReplica, f.pickCatalog(false))
			f.countEvent(eventMemberAdded)
		} else {
			f.changeMembership(protocol.RemoveCatalogReplica, f.pickCatalog(true))
			f.countEvent(eventMemberRemoved)
		}
	}
	return true
}

func (s *simulation) saveOldDisks() {
	for _, catalog := range s.catalogs {
		catalog.saveOldDisk()
	}
}

// pickCatalog returns a random member or non-member. It starts another replica if there is none.
func (f *fault) pickCatalog(isMember bool) *catalogHost {
	for _, index := range f.Random.Perm(len(f.catalogs)) {
		if f.catalogs[index].isMember() == isMember {
			return f.catalogs[index]
		}
	}
	return f.addCatalog()
}

// changeMembership repeats method until target has joined or left.
func (f *fault) changeMembership(
	method rpc.Method[protocol.CatalogReplicaRequest, protocol.Empty], target *catalogHost,
) {
	request, wasMember := &protocol.CatalogReplicaRequest{Name: target.name, Address: target.name}, target.isMember()
	// A removal could turn a damaged minority into a majority.
	for wasMember && f.hasCatalogDamage() && f.Now() < f.faultDeadline {
		f.holdFault(operatorInterval)
	}
	if wasMember {
		f.leavingCatalog = target.name
		defer func() { f.leavingCatalog = "" }()
	}
	f.clock.accelerateTicks()
	for target.isMember() == wasMember && f.Now() < f.faultDeadline {
		if _, err := catalogclient.Call(context.Background(), f.operator, method, request); err != nil {
			f.holdFault(operatorInterval)
		}
	}
}

// finalizeUpgrade raises the feature level at a random time in the first half of the faults.
func (s *simulation) finalizeUpgrade() {
	s.control.Sleep(time.Duration(s.Random.Int64N(int64(s.faultDeadline / 2))))
	repeatCommand(s, protocol.FinalizeUpgrade, &protocol.FinalizeUpgradeRequest{})
	s.countEventIf(s.Now() < s.faultDeadline, eventUpgradeFinalized)
}
