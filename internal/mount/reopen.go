package mount

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/timbrel-animation/cowstore"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// reopenState records the opens of an inode that no lookup has preceded.
type reopenState struct {
	// redirection is the inode of the last redirected handle. The cached size then belongs to neither of the two.
	redirection atomic.Pointer[kernelInode]
	// showsReplacement means that a reopen has moved the inode to the file that replaced its own.
	showsReplacement atomic.Bool
}

func (h *openHandler) getLastLookup(header *fuse.InHeader) *atomic.Uint64 {
	return &h.lastLookups[int(header.Pid)%len(h.lastLookups)]
}

// isReopen reports whether an OPEN may come from a bind mount, or from /proc/self/fd/N for an O_PATH descriptor, as all
// of Samba's do. A redirected writer sets the kernel's size of the inode, which would end such a reader's cached reads.
func (h *openHandler) isReopen(header *fuse.InHeader) bool {
	return h.getLastLookup(header).Swap(0) != header.NodeId ||
		h.processes.HasPathDescriptor(int(header.Pid), h.getFileID(h.inodes.getInode(header.NodeId)))
}

// confirmPermissions returns ESTALE if no lookup has preceded the open of handle, and that has found other permissions
// than checkedInfo's. The kernel then repeats its check and the OPEN.
func (h *openHandler) confirmPermissions(
	header *fuse.InHeader, checkedInfo cowstore.FileInfo, handle *fileHandle,
) error {
	current := h.inodes.getInode(header.NodeId).getInfo()
	hasChanged := current.Mode != checkedInfo.Mode || !h.hasSamePermissions(checkedInfo, current)
	if hasChanged && (handle.isReopened.Load() || handle.IsWriter() && h.isReopen(header)) {
		h.server.InodeNotify(header.NodeId, -1, 0)
		return syscall.ESTALE
	}
	return nil
}

// reopenInode serves an open that reaches a superseded inode without a lookup, through /proc/self/fd/N or a bind mount.
// It takes over pending, whose handle is on the current inode.
func (h *openHandler) reopenInode(pending *retry, isWriter bool) (*fileHandle, error) {
	n := pending.staleInode
	handle, err := h.selectReopenedHandle(n, pending.handle, isWriter)
	if handle != pending.handle {
		h.cancelRetry(pending)
	}
	h.invalidateCache(n)
	return handle, err
}

func (h *openHandler) selectReopenedHandle(n *kernelInode, current *fileHandle, isWriter bool) (*fileHandle, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case isWriter && n.reopens.showsReplacement.Load():
		return nil, syscall.ESTALE
	case !n.save.HasHandles():
		if n.kind != kindEntry || !h.advanceClosedInode(n, isWriter) {
			return nil, syscall.ESTALE
		}
		n.save.Reset()
		n.locking.isRemoved = false
	case isWriter && n.save.HasOnlyReaders():
		if current == nil || !current.IsWriter() || current.inode.identity.Load() != n.identity.Load() {
			return nil, syscall.ESTALE
		}
		// The readers keep n and its page cache.
		current.isRedirected = true
		n.reopens.redirection.Store(current.inode)
		return current, nil
	}
	return h.attachHandle(n, isWriter), nil
}

// advanceClosedInode moves n, which has no handle, to the current version of its file, and reports whether it did. A
// reader also gets the file that has replaced it. It requires n's mutex.
func (h *openHandler) advanceClosedInode(n *kernelInode, isWriter bool) bool {
	newest, err := h.namespace.openEntry(h.ctx, h.inodes.getFileName(n), 0)
	if errors.Is(err, cowstore.ErrStale) {
		newest, err = h.namespace.openEntry(h.ctx, h.inodes.getEntryName(n), 0)
	}
	if err != nil {
		return false
	}
	isReplaced := n.reopens.showsReplacement.Load() || n.save.IsUnlinked() || newest.Info().Identity != n.identity.Load()
	// The kernel has checked the permissions of n.
	if isReplaced && isWriter || !h.hasSamePermissions(n.info, newest.Info()) {
		newest.Close()
		return false
	}
	n.reopens.showsReplacement.Store(isReplaced)
	return h.publisher.rebaseInode(n, newest) == nil
}

// getSubject returns the inode that a request without a handle refers to: that of the kernel inode's redirected writer,
// while there is one.
func (v *volume) getSubject(id uint64) *kernelInode {
	n := v.inodes.getInode(id)
	target := n.reopens.redirection.Load()
	if target == nil {
		return n
	}
	target.mutex.RLock()
	defer target.mutex.RUnlock()
	if !target.save.HasWriters() {
		return n
	}
	return target
}
