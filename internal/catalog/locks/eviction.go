package locks

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/locks/lockspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// evictHolders frees all locks of those leases that have ended. Unless requested is nil, it also ends the
// registration of the silent ones, and frees their shared ranges that conflict with it. It reports whether it evicted
// any.
func (t *term) evictHolders(leases []uint64, requested *protocol.LockSet) (hasEvicted bool, err error) {
	if len(leases) == 0 {
		return false, nil
	}
	if t.evicting.Acquire(t.ctx) != nil {
		return false, errNoTerm
	}
	defer t.evicting.Release()
	hasEnded := t.selectEvictions(leases, requested)
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(hasEnded)), evictionBatchSize) {
		if _, err := t.proposeChange(&lockspb.ChangeLocks{EvictedLeases: batch}); err != nil {
			return false, err
		}
		for _, lease := range batch {
			t.dropLocks(lease, hasEnded[lease], requested)
		}
	}
	return len(hasEnded) > 0, nil
}

// selectEvictions maps each lease to evict to whether it has ended.
func (t *term) selectEvictions(leases []uint64, requested *protocol.LockSet) map[uint64]bool {
	hasEnded := map[uint64]bool{}
	// ReadLocal returns only its callback's error.
	_ = t.database.ReadLocal(func(reader state.Reader) error {
		epoch := namespace.GetEpoch(reader)
		limit := max(silenceEpochCount, namespace.GetSettings(reader).CountEpochs(silenceEpochCount*minimumReportInterval))
		for _, lease := range leases {
			isLive := namespace.GetLiveLease(reader, lease) != nil
			t.mutex.Lock()
			h := t.holders[lease]
			if h != nil && (!isLive || requested != nil && h.contactEpoch+limit < epoch && h.needsEviction(requested)) {
				hasEnded[lease] = !isLive
			}
			t.mutex.Unlock()
		}
		return nil
	})
	return hasEnded
}

// needsEviction reports whether the eviction of a silent holder for requested has an effect. It requires the mutex.
func (h *holder) needsEviction(requested *protocol.LockSet) bool {
	e := h.entries[requested.Identity]
	return h.registration != 0 && (!h.hasReported || h.rangeCount == 0) ||
		e != nil && slices.ContainsFunc(e.set.Ranges, func(r *lockrange.Range) bool { return isSharedBlocker(r, requested) })
}

func isSharedBlocker(held *lockrange.Range, requested *protocol.LockSet) bool {
	return !held.IsExclusive &&
		slices.ContainsFunc(requested.Ranges, func(r *lockrange.Range) bool { return lockrange.AreIncompatible(held, r) })
}

func (t *term) dropLocks(lease uint64, hasEnded bool, requested *protocol.LockSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.holders[lease]
	h.registration, h.hasReported = 0, false
	delete(t.unreported, lease)
	if hasEnded {
		for _, identity := range slices.Sorted(maps.Keys(h.entries)) {
			t.storeSet(replaceRanges(h.entries[identity].set, nil))
		}
		delete(t.holders, lease)
	} else if e := h.entries[requested.Identity]; e != nil {
		t.storeSet(replaceRanges(e.set, lockrange.Filter(e.set.Ranges, func(r *lockrange.Range) bool {
			hasLapsed := isSharedBlocker(r, requested)
			if hasLapsed {
				h.lapsedOwners = append(h.lapsedOwners, r.Owner)
			}
			return !hasLapsed
		})))
	}
}

// waitForEviction waits for an eviction in progress, which may have found a holder silent before its latest contact. It
// requires the mutex, and releases it meanwhile.
func (t *term) waitForEviction() {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	if t.evicting.Acquire(t.ctx) == nil {
		t.evicting.Release()
	}
}
