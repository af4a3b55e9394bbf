package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// defaultReportInterval applies until the catalog has sent an interval.
const defaultReportInterval = 2 * time.Second

// lockTable holds the locks of one lease, and keeps the catalog's copy of them current. Session.mutex guards it.
type lockTable struct {
	session *Session
	lease   *lease
	// files is indexed by identity.
	files map[uint64]*lockedFile
	// view is the newest one that the catalog has sent. A grant in an older view may be missing from the report, so it
	// is discarded.
	view           *protocol.LockView
	isReported     bool
	reportInterval time.Duration
	// lastID numbers requests and owners.
	lastID uint64
}

// getLockTable starts the lease's reports on first use. The caller holds the mutex.
func (s *Session) getLockTable(held *lease) *lockTable {
	if held.locks == nil {
		held.locks = &lockTable{
			session: s, lease: held, files: map[uint64]*lockedFile{}, reportInterval: defaultReportInterval,
		}
		s.options.Scheduler.Go(held.locks.runReports)
	}
	return held.locks
}

// isEmpty accepts a nil table. The caller holds the mutex.
func (t *lockTable) isEmpty() bool { return t == nil || len(t.files) == 0 }

// listFiles returns the files in a deterministic order. The caller holds the mutex.
func (t *lockTable) listFiles() []*lockedFile {
	return slices.SortedFunc(maps.Values(t.files), func(a, b *lockedFile) int {
		return cmp.Compare(a.identity, b.identity)
	})
}

// runReports reports, and repeats the releases that failed, until the lease ends. It continues without locks, because
// a new leader waits for the report of every lease that has used them.
func (t *lockTable) runReports() {
	s := t.session
	for {
		s.mutex.Lock()
		interval, hasEnded := t.reportInterval, t.lease.hasEnded
		s.mutex.Unlock()
		if hasEnded || sched.Sleep(s.ctx, s.options.Scheduler, interval) != nil {
			return
		}
		err := t.sendReport(s.ctx)
		if err == nil {
			err = t.resendFiles(s.ctx)
		}
		if err != nil && s.ctx.Err() == nil {
			s.options.Logger.Warn("locks were not reported", "lease", t.lease.id, "error", err)
		}
	}
}

func (t *lockTable) resendFiles(ctx context.Context) error {
	t.session.mutex.Lock()
	files := slices.DeleteFunc(t.listFiles(), func(file *lockedFile) bool { return !file.isDirty })
	t.session.mutex.Unlock()
	for _, file := range files {
		if _, err := file.sendRanges(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// sendReport returns nil once the catalog has the lease's shared locks in its current view.
func (t *lockTable) sendReport(ctx context.Context) error {
	for {
		request := t.composeReport()
		response, err := catalogclient.Call(ctx, t.session.options.Catalog, protocol.ReportLocks, request)
		if err != nil {
			return t.observeError(err)
		}
		if t.acknowledgeReport(request, response) {
			return nil
		}
	}
}

func (t *lockTable) composeReport() *protocol.ReportLocksRequest {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	request := &protocol.ReportLocksRequest{Lease: uint64(t.lease.id), View: t.view, OldestSequence: t.lastID + 1}
	for _, file := range t.listFiles() {
		if file.pendingSequence != 0 {
			request.OldestSequence = min(request.OldestSequence, file.pendingSequence)
		}
		if !t.isReported && len(file.ranges) > 0 {
			request.Sets = append(request.Sets, file.encodeSet(file.ranges))
		}
	}
	return request
}

// acknowledgeReport reports whether the catalog applied the report.
func (t *lockTable) acknowledgeReport(
	request *protocol.ReportLocksRequest, response *protocol.ReportLocksResponse,
) bool {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	if request.View != t.view {
		// A concurrent report has changed the view, so this response may be outdated.
		return false
	}
	t.reportInterval, t.isReported = time.Duration(response.Interval), proto.Equal(t.view, response.View)
	haveAllLapsed := t.view != nil && t.view.Registration != response.View.GetRegistration() && !response.ListsAllLapses
	if haveAllLapsed || len(response.LapsedOwners) > 0 {
		slices.Sort(response.LapsedOwners)
		for _, file := range t.listFiles() {
			file.dropSharedRanges(func(owner uint64) bool {
				_, isListed := slices.BinarySearch(response.LapsedOwners, owner)
				return haveAllLapsed || isListed
			})
		}
	}
	if !t.isReported {
		t.view = response.View
	}
	return t.isReported
}

// dropSharedRanges removes the shared ranges of the owners that satisfy hasLapsed. Their exclusive ranges last until
// they are released. The caller holds the mutex.
func (f *lockedFile) dropSharedRanges(hasLapsed func(owner uint64) bool) {
	// The catalog may have applied a downgrade in flight, and then dropped its range.
	if pending := f.pendingRange; pending != nil && !pending.IsExclusive && hasLapsed(pending.Owner) {
		f.ranges = lockrange.Downgrade(f.ranges, pending)
	}
	f.ranges = lockrange.Filter(f.ranges, func(r *lockrange.Range) bool {
		if r.IsExclusive || !hasLapsed(r.Owner) {
			return true
		}
		if owner := f.owners[r.Owner]; !owner.hasLapsed {
			owner.hasLapsed = true
			f.table.session.options.Logger.Warn("a shared lock has lapsed", "lease", f.table.lease.id, "inode", f.inode)
		}
		f.isDirty = true
		return false
	})
}

// observeError returns err as the caller should see it, and drops the lease if err says that it has ended.
func (t *lockTable) observeError(err error) error {
	if errors.Is(err, errcode.LeaseExpired) {
		t.session.dropLease(t.lease)
		t.session.renewEarly.Notify()
	}
	return err
}
