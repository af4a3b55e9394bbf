package mount

import (
	"cmp"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

// openHandler serves the requests that open files.
type openHandler struct {
	*volume
	publisher *publisher
	resolver  *resolver
	// lastLookups has the node ID that each thread has looked up last, by thread ID modulo its length.
	lastLookups [4096]atomic.Uint64
}

// Open implements fuse.RawFileSystem.
func (h *openHandler) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&syscall.O_TRUNC != 0 {
		h.publisher.divertInterruptedDraft(h.inodes.getInode(in.NodeId))
	}
	checkedInfo := h.inodes.getInode(in.NodeId).getInfo()
	handle, err := h.openInode(&in.InHeader, in.Flags)
	if err != nil {
		return h.convertError(err)
	}
	if err := h.confirmPermissions(&in.InHeader, checkedInfo, handle); err != nil {
		h.publisher.releaseAndLog(handle)
		return h.convertError(err)
	}
	if err := h.checkDatabaseLog(h.inodes.getLocation(handle.inode)); err != nil {
		return h.convertError(errors.Join(err, h.publisher.releaseHandle(handle)))
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		if err := h.publisher.truncateAtOpen(handle, &in.InHeader, in.Flags); err != nil {
			return h.convertError(errors.Join(err, h.publisher.releaseHandle(handle)))
		}
	} else {
		h.invalidateCache(handle.inode)
	}
	if !handle.IsWriter() {
		h.inspectForReading(handle.inode)
	}
	h.fillOpen(handle, out)
	return fuse.OK
}

// Create implements fuse.RawFileSystem. The file exists only on this mount until its first commit.
func (h *openHandler) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	handle, err := h.createFile(in, name)
	if err != nil {
		return h.convertError(err)
	}
	h.fillEntry(handle.inode, &out.EntryOut)
	h.fillOpen(handle, &out.OpenOut)
	return fuse.OK
}

func (h *openHandler) fillOpen(handle *fileHandle, out *fuse.OpenOut) {
	// Kernels with DIRECT_IO_ALLOW_MMAP write back the pages of other handles' mappings before a direct write.
	handle.isDirect = handle.isRedirected || handle.prefersDirectIO() && h.canMapDirectHandles()
	out.Fh, out.OpenFlags = h.files.addHandle(handle), fuse.FOPEN_KEEP_CACHE
	if !handle.inode.cache.isCurrent() {
		out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	}
	if handle.isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
}

// canMapDirectHandles is true from Linux 6.6 on.
func (v *volume) canMapDirectHandles() bool {
	return !v.emulatesOldKernel && v.server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

// prefersDirectIO includes the handles that share uncommitted writes. The page cache would split an append into
// requests that a commit could separate. It also orders no invalidation with the calls in progress: a write can
// continue on a dropped page, and a read can apply a newer size to one.
func (h *fileHandle) prefersDirectIO() bool {
	return h.IsWriter() || h.SharesWrites() || h.isReopened.Load()
}

func (h *openHandler) createFile(in *fuse.CreateIn, name string) (*fileHandle, error) {
	parent := h.inodes.getInode(in.NodeId)
	if getChildKind(parent, name) != kindEntry {
		return nil, syscall.EROFS
	}
	if err := h.checkDatabaseLog(parent, name); err != nil {
		return nil, err
	}
	release, err := h.pins.reservePins(writerPinCount)
	if err != nil {
		return nil, err
	}
	defer release()
	mode, ownership := h.describeNewEntry(&in.InHeader, in.Mode)
	created := h.newInode(kindEntry, cowstore.FileInfo{
		Type: cowstore.TypeFile, Mode: mode, Ownership: ownership, ModifiedTime: time.Now(),
	})
	// The search of /proc overlaps the round trip.
	var claim errgroup.Group
	claim.Go(func() error { return h.claimName(created, parent, name, getNameLockMode(in.Flags&syscall.O_EXCL != 0)) })
	opener, err := h.processes.IdentifyOpener(int(in.Pid), in.Flags)
	if err = cmp.Or(err, claim.Wait()); err == nil {
		err = h.checkGrant(h.inodes.getChildPath(parent, name), &created.info.WriteAccess)
	}
	if err = cmp.Or(err, h.watchdog.checkPending(in.Unique)); err == nil {
		created.draft, err = h.publisher.newDraft(created)
	}
	if err != nil {
		created.releaseName()
		// The lookup has checked the path, so the limit is that on locks or on leases.
		return nil, wrapError(err, cowstore.ErrLimitExceeded, errOpenLimit)
	}
	parent.touchDirectory()
	created.mutex.Lock()
	defer created.mutex.Unlock()
	if !h.inodes.insertChild(parent, name, nil, created) {
		// A concurrent lookup has found another machine's file. The kernel repeats the open.
		created.dropDraft()
		return nil, syscall.ESTALE
	}
	handle := h.attachHandle(created, true)
	handle.SetOpener(opener)
	return handle, h.publisher.runEvent(created, handle.Create())
}

// openInode opens the inode of a request. If the open belongs on another inode, it reserves a handle there and returns
// ESTALE (retry.go).
func (h *openHandler) openInode(header *fuse.InHeader, flags uint32) (*fileHandle, error) {
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == syscall.O_RDONLY {
		if err := h.publisher.publishBeforeSeparateReader(h.inodes.getInode(header.NodeId)); err != nil {
			return nil, err
		}
		isReopened := h.isReopen(header)
		handle, err := h.acquireHandle(header, false)
		if err == nil {
			handle.isReopened.Store(isReopened)
		}
		return handle, err
	}
	if h.inodes.getInode(header.NodeId).kind != kindEntry {
		return nil, syscall.EROFS
	}
	opener, err := h.processes.IdentifyOpener(int(header.Pid), flags)
	if err != nil {
		return nil, err
	}
	handle, err := h.acquireHandle(header, true)
	if err != nil {
		return nil, err
	}
	info := handle.inode.getInfo()
	// No lookup has refreshed the WriteAccess of a file without an entry.
	access := cowstore.WriteAccess{IsDenied: info.WriteAccess.IsDenied || info.Version == 0}
	if err := h.checkGrant(h.inodes.getCatalogPath(handle.inode), &access); err != nil {
		h.publisher.releaseAndLog(handle)
		return nil, err
	}
	handle.inode.mutex.Lock()
	defer handle.inode.mutex.Unlock()
	handle.SetOpener(opener)
	return handle, nil
}

func (h *openHandler) acquireHandle(header *fuse.InHeader, isWriter bool) (*fileHandle, error) {
	release, err := h.pins.reservePins(getPinCount(isWriter))
	if err != nil {
		return nil, err
	}
	defer release()
	requested := h.inodes.getInode(header.NodeId)
	if pending := h.retries.takeRetry(header.Pid, nil); pending != nil && pending.isAbandoned {
		h.cancelRetry(pending)
	} else if pending != nil {
		if handle := pending.handle; handle != nil && handle.inode == requested && handle.IsWriter() == isWriter {
			return handle, nil
		}
		if pending.staleInode == requested {
			return h.reopenInode(pending, isWriter)
		}
		h.cancelRetry(pending)
	}
	handle, err := h.openCurrentInode(requested, isWriter)
	isAbsent := errors.Is(err, os.ErrNotExist) || errors.Is(err, cowstore.ErrIsDirectory) || errors.Is(err, os.ErrInvalid)
	if isAbsent || err == nil && handle.inode != requested {
		h.expectRetry(header, &retry{staleInode: requested, handle: handle})
		return nil, syscall.ESTALE
	}
	return handle, wrapError(err, cowstore.ErrLimitExceeded, errOpenLimit)
}

// openCurrentInode opens the current version of the file that has the name of requested.
func (h *openHandler) openCurrentInode(requested *kernelInode, isWriter bool) (handle *fileHandle, err error) {
	// reader is the latest result of the catalog, until an inode takes it.
	var reader *cowstore.Reader
	closeReader := func() {
		if reader != nil {
			reader.Close()
		}
	}
	defer closeReader()
	for handle == nil {
		parent, name := h.inodes.getLocation(requested)
		current, err := h.resolver.resolveChild(parent, name, func() (info cowstore.FileInfo, err error) {
			closeReader()
			reader, info, err = h.openEntry(parent, name)
			return info, err
		})
		if err != nil {
			return nil, err
		}
		handle = h.joinInode(current, &reader, isWriter)
		h.inodes.releaseInode(current, 1)
	}
	return handle, nil
}

func (h *openHandler) openEntry(parent *kernelInode, name string) (*cowstore.Reader, cowstore.FileInfo, error) {
	if parent.kind == kindHistory {
		return h.resolver.openVersionEntry(parent, name)
	}
	reader, err := h.namespace.openEntry(h.ctx, h.inodes.getChildName(parent, name), 0)
	if err != nil {
		return nil, cowstore.FileInfo{}, err
	}
	return reader, reader.Info(), nil
}

// joinInode adds a handle to n or, for a writer that would disturb n's readers, to a successor. A reader that could
// not use n's page cache gets a detached one. It takes *reader if that inode has no content yet.
// It returns nil if a concurrent change requires another attempt.
func (h *openHandler) joinInode(n *kernelInode, reader **cowstore.Reader, isWriter bool) *fileHandle {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	parent, name := h.inodes.getLocation(n)
	// A database's reader advances its inode with each lock, so a later reader needs its own.
	needsSuccessor := (isWriter || n.locking.usesPOSIXLocks) && n.save.HasOnlyReaders()
	// The name stays with the appenders, whose writes could otherwise change their order.
	isSeparate := !isWriter && n.save.HasOutdatedReader() && (n.draft == nil || n.save.HasOnlyAppends())
	switch {
	case h.inodes.getChild(parent, name) != n:
		return nil
	case !needsSuccessor && !isSeparate && (n.reader != nil || n.draft != nil):
		return h.attachHandle(n, isWriter)
	case *reader == nil || (*reader).Info().Version != n.info.Version:
		return nil
	case needsSuccessor || isSeparate:
		successor := h.newInode(kindEntry, n.info)
		if isSeparate {
			successor.info = (*reader).Info()
		}
		successor.inodeNumber, successor.provenance = n.inodeNumber, n.provenance
		successor.mutex.Lock()
		defer successor.mutex.Unlock()
		if isSeparate {
			h.inodes.insertDetachedChild(parent, name, successor)
		} else if !h.inodes.insertChild(parent, name, n, successor) {
			return nil
		}
		defer h.inodes.releaseInode(successor, 1)
		n = successor
	}
	n.setReader(*reader)
	*reader = nil
	return h.attachHandle(n, isWriter)
}
