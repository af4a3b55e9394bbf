package cowstore

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Classes of lock errors, for errors.Is.
var (
	// ErrLocked means that another holder has a conflicting lock.
	ErrLocked error = errcode.Locked
	// ErrLockLost means that a lock has lapsed, because the client was out of contact or its lease was ended.
	ErrLockLost error = errcode.LockLost
)

// Lock is one holder of advisory locks on byte ranges of a file. It excludes every other Lock, on any client or mount,
// and no read or commit. It follows its file through renames, survives a change of the catalog's leader, and ends with
// the client's lease. It is safe for concurrent use.
//
// In its methods, a Range of length 0 extends past the end of the file, so the zero Range is the whole file.
type Lock struct {
	owner   *session.LockOwner
	options LockOptions
}

// LockOptions describe a holder. A mount sets them, and other programs use the zero value.
type LockOptions struct {
	Kind LockKind
	// ProcessID appears in LockInfo.
	ProcessID int
	name      string
}

// MinPrivateIdentity is above every Identity of the catalog. A FileInfo with such an Identity and the Inode of a
// readable directory lets a mount lock something that has no entry.
const MinPrivateIdentity = lockrange.MinPrivateIdentity

// NewLock returns a Lock on file that holds no range yet. It makes no round trip.
func (c *Client) NewLock(file FileInfo, options LockOptions) *Lock {
	return &Lock{owner: c.session.NewLockOwner(file.Identity, file.Inode), options: options}
}

// Lock locks the whole file at path, and waits for other holders until ctx ends. The caller closes the Lock.
func (c *Client) Lock(ctx context.Context, path string, mode LockMode) (*Lock, error) {
	return c.lockPath(ctx, path, mode, true)
}

// TryLock is Lock, but returns ErrLocked instead of waiting for another holder.
func (c *Client) TryLock(ctx context.Context, path string, mode LockMode) (*Lock, error) {
	return c.lockPath(ctx, path, mode, false)
}

// lockPath starts again if the previous holder has renamed, removed or replaced the file.
func (c *Client) lockPath(ctx context.Context, path string, mode LockMode, waits bool) (*Lock, error) {
	file, err := c.Stat(ctx, path)
	for err == nil {
		lock, locked := c.NewLock(file, LockOptions{}), file
		if file, err = lock.acquireRange(ctx, mode, Range{}, waits); err == nil && file.Path != locked.Path {
			file, err = c.Stat(ctx, path)
		}
		if err == nil && file.Identity == locked.Identity {
			return lock, nil
		}
		err = cmp.Or(err, lock.Release(ctx, Range{}))
	}
	return nil, err
}

// Acquire locks a range, or changes the mode of the bytes that l holds in it. It waits for other holders until ctx
// ends, and detects no deadlock. It returns the file's current version, or zero if the file was removed or replaced.
func (l *Lock) Acquire(ctx context.Context, mode LockMode, bytes Range) (FileInfo, error) {
	return l.acquireRange(ctx, mode, bytes, true)
}

// AcquireWhileHolding is Acquire for a caller that releases none of held, which are Locks of the same Client, while it
// waits. Of such callers that wait for each other, one gets syscall.EDEADLK.
func (l *Lock) AcquireWhileHolding(ctx context.Context, mode LockMode, bytes Range, held []*Lock) (FileInfo, error) {
	return l.acquireRange(ctx, mode, bytes, true, held...)
}

// TryAcquire is Acquire, but returns ErrLocked instead of waiting for another holder.
func (l *Lock) TryAcquire(ctx context.Context, mode LockMode, bytes Range) (FileInfo, error) {
	return l.acquireRange(ctx, mode, bytes, false)
}

func (l *Lock) acquireRange(
	ctx context.Context, mode LockMode, bytes Range, waits bool, held ...*Lock,
) (FileInfo, error) {
	response, err := l.requestRange(ctx, mode, bytes, waits, held...)
	if err != nil || response.File == nil {
		return FileInfo{}, err
	}
	return decodeFileInfo(response.File), nil
}

func (l *Lock) requestRange(
	ctx context.Context, mode LockMode, bytes Range, waits bool, held ...*Lock,
) (*protocol.SetLocksResponse, error) {
	requested, err := encodeLockRange(mode, bytes, l.options)
	if err != nil {
		return nil, err
	}
	var blocked []*session.LockOwner
	for _, lock := range held {
		blocked = append(blocked, lock.owner)
	}
	response, err := l.owner.AcquireRange(ctx, requested, waits, blocked...)
	if err == nil && response.Conflict != nil {
		err = errcode.Locked.Errorf("%q is locked by user %q on host %q, with lease %d",
			response.Conflict.Path, response.Conflict.User, response.Conflict.Host, response.Conflict.Lease)
	}
	return response, err
}

// FindConflict returns a lock that would make TryAcquire fail, if there is one.
func (l *Lock) FindConflict(ctx context.Context, mode LockMode, bytes Range) (_ LockInfo, isFound bool, _ error) {
	requested, err := encodeLockRange(mode, bytes, l.options)
	if err != nil {
		return LockInfo{}, false, err
	}
	conflict, err := l.owner.FindConflict(ctx, requested)
	if err != nil || conflict == nil {
		return LockInfo{}, false, err
	}
	return decodeLockInfo(conflict), true, nil
}

// CheckHeld returns ErrLockLost if the lock on the name has ended with its lease. It makes a round trip.
func (l *NameLock) CheckHeld(ctx context.Context) error {
	_, _, err := l.lock.FindConflict(ctx, l.Mode, Range{})
	return err
}

// SetInode tells l the file's Inode after a rename over another file. The catalog finds the file by an earlier one only
// until the retention ends.
func (l *Lock) SetInode(inode uint64) { l.owner.SetInode(inode) }

// ListRanges returns what l holds, without a round trip. It returns ErrLockLost if the client knows of a lapse.
func (l *Lock) ListRanges() (ranges []LockInfo, err error) {
	set, err := l.owner.GetSet()
	for _, held := range set.Ranges {
		ranges = append(ranges, decodeLockInfo(&protocol.LockInfo{Lease: set.Lease, Range: held}))
	}
	return ranges, err
}

// Release unlocks a range. If the catalog does not answer, Release returns an error and the client completes the
// release in the background.
func (l *Lock) Release(ctx context.Context, bytes Range) error {
	released, err := encodeLockRange(LockShared, bytes, l.options)
	if err != nil {
		return err
	}
	return l.owner.ReleaseRange(ctx, released.Start, released.End)
}

// Close releases the whole file. It is idempotent.
func (l *Lock) Close() error { return l.owner.ReleaseAll() }

// RequireLocks makes Commit fail with ErrLockLost unless the exclusive ranges that locks hold now are still held when
// the catalog applies the commit. Each of locks must hold a range. A call replaces the previous one. After
// ErrLockLost the transaction stays open, as after a conflict.
func (t *Transaction) RequireLocks(locks ...*Lock) error {
	var sets []*protocol.LockSet
	for _, lock := range locks {
		set, err := lock.owner.GetSet()
		if err != nil {
			return err
		}
		if len(set.Ranges) == 0 {
			return errcode.LockLost.Errorf("a required lock holds no range")
		}
		set.Ranges = lockrange.FilterExclusive(set.Ranges)
		sets = append(sets, set)
	}
	return t.modify(func() error {
		t.lease.RequiredLocks = sets
		return nil
	})
}
