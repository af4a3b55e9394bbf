package mount

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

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

	mutex   sync.Mutex
	entries []directoryEntry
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
	if err := h.refreshDirectory(h.ctx, directory); err != nil {
		return h.convertError(err)
	}
	out.Fh = h.directories.addHandle(&directoryHandle{inode: directory, openerID: in.Pid})
	return fuse.OK
}

// ReleaseDir implements fuse.RawFileSystem.
func (h *directoryHandler) ReleaseDir(in *fuse.ReleaseIn) { h.directories.removeHandle(in.Fh) }

// FsyncDir implements fuse.RawFileSystem. Changes to a directory are durable when they return.
func (h *directoryHandler) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// ReadDir implements fuse.RawFileSystem.
func (h *directoryHandler) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory, handle := h.inodes.getInode(in.NodeId), h.directories.getHandle(in.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if in.Offset == 0 || handle.entries == nil {
		entries, err := h.listDirectory(directory)
		if err != nil {
			return h.convertError(err)
		}
		handle.entries = entries
	}
	for _, entry := range handle.entries[min(in.Offset, uint64(len(handle.entries))):] {
		inodeNumber := h.inodes.getListedNumber(directory, entry)
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.name, Mode: typeBits[entry.info.Type], Ino: inodeNumber}) {
			break
		}
	}
	return fuse.OK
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
	} else if directory.kind == kindVersionIndex {
		list = h.client.ReadDirWithDeleted
	}
	var committed []cowstore.FileInfo
	for info, err := range list(h.ctx, h.inodes.getCatalogPath(directory)) {
		if err != nil {
			return nil, err
		}
		committed = append(committed, info)
	}
	if directory.kind == kindVersionIndex {
		committed = omitRenamedFiles(committed)
	}
	for _, info := range committed {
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

// omitRenamedFiles removes the deleted entries of files that were renamed over one of the current entries.
func omitRenamedFiles(entries []cowstore.FileInfo) []cowstore.FileInfo {
	isCurrent := map[uint64]bool{}
	for _, entry := range entries {
		isCurrent[entry.Identity] = isCurrent[entry.Identity] || !entry.IsDeleted
	}
	return slices.DeleteFunc(entries, func(e cowstore.FileInfo) bool { return e.IsDeleted && isCurrent[e.Identity] })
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
