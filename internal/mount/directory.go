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
	mutex    sync.Mutex
	entries  []directoryEntry
	listedAt time.Time
	// removalCount is that of the directory's node before the listing.
	removalCount uint64
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = fs.directories.addHandle(&directoryHandle{})
	return fuse.OK
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.directories.removeHandle(in.Fh) }

// FsyncDir implements fuse.RawFileSystem. Changes to a directory are durable when they return.
func (fs *fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// ReadDirPlus implements fuse.RawFileSystem. The kernel sends no plain READDIR, because READDIRPLUS_AUTO is off.
func (fs *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory, handle := fs.nodes.getNode(in.NodeId), fs.directories.getHandle(in.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	removalCount := fs.nodes.countRemovals(directory)
	if in.Offset == 0 || handle.entries == nil {
		entries, err := fs.listDirectory(directory)
		if err != nil {
			return fs.convertError(err)
		}
		handle.entries, handle.listedAt, handle.removalCount = entries, time.Now(), removalCount
	}
	isFresh := handle.removalCount == removalCount && time.Since(handle.listedAt) < listingTimeout
	for _, entry := range handle.entries[min(in.Offset, uint64(len(handle.entries))):] {
		if !fs.addEntry(out, directory, entry, isFresh && entry.name != "." && entry.name != "..") {
			break
		}
	}
	return fuse.OK
}

// addEntry returns false if out is full. The kernel looks up an entry that has no node by itself.
func (fs *fileSystem) addEntry(out *fuse.DirEntryList, directory *node, entry directoryEntry, includeNode bool) bool {
	var child *node
	if includeNode {
		child = fs.acquireListedNode(directory, entry)
	}
	inodeNumber := entry.info.Inode
	if known := cmp.Or(child, fs.nodes.getChild(directory, entry.name)); known != nil {
		inodeNumber = known.inodeNumber
	}
	reply := out.AddDirLookupEntry(fuse.DirEntry{Name: entry.name, Mode: typeBits[entry.info.Type], Ino: inodeNumber})
	if reply == nil {
		fs.nodes.releaseNode(child, 1)
		return false
	}
	if child != nil {
		fs.fillEntry(child, reply)
		// No OPEN revalidates a symbolic link, so a cached one could lead an open to an outdated target.
		if child.fileType == cowstore.TypeFile {
			reply.SetEntryTimeout(entryTimeout)
		}
	}
	return true
}

// acquireListedNode returns the node of entry with a reference, or nil if the name has a node of another version: only
// a lookup can tell which of them is newer.
func (fs *fileSystem) acquireListedNode(directory *node, entry directoryEntry) *node {
	known := fs.nodes.acquireChild(directory, entry.name)
	if known == nil {
		child := newNode(getChildKind(directory, entry.name), entry.info)
		child.isFromListing = true
		if fs.nodes.insertChild(directory, entry.name, nil, child) {
			return child
		}
		return nil
	}
	if info := known.getInfo(); info.Version == entry.info.Version && info.Mode == entry.info.Mode &&
		info.ModifiedTime.Equal(entry.info.ModifiedTime) {
		return known
	}
	fs.nodes.releaseNode(known, 1)
	return nil
}

// listDirectory returns the committed entries, and the new files of this mount.
func (fs *fileSystem) listDirectory(directory *node) ([]directoryEntry, error) {
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	parent, _ := fs.nodes.getLocation(directory)
	entries := []directoryEntry{{".", directory.getInfo()}, {"..", cmp.Or(parent, directory).getInfo()}}
	// New files are collected first, so that one which is committed meanwhile is not missed.
	newFiles := fs.listNewFiles(directory)
	list := fs.client.ReadDir
	if directory.kind == kindHistory {
		list = fs.client.History
	}
	for info, err := range list(fs.ctx, fs.nodes.getPath(directory)) {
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
func (fs *fileSystem) listNewFiles(directory *node) map[string]cowstore.FileInfo {
	files := map[string]cowstore.FileInfo{}
	for name, child := range fs.nodes.listChildren(directory) {
		if info := child.getInfo(); info.Type == cowstore.TypeFile && info.Version == 0 {
			files[name] = info
		}
	}
	return files
}
