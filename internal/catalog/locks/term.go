package locks

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/locks/lockspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// term is one leader's memory of all locks. It starts from the rows, and no other term can change them until it ends.
type term struct {
	// ctx ends with the term.
	ctx       context.Context
	cancel    context.CancelFunc
	scheduler sched.Scheduler
	database  *state.Database
	id        uint64
	// clockOrigin is the wall time at which the scheduler's monotonic clock was 0.
	clockOrigin time.Time
	// Files with an identity above lastOldIdentity were created in this term, so they have no unreported locks.
	lastOldIdentity uint64
	// evicting serializes the evictions.
	evicting *sched.Semaphore

	mutex sync.Mutex
	files lockTable
	// directories is indexed by inode.
	directories map[uint64]lockedDirectory
	// holders is indexed by lease. unreported has the registered holders whose shared locks are not known yet.
	holders, unreported map[uint64]*holder
	// waiters has, by lease, the requests in progress that have blocked owners.
	waiters map[uint64][]*protocol.TestLockRequest
}

// holder is a lease that uses locks.
type holder struct {
	// registration is 0 if the lease must register before it changes a lock.
	registration  uint64
	isRegistering bool
	hasReported   bool
	// wasRestored means that this term has applied a report, so that lapsedOwners has every later lapse.
	wasRestored bool
	// lapsedOwners have lost a shared range, which the client may not know yet.
	lapsedOwners []uint64
	contactEpoch uint64
	// responsiveUntil is when the shared name locks stop counting, unless the holder reports.
	responsiveUntil time.Duration
	rangeCount      int
	// Requests below oldestSequence are delayed duplicates.
	oldestSequence uint64
	// entries is indexed by the file's identity. An entry without ranges stays until oldestSequence passes it.
	entries map[uint64]*entry
}

// entry is the state of one lease on one file.
type entry struct {
	// While isProposing, set has both the old and the new ranges.
	set         *protocol.LockSet
	sequence    uint64
	isProposing bool
}

// beginTerm invalidates the proposals of earlier terms, and loads the rows.
func beginTerm(ctx context.Context, scheduler sched.Scheduler, database *state.Database) (*term, error) {
	id, err := beginTermCommand.Propose(ctx, database, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	t := &term{
		scheduler: scheduler, database: database, id: *id, evicting: sched.NewSemaphore(scheduler, 1),
		files: lockTable{}, holders: map[uint64]*holder{}, unreported: map[uint64]*holder{},
		directories: map[uint64]lockedDirectory{}, clockOrigin: scheduler.WallTime().Add(-scheduler.Now()),
		waiters: map[uint64][]*protocol.TestLockRequest{},
	}
	t.ctx, t.cancel = context.WithCancel(ctx)
	return t, database.ReadLocal(func(reader state.Reader) error {
		t.lastOldIdentity = namespace.GetLastID(reader)
		epoch := namespace.GetEpoch(reader)
		for key, row := range holderRows.Scan(reader, nil, nil) {
			loaded := t.ensureHolder(key.Uint64(0))
			loaded.registration, loaded.contactEpoch = row.Registration, epoch
			if row.Registration != 0 {
				t.unreported[key.Uint64(0)] = loaded
			}
		}
		interval := t.getReportInterval(namespace.GetSettings(reader).EpochInterval)
		for _, loaded := range t.holders {
			t.markResponsive(loaded, interval)
		}
		for _, set := range namespace.ExclusiveLocks.Scan(reader, nil, nil) {
			t.storeSet(set)
		}
		return nil
	})
}

// isActive accepts a nil term.
func (t *term) isActive() bool { return t != nil && t.ctx.Err() == nil }

// proposeChange returns the command's revision. It ends the term if the rows may now differ from the memory.
func (t *term) proposeChange(command *lockspb.ChangeLocks) (uint64, error) {
	command.Term = t.id
	revision, err := changeCommand.Propose(t.ctx, t.database, command)
	if err == nil {
		return *revision, nil
	}
	if !errors.Is(err, errcode.LeaseExpired) && !errors.Is(err, errcode.Overloaded) {
		t.cancel()
	}
	return 0, err
}

// The remaining methods require the mutex.

// proposeWithoutMutex releases the mutex during proposeChange.
func (t *term) proposeWithoutMutex(command *lockspb.ChangeLocks) (uint64, error) {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	return t.proposeChange(command)
}

func (t *term) ensureHolder(lease uint64) *holder {
	if t.holders[lease] == nil {
		t.holders[lease] = &holder{entries: map[uint64]*entry{}}
	}
	return t.holders[lease]
}

func (t *term) ensureEntry(set *protocol.LockSet) *entry {
	entries := t.ensureHolder(set.Lease).entries
	if entries[set.Identity] == nil {
		entries[set.Identity] = &entry{set: replaceRanges(set, nil)}
	}
	return entries[set.Identity]
}

func (t *term) storeSet(set *protocol.LockSet) {
	stored := t.ensureEntry(set)
	t.holders[set.Lease].rangeCount += len(set.Ranges) - len(stored.set.Ranges)
	previous := stored.set
	stored.set = set
	t.files.storeSet(set)
	t.indexName(previous)
	t.indexName(set)
}

// awaitsReports reports whether an unreported shared lock may conflict with requested.
func (t *term) awaitsReports(requested *protocol.LockSet) bool {
	isNew := requested.Identity > t.lastOldIdentity && requested.Identity < lockrange.MinPrivateIdentity
	return !isNew && hasExclusiveRange(requested.Ranges)
}
