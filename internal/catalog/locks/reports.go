package locks

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/locks/lockspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A holder is silent after silenceEpochCount epochs without a report, or as many minimumReportIntervals if longer.
	silenceEpochCount     = 6
	minimumReportInterval = 500 * time.Millisecond
	// reportIntervalPerHolder bounds the rate of all holders' reports.
	reportIntervalPerHolder = 500 * time.Microsecond
	// evictionBatchSize bounds the leases of one log entry.
	evictionBatchSize = 256
)

// ReportLocks registers a lease, records that it is in contact, and restores its shared locks in a new term.
func (s *Service) ReportLocks(
	ctx context.Context, request *protocol.ReportLocksRequest,
) (*protocol.ReportLocksResponse, error) {
	if err := validateSets(request.Sets...); err != nil {
		return nil, err
	}
	t, err := s.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	var epoch uint64
	var epochInterval time.Duration
	// A former leader must not answer, or the client would not report to the current one.
	err = s.database.Read(ctx, func(reader state.Reader) error {
		epoch, epochInterval = namespace.GetEpoch(reader), namespace.GetSettings(reader).EpochInterval
		request.Sets = slices.DeleteFunc(request.Sets, func(set *protocol.LockSet) bool {
			_, _, err := findFile(ctx, reader, set)
			return err != nil || set.Lease != request.Lease
		})
		return checkLease(ctx, reader, request.Lease)
	})
	if err == nil {
		err = t.registerHolder(request.Lease, epoch)
	}
	if err != nil {
		return nil, err
	}
	return t.applyReport(request, epochInterval), nil
}

// getReportInterval requires the mutex.
func (t *term) getReportInterval(epochInterval time.Duration) time.Duration {
	return max(minimumReportInterval, min(time.Duration(len(t.holders))*reportIntervalPerHolder, epochInterval))
}

// registerHolder records a contact in epoch. It logs that lease uses locks, unless the lease is registered.
func (t *term) registerHolder(lease, epoch uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.ensureHolder(lease)
	h.contactEpoch = max(h.contactEpoch, epoch)
	switch {
	case h.registration != 0:
		return nil
	case h.isRegistering:
		return errcode.Unavailable.Errorf("lease %d is being registered for locks", lease)
	}
	h.isRegistering = true
	registration, err := t.proposeWithoutMutex(&lockspb.ChangeLocks{RegisteredLease: lease})
	h.registration, h.isRegistering, h.hasReported = registration, false, false
	return err
}

// applyReport returns the lease's current view.
func (t *term) applyReport(
	request *protocol.ReportLocksRequest, epochInterval time.Duration,
) *protocol.ReportLocksResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.ensureHolder(request.Lease)
	view, interval := t.getView(h), t.getReportInterval(epochInterval)
	t.markResponsive(h, interval)
	if !h.hasReported && h.registration != 0 && proto.Equal(view, request.View) {
		for _, set := range request.Sets {
			shared := lockrange.Filter(set.Ranges, func(r *lockrange.Range) bool { return !r.IsExclusive })
			t.storeSet(replaceRanges(set, append(shared, t.ensureEntry(set).set.Ranges...)))
		}
		h.hasReported = true
		delete(t.unreported, request.Lease)
	}
	h.oldestSequence = max(h.oldestSequence, request.OldestSequence)
	maps.DeleteFunc(h.entries, func(_ uint64, e *entry) bool {
		return len(e.set.Ranges) == 0 && e.sequence < h.oldestSequence
	})
	return &protocol.ReportLocksResponse{View: view, Interval: int64(interval)}
}

// getView requires the mutex.
func (t *term) getView(h *holder) *protocol.LockView {
	return &protocol.LockView{Term: t.id, Registration: h.registration}
}

// evictHolders frees all locks of those leases that have ended. With includesSilent, it also frees the shared locks of
// the silent ones. It reports whether it evicted any.
func (t *term) evictHolders(leases []uint64, includesSilent bool) (hasEvicted bool, err error) {
	if len(leases) == 0 {
		return false, nil
	}
	if t.evicting.Acquire(t.ctx) != nil {
		return false, errNoTerm
	}
	defer t.evicting.Release()
	hasEnded := t.selectEvictions(leases, includesSilent)
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(hasEnded)), evictionBatchSize) {
		if _, err := t.proposeChange(&lockspb.ChangeLocks{EvictedLeases: batch}); err != nil {
			return false, err
		}
		for _, lease := range batch {
			t.dropLocks(lease, hasEnded[lease])
		}
	}
	return len(hasEnded) > 0, nil
}

// selectEvictions maps each lease to evict to whether it has ended.
func (t *term) selectEvictions(leases []uint64, includesSilent bool) map[uint64]bool {
	hasEnded := map[uint64]bool{}
	// ReadLocal returns only its callback's error.
	_ = t.database.ReadLocal(func(reader state.Reader) error {
		epoch := namespace.GetEpoch(reader)
		limit := max(silenceEpochCount, namespace.GetSettings(reader).CountEpochs(silenceEpochCount*minimumReportInterval))
		for _, lease := range leases {
			isLive := namespace.GetLiveLease(reader, lease) != nil
			t.mutex.Lock()
			h := t.holders[lease]
			if h != nil && (!isLive || includesSilent && h.registration != 0 && h.contactEpoch+limit < epoch) {
				hasEnded[lease] = !isLive
			}
			t.mutex.Unlock()
		}
		return nil
	})
	return hasEnded
}

func (t *term) dropLocks(lease uint64, hasEnded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.holders[lease]
	for _, identity := range slices.Sorted(maps.Keys(h.entries)) {
		set := h.entries[identity].set
		t.storeSet(replaceRanges(set, lockrange.Filter(set.Ranges, func(r *lockrange.Range) bool {
			return r.IsExclusive && !hasEnded
		})))
	}
	h.registration, h.hasReported = 0, false
	delete(t.unreported, lease)
	if hasEnded {
		delete(t.holders, lease)
	}
}
