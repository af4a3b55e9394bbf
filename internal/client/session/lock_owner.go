package session

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// waitBackoff spaces the requests of a long wait. The catalog holds each of them for a short time, and answers at once
// when the lock is released.
var waitBackoff = sched.Backoff{Initial: time.Millisecond, Limit: 500 * time.Millisecond, Factor: 1.2}

// maxBlockedWaitDelay is short, because the catalog finds a deadlock only while it holds a request of each waiter.
const maxBlockedWaitDelay = 40 * time.Millisecond

// LockOwner holds ranges of one file, which conflict with those of every other owner. It is safe for concurrent use.
type LockOwner struct {
	session  *Session
	identity uint64

	// Session.mutex guards the remaining fields. file is nil while the owner has neither ranges nor calls. The owner gets
	// a new id with each file, so that a commit which required released ranges cannot match later ones.
	file      *lockedFile
	id, inode uint64
	callCount int
	hasLapsed bool
}

// NewLockOwner returns an owner without ranges, for the file that has identity and was last seen at inode.
func (s *Session) NewLockOwner(identity, inode uint64) *LockOwner {
	return &LockOwner{session: s, identity: identity, inode: inode}
}

// SetInode changes the inode at which the owner's later requests look for the file.
func (o *LockOwner) SetInode(inode uint64) {
	o.session.mutex.Lock()
	defer o.session.mutex.Unlock()
	if inode != o.inode && o.file != nil {
		o.file.inode = inode
	}
	o.inode = inode
}

// AcquireRange requests a lock, whose owner field it ignores. Unless waits is set, the response may have a conflict.
// The error is syscall.EDEADLK if the wait depends on a release by one of blocked.
func (o *LockOwner) AcquireRange(
	ctx context.Context, requested *lockrange.Range, waits bool, blocked ...*LockOwner,
) (response *protocol.SetLocksResponse, err error) {
	err = o.useFile(ctx, requested, func(file *lockedFile, added *lockrange.Range) error {
		for {
			if response, err = file.sendRanges(ctx, added); err != nil {
				return err
			}
			if response.Status == protocol.SetLocksResponse_APPLIED {
				return nil
			}
			// The conflict may be with a range that another owner of this lease has released.
			if _, err := file.sendRanges(ctx, nil); err != nil || response.Conflict != nil && !waits {
				return err
			}
			if _, err := file.testRange(ctx, added, waits, blocked...); err != nil {
				return err
			}
		}
	})
	return response, err
}

// FindConflict returns another owner's lock that conflicts with requested, or nil.
func (o *LockOwner) FindConflict(ctx context.Context, requested *lockrange.Range) (*protocol.LockInfo, error) {
	var conflict *protocol.LockInfo
	err := o.useFile(ctx, requested, func(file *lockedFile, tested *lockrange.Range) (err error) {
		conflict, err = file.testRange(ctx, tested, false)
		return err
	})
	return conflict, err
}

// testRange returns a conflict with tested or, if waits is set, waits until there is none.
func (f *lockedFile) testRange(
	ctx context.Context, tested *lockrange.Range, waits bool, blocked ...*LockOwner,
) (*protocol.LockInfo, error) {
	s := f.table.session
	s.mutex.Lock()
	set := f.encodeSet([]*lockrange.Range{tested})
	var blockedIDs []uint64
	for _, owner := range blocked {
		if owner.file != nil && owner.file.table == f.table {
			blockedIDs = append(blockedIDs, owner.id)
		}
	}
	s.mutex.Unlock()
	for retryCount := 0; ; retryCount++ {
		request := &protocol.TestLockRequest{
			Set: set, Waits: waits, BlockedOwners: blockedIDs, RetryCount: uint64(retryCount),
		}
		response, err := catalogclient.Call(ctx, s.options.Catalog, protocol.TestLock, request)
		if response.GetIsDeadlocked() {
			return nil, syscall.EDEADLK
		}
		if err != nil || !response.IsRecovering && (response.Conflict == nil || !waits) {
			return response.GetConflict(), f.table.observeError(err)
		}
		scheduler, backoff := s.options.Scheduler, waitBackoff
		if len(blockedIDs) > 0 {
			backoff.Limit = maxBlockedWaitDelay
		}
		if err := sched.Sleep(ctx, scheduler, backoff.DrawDelay(scheduler, retryCount)); err != nil {
			return nil, err
		}
	}
}

// useFile calls use with the owner's file, and with requested as a range of the owner. If the lease ends while the
// owner has nothing to lose, it calls use again under a new lease.
func (o *LockOwner) useFile(
	ctx context.Context, requested *lockrange.Range, use func(*lockedFile, *lockrange.Range) error,
) error {
	for {
		if _, err := o.GetSet(); err != nil {
			return err
		}
		var file *lockedFile
		owned := proto.CloneOf(requested)
		if err := o.session.useLease(ctx, func(held *lease) { file, owned.Owner = o.beginCall(held) }); err != nil {
			return err
		}
		err := use(file, owned)
		if err := cmp.Or(o.endCall(), err); !errors.Is(err, errcode.LeaseExpired) {
			return err
		}
	}
}

// beginCall requires the mutex.
func (o *LockOwner) beginCall(held *lease) (file *lockedFile, id uint64) {
	if o.file == nil {
		table := o.session.getLockTable(held)
		if table.files[o.identity] == nil {
			table.files[o.identity] = &lockedFile{
				table: table, identity: o.identity, owners: map[uint64]*LockOwner{},
				sending: sched.NewSemaphore(o.session.options.Scheduler, 1),
			}
		}
		table.lastID++
		o.file, o.id = table.files[o.identity], table.lastID
		o.file.owners[o.id], o.file.inode = o, o.inode
	}
	o.callCount++
	return o.file, o.id
}

// endCall returns errcode.LockLost if the owner has lost its ranges.
func (o *LockOwner) endCall() error {
	o.session.mutex.Lock()
	defer o.session.mutex.Unlock()
	o.callCount--
	o.detachIfUnused()
	return o.checkHeld()
}

// ReleaseRange releases the bytes from start up to end. After any error but errcode.LimitExceeded they are released
// too, and the session tells the catalog in the background. A release of all bytes makes an owner that has lost its
// ranges usable again.
func (o *LockOwner) ReleaseRange(ctx context.Context, start, end uint64) error {
	file, err := o.removeRange(start, end)
	if file == nil {
		return err
	}
	if _, err := file.sendRanges(ctx, nil); !errors.Is(err, errcode.LeaseExpired) {
		return err
	}
	return nil
}

// ReleaseAll is ReleaseRange of the whole file. It returns nil once the session is closed, which ends the lease.
func (o *LockOwner) ReleaseAll() error {
	if err := o.ReleaseRange(o.session.ctx, 0, lockrange.MaxEnd); o.session.ctx.Err() == nil {
		return err
	}
	return nil
}

// removeRange returns the file whose ranges must be sent, or nil.
func (o *LockOwner) removeRange(start, end uint64) (*lockedFile, error) {
	o.session.mutex.Lock()
	defer o.session.mutex.Unlock()
	file := o.file
	if file == nil {
		return nil, nil
	}
	remaining := lockrange.Remove(file.ranges, &lockrange.Range{Owner: o.id, Start: start, End: end})
	if len(remaining) > len(file.ranges) {
		if err := file.checkLimits(remaining); err != nil {
			return nil, err
		}
	}
	file.ranges, file.isDirty = remaining, true
	o.hasLapsed = o.hasLapsed && end-start < lockrange.MaxEnd
	o.detachIfUnused()
	if file.table.lease.hasEnded {
		return nil, nil
	}
	return file, nil
}

// GetSet returns the owner's ranges. It returns errcode.LockLost if the session knows that they have lapsed.
func (o *LockOwner) GetSet() (*protocol.LockSet, error) {
	o.session.mutex.Lock()
	defer o.session.mutex.Unlock()
	if o.file == nil {
		return &protocol.LockSet{}, nil
	}
	return o.file.encodeSet(o.listRanges()), o.checkHeld()
}

// The remaining methods require the mutex.

func (o *LockOwner) listRanges() []*lockrange.Range {
	return lockrange.Filter(o.file.ranges, func(r *lockrange.Range) bool { return r.Owner == o.id })
}

func (o *LockOwner) checkHeld() error {
	if o.hasLapsed || o.file != nil && o.file.table.lease.hasEnded && len(o.listRanges()) > 0 {
		return errcode.LockLost.Errorf(
			"the lock on inode %d has lapsed: lease %d was out of contact, has ended or has lost its read grant",
			o.inode, o.file.table.lease.id)
	}
	return nil
}

func (o *LockOwner) detachIfUnused() {
	if o.callCount == 0 && !o.hasLapsed && len(o.listRanges()) == 0 {
		delete(o.file.owners, o.id)
		o.file.removeIfUnused()
		o.file = nil
	}
}
