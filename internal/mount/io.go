package mount

import (
	"context"
	"errors"
	"io"
	"slices"
	"sort"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// maxCopyLength fits the 32-bit count in the reply to COPY_FILE_RANGE.
const maxCopyLength = 1 << 31

// fileHandler serves the requests on open files.
type fileHandler struct {
	*volume
	publisher *publisher
}

// Read implements fuse.RawFileSystem.
func (h *fileHandler) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	handle := h.files.getHandle(in.Fh)
	n := handle.inode
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	// Any other request fills the page cache, which all handles share.
	fillsCache := in.ReadFlags&fuse.READ_LOCKOWNER == 0
	if memory := n.getFailedSharedMemory(int64(in.Offset)); memory != nil && fillsCache {
		return fuse.ReadResultData(buffer[:copy(buffer[:in.Size], memory)]), fuse.OK
	}
	if err := handle.CheckRead(fillsCache); err != nil {
		return nil, h.convertError(err)
	}
	if !h.canMapDirectHandles() && n.save.HasWriters() {
		n.cache.reads.addRead(cowstore.Range{Offset: int64(in.Offset), Length: int64(in.Size)})
	}
	readAt := n.getContent().ReadAt
	if n.canReadAhead() && in.Flags&syscall.O_DIRECT == 0 {
		readAt = func(p []byte, offset int64) (int, error) { return h.readSequentially(handle, p, offset) }
	}
	// The kernel takes a short read for the end of the file, so an error discards the bytes before it.
	count, err := readAt(buffer[:in.Size], int64(in.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, h.convertError(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

// Write implements fuse.RawFileSystem.
func (h *fileHandler) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	handle := h.files.getHandle(in.Fh)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		// An invalidation would wait for the end of this writeback.
		return in.Size, h.convertError(h.writeBack(handle, data, int64(in.Offset)))
	}
	update, err := h.writeData(handle, in, data)
	switch {
	case update == nil:
	case handle.isDirect:
		h.invalidateWrite(handle, in.NodeId, update)
	case update.mayBeOvertaken:
		h.invalidateCachedWrite(handle, update)
	case update.written.Offset != int64(in.Offset):
		// The kernel has cached data at the wrong offset, and keeps that page locked until the reply.
		go h.server.InodeNotify(in.NodeId, 0, 0)
	}
	// O_SYNC includes O_DSYNC. The kernel sends an FSYNC only after a write through the page cache.
	if err == nil && handle.isDirect && in.Flags&syscall.O_DSYNC != 0 {
		err = h.publisher.syncFile(handle, in.Unique, int(in.Pid))
	}
	if err == nil && isJournalInvalidation(data, in.Offset) {
		err = h.publisher.publishTransaction(handle)
	}
	return in.Size, h.convertError(err)
}

// invalidateWrite drops the pages of the kernel's inode nodeID that a direct write has outdated.
func (h *fileHandler) invalidateWrite(handle *fileHandle, nodeID uint64, update *cacheUpdate) {
	defer handle.inode.removeCacheUpdates(func(other *cacheUpdate) bool { return other == update })
	if handle.isRedirected {
		// With a larger size, the kernel would extend the readers' last page with zeros.
		h.server.InodeNotify(nodeID, h.inodes.getInode(nodeID).getInfo().Size, 0)
	}
	// The reply extends the cached size, which an earlier rebase may not have reached yet.
	h.invalidateCache(handle.inode)
	// The kernel drops the range's pages before the write, but a concurrent read may have cached them again.
	h.server.InodeNotify(handle.inode.id, update.written.Offset, update.written.Length)
}

func (h *fileHandler) writeBack(handle *fileHandle, pages []byte, offset int64) error {
	n := handle.inode
	h.followMappers(n)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if memory := n.getFailedSharedMemory(offset); memory != nil {
		copy(memory, pages)
		return nil
	}
	var writers []*lockHolder
	listWriters := func() []save.LockHolder {
		isShared := func(holder *lockHolder) bool { return len(holder.listExclusiveRanges()) == 0 }
		return describeHolders(slices.DeleteFunc(writers, isShared))
	}
	return h.publisher.runChange(n, handle.WriteBack(listWriters), func(d *draft) (err error) {
		writers, err = d.writePages(pages, offset)
		return err
	})
}

// writeData returns nil if the write has not reached the draft. It adds an update that needs an invalidation.
func (h *fileHandler) writeData(handle *fileHandle, in *fuse.WriteIn, data []byte) (update *cacheUpdate, err error) {
	write := func(d *draft, offset int64) error {
		update = &cacheUpdate{oldSize: d.size, written: cowstore.Range{Offset: offset, Length: int64(len(data))}}
		update.mayBeOvertaken = d.inode.cache.reads.takeOverlap(update.written) && offset == int64(in.Offset)
		if handle.isDirect || update.mayBeOvertaken {
			d.inode.cache.updates = append(d.inode.cache.updates, update)
		}
		return d.writeAt(data, offset)
	}
	if in.Flags&syscall.O_APPEND != 0 &&
		(int64(in.Offset) == handle.inode.getInfo().Size || !h.processes.HasNoAppendFlag(int(in.Pid))) {
		if err := h.prepareAppend(handle.inode, int(in.Pid), len(data)); err != nil {
			return nil, err
		}
		err = h.publisher.appendData(handle, &in.InHeader, int64(len(data)), write)
	} else {
		event := func() save.Action { return handle.Write(int(in.Pid)) }
		err = h.publisher.modifyFile(handle, in.Unique, int64(in.Offset)+int64(len(data)), event,
			func(d *draft) error { return write(d, int64(in.Offset)) })
	}
	return update, err
}

// Fallocate implements fuse.RawFileSystem. It reserves no space, because every write goes to new blocks.
func (h *fileHandler) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	start, end := int64(in.Offset), int64(in.Offset+in.Length)
	handle := h.files.getHandle(in.Fh)
	if in.Mode == unix.FALLOC_FL_KEEP_SIZE || in.Mode == 0 && end <= handle.inode.getInfo().Size {
		return fuse.OK
	}
	newSize := end
	if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
		newSize = 0
	}
	return h.convertError(h.publisher.editFile(handle, &in.InHeader, newSize, func(d *draft) (err error) {
		oldSize := d.size
		if newSize > oldSize {
			err = d.truncate(end)
		}
		if err == nil && in.Mode&zeroingModes != 0 {
			err = d.zeroRange(start, min(end, oldSize))
		}
		return err
	}))
}

// CopyFileRange implements fuse.RawFileSystem. A copy from the start of a committed version over all of a file is a
// clone. For any other, and with O_SYNC or O_DSYNC, EOPNOTSUPP makes the kernel copy the bytes.
func (h *fileHandler) CopyFileRange(_ <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	handle := h.files.getHandle(in.FhOut)
	if in.NodeId > snapshotNodeBase {
		source := h.snapshotReaders.acquireReader(in.NodeId, nil)
		if source == nil {
			// The watchdog has answered, and the process has closed the file.
			return 0, fuse.EBADF
		}
		defer h.snapshotReaders.releaseReader(in.NodeId, false)
		defer lockInodes(handle.inode, nil)()
		return h.cloneRange(in, handle, source.Reader, func() bool { return true })
	}
	source := h.files.getHandle(in.FhIn).inode
	defer lockInodes(source, handle.inode)()
	if source.draft != nil || source.save.GetFailure() != nil || source.reader == nil {
		return 0, fuse.ENOTSUP
	}
	return h.cloneRange(in, handle, source.reader, func() bool { return h.isRetained(source) })
}

// cloneRange serves COPY_FILE_RANGE from source. It requires the mutex of handle's inode.
func (h *fileHandler) cloneRange(
	in *fuse.CopyFileRangeIn, handle *fileHandle, source *cowstore.Reader, isRetained func() bool,
) (uint32, fuse.Status) {
	if err := h.watchdog.checkPending(in.Unique); err != nil {
		return 0, h.convertError(err)
	}
	target, offset := handle.inode, int64(in.OffIn)
	length := min(in.Len, uint64(source.Size()-offset), maxCopyLength)
	isPrefix := in.OffOut == in.OffIn && (offset == target.info.Size || offset == 0 && int64(length) >= target.info.Size)
	if !isPrefix || handle.GetOpener().IsSynchronous ||
		offset > 0 && (target.draft == nil || target.draft.clonedVersion != source.Info().Version) {
		return 0, fuse.ENOTSUP
	}
	if offset == 0 {
		// A clone would hide a lost block. The kernel's reads report it, and any error of this check that persists.
		if isAvailable, _ := source.IsAvailable(); !isAvailable || !isRetained() {
			return 0, fuse.ENOTSUP
		}
	}
	return uint32(length), h.convertError(h.publisher.runChange(target, handle.Write(int(in.Pid)), func(d *draft) error {
		return d.clonePrefix(source, offset+int64(length))
	}))
}

// isRetained reports whether the catalog is known to have the version of n's reader. After a restore from a backup it
// may not, and would refuse a clone. It requires n's mutex.
func (v *volume) isRetained(n *kernelInode) bool {
	version, filePath := n.info.Version, v.inodes.getFilePath(n)
	_, err := v.client.StatVersion(v.ctx, filePath, version)
	return err == nil
}

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (h *fileHandler) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	n := h.files.getHandle(in.Fh).inode
	h.writeBackMappings(n)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	extents, err := n.listExtents()
	if err != nil {
		return h.convertError(err)
	}
	return h.convertError(seekInExtents(extents, n.info.Size, in, out))
}

// seekInExtents answers an LSEEK on a file of size bytes.
func seekInExtents(extents []cowstore.Range, size int64, in *fuse.LseekIn, out *fuse.LseekOut) error {
	offset := int64(in.Offset)
	extents = extents[sort.Search(len(extents), func(i int) bool { return extents[i].Offset+extents[i].Length > offset }):]
	switch {
	case in.Offset >= uint64(size) || in.Whence == unix.SEEK_DATA && len(extents) == 0:
		return syscall.ENXIO
	case in.Whence == unix.SEEK_DATA:
		offset = max(offset, extents[0].Offset)
	case len(extents) > 0 && extents[0].Offset <= offset:
		offset = extents[0].Offset + extents[0].Length
	}
	out.Offset = uint64(offset)
	return nil
}

// listExtents reports a draft as all data, which lseek(2) permits. It requires the mutex.
func (n *kernelInode) listExtents() (extents []cowstore.Range, err error) {
	if n.draft != nil || n.save.GetFailure() != nil {
		return []cowstore.Range{{Length: n.info.Size}}, n.save.GetFailure()
	}
	if n.extents == nil {
		n.extents, err = n.reader.ListExtents()
	}
	return n.extents, err
}

func (p *publisher) truncateFile(handle *fileHandle, request *fuse.InHeader, size int64) error {
	p.publishBeforeTruncation(handle.inode)
	current := p.findTruncatedVersion(handle.inode, size)
	err := p.editFile(handle, request, size, func(d *draft) error {
		previousTime := d.changes.truncatedAt
		err := d.truncate(size)
		if !d.changes.truncatedAt.Equal(previousTime) {
			d.changes.truncatedVersion = max(d.changes.truncatedVersion, current)
		}
		return err
	})
	if err != nil || size > 0 {
		return err
	}
	return p.publishTransaction(handle)
}

// findTruncatedVersion returns the current version of n's file, which precedes a truncation to size. It returns 0 if
// that removes nothing, or the catalog does not answer: a newer version then counts as a later one.
func (v *volume) findTruncatedVersion(n *kernelInode, size int64) cowstore.Version {
	n.mutex.RLock()
	filePath, isExtension := v.inodes.getFilePath(n), size > 0 && size >= n.info.Size
	n.mutex.RUnlock()
	if isExtension {
		return 0
	}
	ctx, cancel := context.WithTimeout(v.ctx, refreshTimeout)
	defer cancel()
	entry, _ := v.client.Stat(ctx, filePath)
	return entry.Version
}

// truncateAtOpen serves O_TRUNC. With O_APPEND it commits, so that the appends need not wait for the close.
func (p *publisher) truncateAtOpen(handle *fileHandle, request *fuse.InHeader, flags uint32) error {
	p.publishBeforeTruncation(handle.inode)
	err := p.editFile(handle, request, 0, func(d *draft) error {
		d.inode.save.LeaveDatabase()
		if p.locks.hasWholeLock(d.inode) {
			// The holder's release may commit the truncation before the opener has requested the lock.
			d.changes.isTruncationDeferred = true
		}
		defer func() { d.changes.isTruncatedAtOpen = true }()
		return d.truncate(0)
	})
	if err != nil || flags&syscall.O_APPEND == 0 {
		return err
	}
	// The truncation preceded any answer by the watchdog, and the release after a failure would commit it too.
	const noRequestID = 0
	return p.syncFile(handle, noRequestID, handle.GetOpener().ProcessID)
}

// editFile is modifyFile for a request that writes no data.
func (p *publisher) editFile(handle *fileHandle, request *fuse.InHeader, size int64, modify func(*draft) error) error {
	return p.modifyFile(handle, request.Unique, size, func() save.Action { return handle.Edit(int(request.Pid)) }, modify)
}

// modifyFile runs the event of an edit that extends a smaller file to size. In a database, a quota refuses only that
// edit: its program handles the error, and relies on its earlier writes. requestID is the request's Unique.
func (p *publisher) modifyFile(
	handle *fileHandle, requestID uint64, size int64, event func() save.Action, modify func(*draft) error,
) error {
	n := handle.inode
	if err := p.checkDatabaseLog(p.inodes.getLocation(n)); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := p.watchdog.checkPending(requestID); err != nil {
		return err
	}
	if err := p.checkQuota(n, size); err != nil && p.canRollBack(handle) {
		return err
	}
	return p.runChange(n, event(), modify)
}

// acceptChange performs save.AcceptChange.
func (p *publisher) acceptChange(n *kernelInode) error {
	if err := p.checkQuota(n, n.draft.size); err != nil {
		return err
	}
	now := time.Now()
	n.info.Size, n.info.ModifiedTime, n.info.ChangedTime = n.draft.size, now, now
	n.clearPrivilegeBits()
	return nil
}

// clearPrivilegeBits requires the mutex and a draft.
func (n *kernelInode) clearPrivilegeBits() {
	if mode := dropPrivilegeBits(n.info.Mode); mode != n.info.Mode {
		n.info.Mode, n.draft.attributeChanges = mode, append(n.draft.attributeChanges, cowstore.WithMode(mode))
	}
}
