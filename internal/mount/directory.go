package mount

import (
	"cmp"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// listingTimeout is how long a listing may supply attributes as well as names.
const listingTimeout = 3 * time.Second

type directoryEntry struct {
	name string
	info cowstore.FileInfo
}

// directoryHandle holds the listing that was taken when the directory was last read from its start. Offsets index it,
// so concurrent changes make a reader neither skip nor repeat an entry.
type directoryHandle struct {
	inode *kernelInode
	// openerID is that of a thread.
	openerID uint32

	mutex    sync.Mutex
	entries  []directoryEntry
	listedAt time.Time
	// removalCount is that of the directory's inode before the listing.
	removalCount uint64
	scan         *directoryScan
}

// directoryHandler serves the requests on open directories.
type directoryHandler struct {
	*volume
	resolver    *resolver
	directories handleTable[directoryHandle]
}

// OpenDir implements fuse.RawFileSystem.
func (h *directoryHandler) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	directory := h.inodes.getInode(in.NodeId)
	if err := h.resolver.revalidateDirectory(directory, h.inodes.findCachedPath(directory)); err != nil {
		return h.convertError(err)
	}
	out.Fh = h.directories.addHandle(&directoryHandle{inode: directory, openerID: in.Pid})
	return fuse.OK
}

// ReleaseDir implements fuse.RawFileSystem.
func (h *directoryHandler) ReleaseDir(in *fuse.ReleaseIn) { h.directories.removeHandle(in.Fh) }

// FsyncDir implements fuse.RawFileSystem. Changes to a directory are durable when they return.
func (h *directoryHandler) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// ReadDirPlus implements fuse.RawFileSystem. The kernel sends no plain READDIR, because READDIRPLUS_AUTO is off.
func (h *directoryHandler) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory, handle := h.inodes.getInode(in.NodeId), h.directories.getHandle(in.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	removalCount := h.inodes.countRemovals(directory)
	if in.Offset == 0 || handle.entries == nil {
		entries, err := h.listDirectory(directory)
		if err != nil {
			return h.convertError(err)
		}
		handle.entries, handle.listedAt, handle.removalCount = entries, time.Now(), removalCount
		handle.scan = h.newDirectoryScan(directory, entries)
	}
	directory.activateScan(handle.scan)
	isFresh := handle.removalCount == removalCount && time.Since(handle.listedAt) < listingTimeout
	for _, entry := range handle.entries[min(in.Offset, uint64(len(handle.entries))):] {
		if !h.addEntry(out, directory, entry, isFresh && entry.name != "." && entry.name != "..") {
			break
		}
	}
	return fuse.OK
}

// addEntry returns false if out is full. The kernel looks up an entry that has no inode by itself.
func (h *directoryHandler) addEntry(
	out *fuse.DirEntryList, directory *kernelInode, entry directoryEntry, includeInode bool,
) bool {
	var child *kernelInode
	if includeInode {
		child = h.acquireListedInode(directory, entry, true)
	}
	inodeNumber := h.getListedNumber(directory, entry)
	reply := out.AddDirLookupEntry(fuse.DirEntry{Name: entry.name, Mode: typeBits[entry.info.Type], Ino: inodeNumber})
	if reply == nil {
		h.inodes.releaseInode(child, 1)
		return false
	}
	if child != nil {
		h.fillEntry(child, reply)
		// No OPEN revalidates a symbolic link, so a cached one could lead an open to an outdated target.
		if child.fileType == cowstore.TypeFile {
			child.allowNameCaching(reply)
		}
	}
	return true
}

func (v *volume) getListedNumber(directory *kernelInode, entry directoryEntry) uint64 {
	if known := v.inodes.getChild(directory, entry.name); known != nil {
		return known.inodeNumber
	}
	return entry.info.Identity
}

// acquireListedInode returns the inode of entry with a reference, or nil if the name has an inode of another
// version: only a lookup can tell which of them is newer. mayInsert is false if this mount may have removed entry.
func (v *volume) acquireListedInode(directory *kernelInode, entry directoryEntry, mayInsert bool) *kernelInode {
	known := v.inodes.acquireChild(directory, entry.name)
	if known == nil {
		if !mayInsert || v.inodes.hasIdentity(entry.info.Identity) {
			return nil
		}
		child := newInode(getChildKind(directory, entry.name), entry.info)
		child.isFromListing = entry.info.OmitsExtendedAttributes || child.kind != kindEntry ||
			!v.inodes.supportsInodePaths()
		if v.inodes.insertChild(directory, entry.name, nil, child) {
			return child
		}
		return nil
	}
	if info := known.getInfo(); info.Version == entry.info.Version && info.Mode == entry.info.Mode &&
		info.ModifiedTime.Equal(entry.info.ModifiedTime) && info.ChangedTime.Equal(entry.info.ChangedTime) {
		return known
	}
	v.inodes.releaseInode(known, 1)
	return nil
}

// listDirectory returns the committed entries, and the new files of this mount.
func (h *directoryHandler) listDirectory(directory *kernelInode) ([]directoryEntry, error) {
	h.pathLock.RLock()
	defer h.pathLock.RUnlock()
	parent, _ := h.inodes.getLocation(directory)
	entries := []directoryEntry{{".", directory.getInfo()}, {"..", cmp.Or(parent, directory).getInfo()}}
	// New files are collected first, so that one which is committed meanwhile is not missed.
	newFiles := h.resolver.listNewFiles(directory)
	list := h.client.ReadDir
	if directory.kind == kindHistory {
		list = h.client.History
	}
	for info, err := range list(h.ctx, h.inodes.getCatalogPath(directory)) {
		if err != nil {
			return nil, err
		}
		if entry, ok := presentEntry(directory.kind, info); ok {
			entries = append(entries, entry)
			delete(newFiles, entry.name)
		}
	}
	for name, info := range newFiles {
		entries = append(entries, directoryEntry{name, info})
	}
	return entries, nil
}

// listNewFiles returns, by name, the files of directory that have not been committed yet.
func (r *resolver) listNewFiles(directory *kernelInode) map[string]cowstore.FileInfo {
	files := map[string]cowstore.FileInfo{}
	for name, child := range r.inodes.listChildren(directory) {
		if info := child.getInfo(); info.Type == cowstore.TypeFile && info.Version == 0 {
			files[name] = info
		}
	}
	return files
}
