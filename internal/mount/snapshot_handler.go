package mount

import (
	"errors"
	"hash/maphash"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

// immutableTimeout lets the kernel keep a name, an absence or attributes for as long as it has memory.
const immutableTimeout = 365 * 24 * time.Hour

// snapshotHandler serves the requests on snapshotNodes, and the lookups of indexes in live directories.
type snapshotHandler struct {
	readOnlyHandler
	*volume
	nodes    *snapshotNodeTable
	listings snapshotListings
	// isWholeMount means `mount --snapshot`. ENOSYS then tells the kernel never to send that kind of request again.
	isWholeMount bool
	fileTimeout  time.Duration
	// Each request holds admissions for reading, so that none stores an answer after discardAdmittedState has begun.
	admissions  sync.RWMutex
	startsWatch sync.Once
}

// newSnapshotHandler accepts nil for the root of a live mount.
func newSnapshotHandler(v *volume, root *openedSnapshot, options Options) *snapshotHandler {
	v.snapshotReaders = newSnapshotReaders()
	return &snapshotHandler{
		readOnlyHandler: readOnlyHandler{fuse.NewDefaultRawFileSystem()}, volume: v, nodes: newSnapshotNodeTable(root),
		listings: newSnapshotListings(), isWholeMount: root != nil,
		fileTimeout: options.FileTimeout,
	}
}

// serveNode runs handle with the request's node under the watchdog. It calls undo, unless that is nil, if handle
// succeeds after the watchdog has answered.
func (h *snapshotHandler) serveNode(
	header *fuse.InHeader, timeout time.Duration, handle func(*snapshotNode) error, undo func(),
) fuse.Status {
	n := h.nodes.getNode(header.NodeId)
	h.watchGrants()
	serve := func() fuse.Status {
		h.admissions.RLock()
		defer h.admissions.RUnlock()
		return h.convertNameError(handle(n))
	}
	status, isLate := h.watchdog.runHandler(header, timeout, serve,
		func(cause syscall.Errno) syscall.Errno {
			if cause == syscall.ETIMEDOUT {
				return syscall.EIO
			}
			return syscall.EINTR
		})
	if isLate && status.Ok() && undo != nil {
		undo()
	}
	return status
}

// lookUpIndex serves the LOOKUP of an index in the live directory parent.
func (h *snapshotHandler) lookUpIndex(parent *kernelInode, name string, out *fuse.EntryOut) fuse.Status {
	index := &snapshotIndex{client: h.client, directory: parent.identity.Load(), formatName: snapshotIndexFormats[name]}
	n := &snapshotNode{key: snapshotNodeKey{parent.id, name}, index: index}
	out.NodeId, out.Attr = h.nodes.addLookup(n), h.encodeIndexAttributes(n)
	return fuse.OK
}

// Lookup implements fuse.RawFileSystem.
func (h *snapshotHandler) Lookup(_ cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return h.serveNode(in, h.timeout, func(parent *snapshotNode) error {
		if parent.index != nil {
			return h.lookUpSnapshot(parent, name, out)
		}
		err := parent.useEntry(h.ctx, name, func(entry cowstore.ViewEntry) error {
			h.addChild(parent, name, entry.FileInfo, out)
			return nil
		})
		if errors.Is(err, os.ErrNotExist) {
			// The kernel caches an absence only if it is a reply without a node.
			out.SetEntryTimeout(immutableTimeout)
			return nil
		}
		return err
	}, func() { h.Forget(out.NodeId, 1) })
}

func (h *snapshotHandler) addChild(parent *snapshotNode, name string, info cowstore.FileInfo, out *fuse.EntryOut) {
	child := &snapshotNode{
		key: snapshotNodeKey{parent.id, name}, tree: parent.tree, parent: parent, inode: info.Inode,
		isDirectory: info.Type == cowstore.TypeDirectory,
	}
	out.NodeId, out.Attr = h.nodes.addLookup(child), h.encodeEntryAttributes(parent.tree, info)
	out.SetEntryTimeout(immutableTimeout)
	out.SetAttrTimeout(immutableTimeout)
}

// lookUpSnapshot leaves the name's timeout at 0, so that a removal shows at once.
func (h *snapshotHandler) lookUpSnapshot(index *snapshotNode, name string, out *fuse.EntryOut) error {
	snapshots, err := index.index.listSnapshots(h.ctx)
	if err != nil {
		return err
	}
	snapshot, exists := snapshots[name]
	if !exists {
		return os.ErrNotExist
	}
	n := &snapshotNode{key: snapshotNodeKey{index.id, name}, isDirectory: true}
	if known := h.nodes.findNode(n.key); known != nil && known.tree.snapshotID == snapshot.ID {
		n.tree = known.tree
	} else if n.tree, err = index.index.openTree(h.ctx, name, snapshot); err != nil {
		return err
	}
	opened, err := n.tree.acquire(h.ctx)
	if err != nil {
		return err
	}
	defer n.tree.release()
	n.inode = opened.root.Inode
	out.NodeId, out.Attr = h.nodes.addLookup(n), h.encodeEntryAttributes(n.tree, opened.root)
	out.SetAttrTimeout(immutableTimeout)
	return nil
}

// Forget implements fuse.RawFileSystem.
func (h *snapshotHandler) Forget(id, lookupCount uint64) {
	if id != 0 {
		h.nodes.forgetNode(id, lookupCount)
	}
}

// GetAttr implements fuse.RawFileSystem.
func (h *snapshotHandler) GetAttr(_ cancellation, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if n := h.nodes.getNode(in.NodeId); n.index != nil {
		out.Attr = h.encodeIndexAttributes(n)
		return fuse.OK
	}
	out.SetTimeout(immutableTimeout)
	return h.serveNode(&in.InHeader, h.timeout, func(n *snapshotNode) error {
		return n.useEntry(h.ctx, "", func(entry cowstore.ViewEntry) error {
			out.Attr = h.encodeEntryAttributes(n.tree, entry.FileInfo)
			return nil
		})
	}, nil)
}

// getInodeNumber returns an st_ino that no other snapshot and no live file has, or cp and diff would take them for the
// same file.
func (h *snapshotHandler) getInodeNumber(snapshotID, identity uint64) uint64 {
	if h.isWholeMount {
		return identity
	}
	return maphash.Comparable(nameHashSeed, [2]uint64{snapshotID, identity}) | snapshotNodeBase
}

func (h *snapshotHandler) encodeEntryAttributes(tree *snapshotTree, info cowstore.FileInfo) fuse.Attr {
	size := uint64(info.Size) + uint64(len(h.symlinks.convertToLocal(info.SymlinkTarget)))
	attributes := fuse.Attr{
		Ino: h.getInodeNumber(tree.snapshotID, info.Identity), Size: size, Blocks: (size + sectorSize - 1) / sectorSize,
		Blksize: maxRequestSize, Mode: typeBits[info.Type] | filemode.Encode(info.Mode), Nlink: 1,
		Owner: h.getOwner(info.Ownership),
	}
	attributes.SetTimes(&info.ModifiedTime, &info.ModifiedTime, &info.ChangedTime)
	return attributes
}

func (h *snapshotHandler) encodeIndexAttributes(n *snapshotNode) fuse.Attr {
	number := h.getInodeNumber(maphash.String(nameHashSeed, n.key.name), n.index.directory)
	return fuse.Attr{Ino: number, Blksize: maxRequestSize, Mode: syscall.S_IFDIR | 0o555, Nlink: 1, Owner: h.owner}
}

// readInfo returns zero for an index.
func (h *snapshotHandler) readInfo(header *fuse.InHeader) (info cowstore.FileInfo, status fuse.Status) {
	status = h.serveNode(header, h.timeout, func(n *snapshotNode) error {
		if n.index != nil {
			return nil
		}
		return n.useEntry(h.ctx, "", func(entry cowstore.ViewEntry) error {
			info = entry.FileInfo
			return nil
		})
	}, nil)
	return info, status
}

// The remaining methods implement fuse.RawFileSystem.

func (h *snapshotHandler) Readlink(_ cancellation, in *fuse.InHeader) ([]byte, fuse.Status) {
	info, status := h.readInfo(in)
	return []byte(h.symlinks.convertToLocal(info.SymlinkTarget)), status
}

func (h *snapshotHandler) Access(_ cancellation, in *fuse.AccessIn) fuse.Status {
	if in.Mask&unix.W_OK != 0 {
		return fuse.EROFS
	}
	return fuse.OK
}

func (h *snapshotHandler) GetXAttr(
	_ cancellation, in *fuse.InHeader, name string, buffer []byte,
) (uint32, fuse.Status) {
	if !strings.HasPrefix(name, userNamespace) {
		return 0, fuse.Status(syscall.EOPNOTSUPP)
	}
	info, status := h.readInfo(in)
	if !status.Ok() {
		return 0, status
	}
	return copyExtendedAttribute(buffer, info, name)
}

func (h *snapshotHandler) ListXAttr(_ cancellation, in *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	info, status := h.readInfo(in)
	if !status.Ok() {
		return 0, status
	}
	return copyAttributeNames(buffer, info)
}
