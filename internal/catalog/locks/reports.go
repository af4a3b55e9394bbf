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
	request.Sets = slices.DeleteFunc(request.Sets, func(set *protocol.LockSet) bool { return set.Lease != request.Lease })
	isDenied := map[*protocol.LockSet]bool{}
	var epoch uint64
	var epochInterval time.Duration
	// A former leader must not answer, or the client would not report to the current one.
	err = s.database.Read(ctx, func(reader state.Reader) error {
		epoch, epochInterval = namespace.GetEpoch(reader), namespace.GetSettings(reader).EpochInterval
		for _, set := range request.Sets {
			// The purge of a file that was renamed over another one leaves its locks without a path to check.
			path, _, err := findFile(ctx, reader, set)
			isDenied[set] = err != nil && (path != "" || lockrange.GetName(set) != "")
		}
		return checkLease(ctx, reader, request.Lease)
	})
	if err == nil {
		err = t.registerHolder(request.Lease, epoch)
	}
	if err != nil {
		return nil, err
	}
	return t.applyReport(request, isDenied, epochInterval), nil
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
	if h.wasRestored {
		t.waitForEviction()
	}
	registration, err := t.proposeWithoutMutex(&lockspb.ChangeLocks{RegisteredLease: lease})
	h.registration, h.isRegistering, h.hasReported = registration, false, false
	return err
}

// applyReport returns the lease's current view.
func (t *term) applyReport(
	request *protocol.ReportLocksRequest, isDenied map[*protocol.LockSet]bool, epochInterval time.Duration,
) *protocol.ReportLocksResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.ensureHolder(request.Lease)
	view, interval := t.getView(h), t.getReportInterval(epochInterval)
	t.markResponsive(h, interval)
	switch {
	case h.registration == 0 || !proto.Equal(view, request.View):
	case !h.hasReported:
		for _, set := range request.Sets {
			t.restoreSet(set, isDenied[set])
		}
		h.hasReported, h.wasRestored = true, true
		delete(t.unreported, request.Lease)
	case len(request.Sets) == 0:
		// The client has received a response in this view.
		h.lapsedOwners = nil
	}
	h.oldestSequence = max(h.oldestSequence, request.OldestSequence)
	maps.DeleteFunc(h.entries, func(_ uint64, e *entry) bool {
		return len(e.set.Ranges) == 0 && e.sequence < h.oldestSequence
	})
	return &protocol.ReportLocksResponse{
		View: view, Interval: int64(interval), LapsedOwners: slices.Clone(h.lapsedOwners), ListsAllLapses: h.wasRestored,
	}
}

// restoreSet adds the reported ranges that the term lacks. An exclusive one without a row was downgraded by a request
// whose response was lost. It requires the mutex.
func (t *term) restoreSet(reported *protocol.LockSet, isDenied bool) {
	h, known := t.holders[reported.Lease], t.ensureEntry(reported).set.Ranges
	isOfOtherLease := func(conflict *protocol.LockInfo) bool { return conflict.Lease != reported.Lease }
	var restored []*lockrange.Range
	for _, r := range reported.Ranges {
		shared := proto.CloneOf(r)
		shared.IsExclusive = false
		conflicts := t.files.findConflicts(replaceRanges(reported, []*lockrange.Range{shared}))
		if isDenied && !lockrange.Covers(known, shared) || slices.ContainsFunc(conflicts, isOfOtherLease) {
			h.lapsedOwners = append(h.lapsedOwners, r.Owner)
		} else {
			restored = append(restored, shared)
		}
	}
	for _, exclusive := range lockrange.FilterExclusive(known) {
		restored = append(lockrange.Remove(restored, exclusive), exclusive)
	}
	t.storeSet(replaceRanges(reported, restored))
}

// getView requires the mutex.
func (t *term) getView(h *holder) *protocol.LockView {
	return &protocol.LockView{Term: t.id, Registration: h.registration}
}
