package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// The kernel sends RELEASE, which ends a handle's locks, after close(2) has returned. So that a program which has seen
// that close gets the lock, a non-blocking request is repeated for closeTimeouts, and for up to maxCloseTimeout while
// this mount is releasing a lock. That of LockKindPOSIX is short, because only its open file description locks need it.
var (
	closeTimeouts = map[cowstore.LockKind]time.Duration{
		cowstore.LockKindFlock: 250 * time.Millisecond, cowstore.LockKindName: 250 * time.Millisecond,
		cowstore.LockKindPOSIX: 25 * time.Millisecond,
	}
	closeBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Limit: 64 * time.Millisecond}
)

const maxCloseTimeout = time.Second

// The identities of locked objects that the catalog does not number. Each kind has a range of identityRangeSize.
const (
	identityRangeSize   = 1 << 61
	versionIdentityBase = cowstore.MinPrivateIdentity
	localIdentityBase   = versionIdentityBase + identityRangeSize
)

// lockingState records the lock requests through an inode, whose mutex guards it.
type lockingState struct {
	// usesLocks means that there has been one, and usesPOSIXLocks that one was not by flock.
	usesLocks, usesPOSIXLocks bool
	// isRemoved means that one has found the file removed or replaced.
	isRemoved bool
}

// lockHandler serves flock, POSIX and open file description locks.
type lockHandler struct {
	*volume
	publisher *publisher
}

// GetLk implements fuse.RawFileSystem. It ignores INTERRUPT: the kernel would not repeat the call after a harmless
// signal, and programs expect no EINTR from it.
func (h *lockHandler) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return h.serveRequest(nil, in, func(ctx context.Context, holder *lockHolder) error {
		conflict, isFound, err := holder.FindConflict(ctx, decodeLockMode(in.Lk), decodeLockRange(in.Lk))
		if out.Lk.Typ = syscall.F_UNLCK; isFound {
			out.Lk = h.encodeLock(conflict, holder.handle.inode)
		}
		return convertInterruption(ctx, err)
	})
}

// SetLk implements fuse.RawFileSystem.
func (h *lockHandler) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return h.setLock(cancel, in, false)
}

// SetLkw implements fuse.RawFileSystem.
func (h *lockHandler) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return h.setLock(cancel, in, true)
}

func (h *lockHandler) setLock(cancel <-chan struct{}, in *fuse.LkIn, waits bool) fuse.Status {
	return h.serveRequest(cancel, in, func(ctx context.Context, holder *lockHolder) error {
		holder.orderMutex.Lock()
		unlock := sync.OnceFunc(holder.orderMutex.Unlock)
		defer unlock()
		if in.Lk.Typ == syscall.F_UNLCK {
			return h.unlockRange(holder, decodeLockRange(in.Lk), int(in.Pid))
		}
		if waits {
			unlock()
		}
		return h.lockRange(ctx, holder, in, waits)
	})
}

// lockRange leaves holder with its previous ranges, unless the process is told that it has got the requested one.
func (h *lockHandler) lockRange(ctx context.Context, holder *lockHolder, in *fuse.LkIn, waits bool) error {
	handle, mode, bytes := h.files.getHandle(in.Fh), decodeLockMode(in.Lk), decodeLockRange(in.Lk)
	if handle == nil {
		// The watchdog has answered, and the process has closed the file.
		return save.ErrAbandoned
	}
	handle.RecordLockRequest()
	if bytes == (cowstore.Range{}) {
		h.prepareWholeLock(ctx, handle.inode)
	}
	if err := h.prepareConversion(holder, mode, bytes); err != nil {
		return err
	}
	previous, _ := holder.ListRanges()
	newest, err := h.acquireRange(ctx, holder, in, waits)
	if err != nil {
		return convertInterruption(ctx, err)
	}
	if err = h.refreshHandles(holder, handle, int(in.Lk.Pid), newest); err == nil {
		if h.watchdog.reserveReply(in.Unique) {
			return nil
		}
		err = save.ErrAbandoned
	}
	return cmp.Or(err, h.restoreRanges(holder, previous, mode, bytes))
}

// convertInterruption returns EINTR for the error of a wait whose ctx has ended. The kernel then repeats the request,
// so err must not be that of a commit.
func convertInterruption(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return syscall.EINTR
	}
	return err
}

// acquireRange counts a downgrade as a release, because a concurrent commit may require the exclusive range.
func (h *lockHandler) acquireRange(
	ctx context.Context, holder *lockHolder, in *fuse.LkIn, waits bool,
) (cowstore.FileInfo, error) {
	mode, bytes := decodeLockMode(in.Lk), decodeLockRange(in.Lk)
	if mode == cowstore.LockShared && len(holder.listExclusiveRanges()) > 0 {
		defer h.locks.beginRelease()()
	}
	if waits {
		return holder.AcquireWhileHolding(ctx, mode, bytes, h.locks.listBlockedLocks(holder, h.processes, int(in.Pid)))
	}
	return h.tryLock(ctx, holder.Lock, holder.kind, mode, bytes)
}

// prepareConversion precedes a request for mode. A downgrade commits as a release does. As on Linux, a flock is
// released before its upgrade, so that two upgrades do not deadlock.
func (h *lockHandler) prepareConversion(holder *lockHolder, mode cowstore.LockMode, bytes cowstore.Range) error {
	held, err := holder.ListRanges()
	switch isExclusive := len(holder.listExclusiveRanges()) > 0; {
	case err != nil || len(held) == 0:
		return err
	case mode == cowstore.LockShared && isExclusive:
		return h.publishWrites(holder, bytes, true)
	case mode == cowstore.LockExclusive && !isExclusive && holder.kind == cowstore.LockKindFlock:
		return h.releaseRange(holder, cowstore.Range{})
	}
	return nil
}

// refreshHandles brings locked up to newest, and the other handles through which the process can write to the file.
func (h *lockHandler) refreshHandles(
	holder *lockHolder, locked *fileHandle, processID int, newest cowstore.FileInfo,
) error {
	for _, n := range h.inodes.listFileInodes(locked.inode.identity.Load()) {
		if writer := n.findWriter(processID); writer != nil && n != locked.inode {
			// After an error, that handle's writes are a conflict.
			_ = h.publisher.refreshLockedHandle(holder, n, writer, newest)
		}
	}
	return h.publisher.refreshLockedHandle(holder, locked.inode, locked.Handle, newest)
}

// tryLock is Lock.TryAcquire that waits for the locks of closed handles.
func (v *volume) tryLock(
	ctx context.Context, lock *cowstore.Lock, kind cowstore.LockKind, mode cowstore.LockMode, bytes cowstore.Range,
) (newest cowstore.FileInfo, err error) {
	err = v.retryWhileClosing(ctx, kind, func() error {
		newest, err = lock.TryAcquire(ctx, mode, bytes)
		return err
	})
	return newest, err
}

func (v *volume) retryWhileClosing(ctx context.Context, kind cowstore.LockKind, acquire func() error) (err error) {
	start := time.Now()
	closeBackoff.Retry(ctx, sched.System, maxCloseTimeout, func() bool {
		isLast := time.Since(start) > closeTimeouts[kind] && v.locks.closingCount.Load() == 0
		err = acquire()
		return isLast || !errors.Is(err, cowstore.ErrLocked)
	})
	return err
}

// serveRequest calls serve with the request's holder, and a context that ends if the caller is interrupted.
func (h *lockHandler) serveRequest(
	cancel <-chan struct{}, in *fuse.LkIn, serve func(context.Context, *lockHolder) error,
) fuse.Status {
	handle, kind := h.files.getHandle(in.Fh), cowstore.LockKindPOSIX
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		kind = cowstore.LockKindFlock
	}
	file, err := h.prepareHandle(handle, kind)
	if err != nil {
		return h.convertError(err)
	}
	holder := &lockHolder{
		Lock:     h.client.NewLock(file, cowstore.LockOptions{Kind: kind, ProcessID: int(in.Lk.Pid)}),
		identity: file.Identity, owner: in.Owner, kind: kind, handle: handle, createdAt: time.Now(), processID: in.Lk.Pid,
	}
	holder.isOwnedByHandle.Store(kind == cowstore.LockKindFlock)
	holder = h.locks.acquireHolder(holder)
	defer h.locks.releaseHolder(holder)
	holder.SetInode(file.Inode)
	ctx, stop := context.WithCancel(h.client.NewTransferContext(&fuse.Context{Cancel: cancel}))
	defer stop()
	h.watchdog.setAnswerHook(in.Unique, stop)
	switch err = serve(ctx, holder); {
	case errors.Is(err, cowstore.ErrLocked):
		return fuse.EAGAIN
	case !errors.Is(err, cowstore.ErrLimitExceeded):
		return h.convertError(err)
	}
	h.logger.Error("lock refused", "path", h.inodes.getPath(handle.inode), "error", err)
	return fuse.Status(syscall.ENOLCK)
}

// prepareHandle returns the file that handle's locks apply to. It commits a new file, which has no identity until then.
func (h *lockHandler) prepareHandle(handle *fileHandle, kind cowstore.LockKind) (file cowstore.FileInfo, err error) {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.locking.usesLocks = true
	n.locking.usesPOSIXLocks = n.locking.usesPOSIXLocks || kind == cowstore.LockKindPOSIX
	switch {
	case n.identity.Load() != 0:
	case n.kind == kindVersion:
		// A version is immutable, so its locks must not exclude those of the current file.
		n.identity.Store(versionIdentityBase + uint64(n.info.Version))
	case n.save.IsUnlinked():
		n.identity.Store(localIdentityBase + rand.Uint64N(identityRangeSize))
	default:
		err = h.publisher.runEvent(n, n.save.PublishForLock())
	}
	file = cowstore.FileInfo{Inode: n.info.Inode, Identity: n.identity.Load()}
	if diversion := n.save.GetDiversion(); diversion != nil {
		file.Inode = diversion.File.Inode
	}
	if file.Inode == 0 {
		file.Inode = h.inodes.getEntryName(n).directory
	}
	return file, err
}

// closeHandle calls serve, and then releases all locks of the holders of handle's file that match.
func (h *lockHandler) closeHandle(handle *fileHandle, matches func(*lockHolder) bool, serve func()) (err error) {
	holders := slices.DeleteFunc(h.locks.listHolders(handle.inode),
		func(other *lockHolder) bool { return !matches(other) })
	if len(holders) > 0 {
		h.locks.closingCount.Add(1)
		defer h.locks.closingCount.Add(-1)
	}
	for _, holder := range holders {
		holder.orderMutex.Lock()
		defer holder.orderMutex.Unlock()
	}
	serve()
	for _, holder := range holders {
		holder = h.locks.acquireHolder(holder)
		err = cmp.Or(err, h.releaseRange(holder, cowstore.Range{}))
		h.locks.releaseHolder(holder)
	}
	return err
}

// Flush implements fuse.RawFileSystem. Closing any descriptor of a file ends the POSIX locks of the process.
func (fs *fileSystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) (status fuse.Status) {
	matchesCloser := func(holder *lockHolder) bool {
		if holder.isOwnedByHandle.Load() || holder.owner == in.LockOwner {
			return holder.owner == in.LockOwner
		}
		if fs.processes.AreThreadsOfOneProcess(int(holder.processID), int(in.Pid)) {
			holder.isOwnedByHandle.Store(true)
		}
		return false
	}
	err := fs.closeHandle(fs.files.getHandle(in.Fh), matchesCloser, func() { status = fs.fileHandler.Flush(cancel, in) })
	return cmp.Or(status, fs.convertError(err))
}

// Release implements fuse.RawFileSystem.
func (fs *fileSystem) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	handle := fs.files.getHandle(in.Fh)
	err := fs.closeHandle(handle, func(holder *lockHolder) bool { return holder.handle == handle },
		func() { fs.fileHandler.Release(cancel, in) })
	if err != nil {
		fs.logger.Error("unlocking at close failed", "path", fs.inodes.getPath(handle.inode), "error", err)
	}
}

func decodeLockMode(lock fuse.FileLock) cowstore.LockMode {
	if lock.Typ == syscall.F_WRLCK {
		return cowstore.LockExclusive
	}
	return cowstore.LockShared
}

// decodeLockRange converts the kernel's range, whose End is its last byte.
func decodeLockRange(lock fuse.FileLock) cowstore.Range {
	if lock.End >= math.MaxInt64 {
		return cowstore.Range{Offset: int64(lock.Start)}
	}
	return cowstore.Range{Offset: int64(lock.Start), Length: int64(lock.End-lock.Start) + 1}
}

// encodeLock converts a lock on n's file. Another mount's has process ID 0.
func (h *lockHandler) encodeLock(info cowstore.LockInfo, n *kernelInode) fuse.FileLock {
	lock := fuse.FileLock{Start: uint64(info.Offset), End: math.MaxInt64, Typ: syscall.F_RDLCK}
	if info.Length > 0 {
		lock.End = uint64(info.Offset + info.Length - 1)
	}
	if info.Mode == cowstore.LockExclusive {
		lock.Typ = syscall.F_WRLCK
	}
	for _, holder := range h.locks.listHolders(n) {
		if ranges, _ := holder.ListRanges(); len(ranges) > 0 && ranges[0].Lease == info.Lease {
			lock.Pid = uint32(info.ProcessID)
		}
	}
	return lock
}
