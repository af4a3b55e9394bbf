package mount

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

const (
	// attributeTimeout can be long, because GETATTR has no newer information than the kernel: it is LOOKUP that refreshes
	// an inode.
	attributeTimeout = time.Second
	// refreshTimeout bounds the wait for the attributes of the mount point, and for a relocation before a GETATTR.
	refreshTimeout = time.Second
	// sectorSize is the unit of st_blocks.
	sectorSize = 512
)

var typeBits = map[cowstore.FileType]uint32{
	cowstore.TypeFile: syscall.S_IFREG, cowstore.TypeDirectory: syscall.S_IFDIR, cowstore.TypeSymlink: syscall.S_IFLNK,
}

// attributeHandler serves the requests for attributes and extended attributes.
type attributeHandler struct {
	*volume
	opens     *openHandler
	publisher *publisher
}

// GetAttr implements fuse.RawFileSystem.
func (h *attributeHandler) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	h.invalidateCache(h.inodes.getInode(in.NodeId))
	return h.fillAttributes(in, out)
}

func (h *attributeHandler) fillAttributes(in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := h.inodes.getInode(in.NodeId)
	if n.isDirectory() {
		ctx, cancel := h.newAccessContext(in.NodeId, 0)
		defer cancel()
		// A shared mount's kernel checks permissions against the reply. Only the mount point, which must answer during an
		// outage, reports old attributes.
		if err := h.refreshDirectory(ctx, n); isTransient(err) && in.NodeId != fuse.FUSE_ROOT_ID {
			return h.convertError(err)
		}
	}
	subject := h.getSubject(in.NodeId)
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		subject = h.files.getHandle(in.Fh()).inode
	} else if subject != n {
		// The kernel then returns the reply to the caller without caching it.
		h.server.InodeNotify(n.id, -1, 0)
	}
	out.Attr = h.encodeAttributes(subject)
	out.SetTimeout(n.getAttributeTimeout())
	return fuse.OK
}

func (n *kernelInode) getAttributeTimeout() time.Duration {
	if n.isDirectory() || n.reopens.redirection.Load() != nil {
		return 0
	}
	return attributeTimeout
}

// touchDirectory advances the times of a directory for a change that the catalog does not know of.
func (n *kernelInode) touchDirectory() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.directory.entriesChangedAt = time.Now()
}

func (v *volume) encodeAttributes(n *kernelInode) fuse.Attr {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	size := uint64(n.getReportedSize()) + uint64(len(v.symlinks.convertToLocal(n.info.SymlinkTarget)))
	attributes := fuse.Attr{
		Ino: n.inodeNumber, Size: size, Blocks: (n.getAllocatedSize(size) + sectorSize - 1) / sectorSize,
		Blksize: maxRequestSize, Mode: typeBits[n.fileType] | filemode.Encode(n.info.Mode),
		Owner: v.getOwner(n.info.Ownership),
	}
	if !n.save.IsUnlinked() && !n.locking.isRemoved {
		attributes.Nlink = 1
	}
	modified := cmp.Or(n.directory.entriesChangedAt, n.info.ModifiedTime)
	changed := n.getChangedTime()
	attributes.SetTimes(&modified, &modified, &changed)
	return attributes
}

// SetAttr implements fuse.RawFileSystem.
func (h *attributeHandler) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if err := h.setAttributes(in); err != nil {
		return h.convertError(err)
	}
	if size, ok := in.GetSize(); ok {
		// The kernel suspends writebacks until the reply, so an invalidation would not return.
		defer func() { out.Size = size }()
		return h.fillAttributes(&fuse.GetAttrIn{InHeader: in.InHeader}, out)
	}
	return h.GetAttr(cancel, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
}

func (h *attributeHandler) setAttributes(in *fuse.SetAttrIn) error {
	n := h.getSubject(in.NodeId)
	if h.isShared && in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		return h.changeOwner(in, n)
	}
	if in.Valid&fuse.FATTR_UID != 0 && in.Uid != h.owner.Uid || in.Valid&fuse.FATTR_GID != 0 && in.Gid != h.owner.Gid {
		return syscall.EPERM
	}
	// Each system call sets one of the size, the mode and the times. A truncation updates the time by itself.
	if size, ok := in.GetSize(); ok {
		return h.setSize(in, int64(size))
	}
	if bits, ok := in.GetMode(); ok {
		mode := filemode.Decode(bits)
		return h.changeAttribute(in.Unique, n, func(info *cowstore.FileInfo) error {
			info.Mode = mode
			return nil
		}, cowstore.WithMode(mode))
	}
	if modified, ok := in.GetMTime(); ok {
		h.writeBackMappings(n)
		return h.changeAttribute(in.Unique, n, func(info *cowstore.FileInfo) error {
			info.ModifiedTime = modified
			return nil
		}, cowstore.WithModifiedTime(modified))
	}
	return nil
}

// setSize treats truncate(2), which has no descriptor, as an open, an ftruncate and a close.
func (h *attributeHandler) setSize(in *fuse.SetAttrIn, size int64) error {
	if id, ok := in.GetFh(); ok {
		return h.publisher.truncateFile(h.files.getHandle(id), &in.InHeader, size)
	}
	handle, err := h.opens.openInode(&in.InHeader, syscall.O_WRONLY)
	if err != nil {
		return err
	}
	return cmp.Or(h.publisher.truncateFile(handle, &in.InHeader, size), h.publisher.releaseHandle(handle))
}

// attributeEdit changes info, even if it returns an error because the change is not allowed.
type attributeEdit func(info *cowstore.FileInfo) error

// changeAttribute commits changes, or adds them to n's draft. apply does the same to the inode's own attributes.
func (h *attributeHandler) changeAttribute(
	requestID uint64, n *kernelInode, apply attributeEdit, changes ...cowstore.OperationOption,
) error {
	if n.kind != kindEntry {
		return syscall.EROFS
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := h.watchdog.checkPending(requestID); err != nil {
		return err
	}
	if n.reopens.showsReplacement.Load() {
		return syscall.ESTALE
	}
	info := n.info
	if err := cmp.Or(n.save.GetFailure(), apply(&info)); err != nil {
		return err
	}
	info.ChangedTime = time.Now()
	if n.draft != nil {
		n.draft.attributeChanges = append(n.draft.attributeChanges, changes...)
		n.draft.attributeEdits = append(n.draft.attributeEdits, apply)
	} else if !n.save.IsUnlinked() {
		encodedLog := encodeTouchedWriteLog(n.info, info.ModifiedTime)
		if entry, err := h.commitAttribute(n, changes, encodedLog); err == nil {
			if encodedLog != nil {
				info.ExtendedAttributes = addWriteLog(info, encodedLog)
			}
			n.commitCount++
			n.provenance.priorChangedTime = n.getPriorChangedTime()
			info.ChangedTime, n.provenance.attributesChangedTime = entry.ChangedTime, entry.ChangedTime
		} else if !h.isConcurrentRemoval(n, err) {
			return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
		}
	}
	n.info, n.directory.entriesChangedAt = info, time.Time{}
	return nil
}

// isConcurrentRemoval reports whether err means that another machine has removed or replaced n's file just after its
// lookup. A change of attributes is then ordered before the removal. It requires n's mutex.
func (h *attributeHandler) isConcurrentRemoval(n *kernelInode, err error) bool {
	return (errors.Is(err, cowstore.ErrConflict) || errors.Is(err, cowstore.ErrStale)) && !n.isDirectory() &&
		time.Since(n.refreshedAt) < attributeTimeout
}

// commitAttribute applies changes to any version of n's file, but not to a file that has replaced it. Only n's own
// version gets encodedLog, which may be nil. It requires n's mutex.
func (h *attributeHandler) commitAttribute(
	n *kernelInode, changes []cowstore.OperationOption, encodedLog []byte,
) (cowstore.FileInfo, error) {
	for version, filePath := n.info.Version, h.inodes.getFilePath(n); ; {
		options := append(slices.Clone(changes), cowstore.IfVersion(version))
		if encodedLog != nil && version == n.info.Version {
			options = append(options, cowstore.WithExtendedAttribute(writeLogAttribute, encodedLog))
		}
		entry, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
			return transaction.SetAttributes(filePath, options...)
		})
		conflict, ok := errors.AsType[*cowstore.ConflictError](err)
		if !ok || conflict.Current == nil || conflict.Current.Identity != n.identity.Load() {
			return entry, err
		}
		version = conflict.Current.Version
	}
}

// listAttributeChanges returns the options that replace the attributes of old, other than its time, with those of info.
func listAttributeChanges(old, info cowstore.FileInfo) []cowstore.OperationOption {
	changes := []cowstore.OperationOption{cowstore.WithMode(info.Mode), cowstore.WithOwnership(info.Ownership)}
	for name := range old.ExtendedAttributes {
		changes = append(changes, cowstore.WithoutExtendedAttribute(name))
	}
	for name, value := range info.ExtendedAttributes {
		changes = append(changes, cowstore.WithExtendedAttribute(name, value))
	}
	return changes
}
