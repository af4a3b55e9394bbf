package locks

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// lockTable indexes the granted locks by the identity of their file. The sets in it are immutable.
type lockTable map[uint64]*lockedFile

type lockedFile struct {
	// sets is indexed by lease. exclusiveSets has those with an exclusive range, so that a shared request takes no
	// longer when thousands of leases share the file.
	sets, exclusiveSets map[uint64]*protocol.LockSet
	// changed is closed and replaced when a set changes.
	changed chan struct{}
}

// storeSet replaces the locks of set's lease on its file.
func (t lockTable) storeSet(set *protocol.LockSet) {
	file := t[set.Identity]
	if file == nil {
		file = &lockedFile{sets: map[uint64]*protocol.LockSet{}, exclusiveSets: map[uint64]*protocol.LockSet{}}
		t[set.Identity] = file
	} else {
		close(file.changed)
	}
	file.changed = make(chan struct{})
	delete(file.sets, set.Lease)
	delete(file.exclusiveSets, set.Lease)
	if len(set.Ranges) > 0 {
		file.sets[set.Lease] = set
	}
	if hasExclusiveRange(set.Ranges) {
		file.exclusiveSets[set.Lease] = set
	}
	if len(file.sets) == 0 {
		delete(t, set.Identity)
	}
}

// findConflicts returns, sorted by lease, one range of each lease that conflicts with a range of requested.
func (t lockTable) findConflicts(requested *protocol.LockSet) (conflicts []*protocol.LockInfo) {
	file := t[requested.Identity]
	if file == nil {
		return nil
	}
	candidates := file.exclusiveSets
	if hasExclusiveRange(requested.Ranges) {
		candidates = file.sets
	}
	for _, lease := range slices.Sorted(maps.Keys(candidates)) {
		for _, held := range candidates[lease].Ranges {
			if isConflict(lease, held, requested) {
				conflicts = append(conflicts, &protocol.LockInfo{Lease: lease, Range: held})
				break
			}
		}
	}
	return conflicts
}

// isConflict reports whether the range held of lease conflicts with a range of requested.
func isConflict(lease uint64, held *lockrange.Range, requested *protocol.LockSet) bool {
	return slices.ContainsFunc(requested.Ranges, func(r *lockrange.Range) bool {
		return (lease != requested.Lease || held.Owner != r.Owner) && lockrange.AreIncompatible(held, r)
	})
}

func hasExclusiveRange(ranges []*lockrange.Range) bool {
	return slices.ContainsFunc(ranges, (*lockrange.Range).GetIsExclusive)
}

// replaceRanges returns a set with the lease and the file of set.
func replaceRanges(set *protocol.LockSet, ranges []*lockrange.Range) *protocol.LockSet {
	return &protocol.LockSet{Lease: set.Lease, Identity: set.Identity, Inode: set.Inode, Ranges: ranges}
}
