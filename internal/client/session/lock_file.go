package session

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// lockedFile holds one lease's locks on one file. Each request carries all of them, so the next request repairs one
// whose outcome is unknown. Session.mutex guards it.
type lockedFile struct {
	table           *lockTable
	identity, inode uint64
	// sending serializes the requests.
	sending *sched.Semaphore
	owners  map[uint64]*LockOwner
	// ranges gains a lock after the catalog has granted it, and loses one before the catalog is told.
	ranges []*lockrange.Range
	// isDirty means that the catalog may have more than ranges.
	isDirty bool
	// pendingSequence is that of the request in flight, or 0. pendingRange is the range that it adds, or nil.
	pendingSequence uint64
	pendingRange    *lockrange.Range
}

func (f *lockedFile) encodeSet(ranges []*lockrange.Range) *protocol.LockSet {
	return &protocol.LockSet{Lease: uint64(f.table.lease.id), Identity: f.identity, Inode: f.inode, Ranges: ranges}
}

// sendRanges sends the file's ranges together with added, which may be nil, until the catalog applies or blocks them.
func (f *lockedFile) sendRanges(ctx context.Context, added *lockrange.Range) (*protocol.SetLocksResponse, error) {
	s := f.table.session
	if err := f.acquireSending(ctx); err != nil {
		return nil, err
	}
	defer f.sending.Release()
	for {
		request, err := f.composeRequest(added)
		if request == nil {
			return &protocol.SetLocksResponse{}, err
		}
		response, err := catalogclient.Call(ctx, s.options.Catalog, protocol.SetLocks, request.SetLocksRequest)
		if f.recordResponse(request, response) || err != nil {
			return response, f.table.observeError(err)
		}
		if err := f.table.sendReport(ctx); err != nil {
			return nil, err
		}
	}
}

// acquireSending waits for the file's request in flight for as long as a request with ctx would wait for the catalog.
func (f *lockedFile) acquireSending(ctx context.Context) error {
	options := f.table.session.options
	for start := options.Scheduler.Now(); ; {
		waitContext, cancel := options.Scheduler.WithTimeout(ctx, options.Timeout)
		err := f.sending.Acquire(waitContext)
		if cancel(); err == nil {
			return nil
		}
		err = errcode.NoQuorum.Errorf("the catalog answered no lock request within timeout=%s", options.Timeout)
		if !outage.FromContext(ctx).WaitForRetry(ctx, start, err) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

type lockRequest struct {
	*protocol.SetLocksRequest
	added    *lockrange.Range
	wasDirty bool
}

// composeRequest returns nil if there is nothing to send.
func (f *lockedFile) composeRequest(added *lockrange.Range) (*lockRequest, error) {
	t := f.table
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	ranges := f.ranges
	if added != nil {
		// The request of an owner that has lost its ranges fails, so it must not add one.
		if err := f.owners[added.Owner].checkHeld(); err != nil {
			return nil, err
		}
		ranges = lockrange.Add(ranges, added)
		if err := f.checkLimits(ranges); err != nil {
			return nil, err
		}
	} else if !f.isDirty {
		return nil, nil
	}
	t.lastID++
	request := &lockRequest{
		&protocol.SetLocksRequest{View: t.view, Sequence: t.lastID, Set: f.encodeSet(ranges)}, added, f.isDirty,
	}
	f.pendingSequence, f.pendingRange, f.isDirty = t.lastID, added, false
	return request, nil
}

// checkLimits fails if the catalog would refuse the lease's reports once the file has ranges. It requires the mutex.
func (f *lockedFile) checkLimits(ranges []*lockrange.Range) error {
	if f.pendingRange != nil {
		ranges = lockrange.Add(ranges, f.pendingRange)
	}
	// The catalog checks a file's first range, which cannot result from a split.
	if len(ranges) <= len(f.ranges) || len(f.ranges) == 0 {
		return nil
	}
	totalCount := len(ranges) - len(f.ranges)
	for _, file := range f.table.files {
		if totalCount += len(file.ranges); file != f && file.pendingRange != nil {
			totalCount += 2 // The new range may split another one.
		}
	}
	return limits.CheckLockCounts(len(ranges), totalCount)
}

// recordResponse reports whether response, which is nil after an error, decides the request.
func (f *lockedFile) recordResponse(request *lockRequest, response *protocol.SetLocksResponse) bool {
	f.table.session.mutex.Lock()
	defer f.table.session.mutex.Unlock()
	defer f.removeIfUnused()
	f.pendingSequence, f.pendingRange = 0, nil
	added := request.added
	switch {
	case response == nil || response.Status == protocol.SetLocksResponse_STALE || request.View != f.table.view:
		f.isDirty = true
		if added != nil && !added.IsExclusive {
			// A duplicate of the request may have been applied.
			f.ranges = lockrange.Downgrade(f.ranges, added)
		}
		return false
	case response.Status == protocol.SetLocksResponse_BLOCKED:
		f.isDirty = f.isDirty || request.wasDirty
	case added != nil:
		f.ranges = lockrange.Add(f.ranges, added)
	}
	return true
}

// removeIfUnused requires the mutex.
func (f *lockedFile) removeIfUnused() {
	if len(f.owners) == 0 && !f.isDirty && f.pendingSequence == 0 {
		delete(f.table.files, f.identity)
	}
}
