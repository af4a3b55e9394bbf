package mount

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// directoryHandle has the listing that began when the directory was last read from its start.
type directoryHandle struct {
	inode *kernelInode
	// openerID is that of a thread.
	openerID uint32

	mutex   sync.Mutex
	listing *listing
}

// directoryHandler serves the requests on open directories.
type directoryHandler struct {
	*volume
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
	if handle == nil {
		// The watchdog has answered, and the process has closed the directory.
		return fuse.EBADF
	}
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if in.Offset == 0 || handle.listing == nil {
		handle.listing = h.newListing(directory)
	}
	entries, err := handle.listing.readEntries(in.Offset)
	if err != nil {
		return h.convertError(err)
	}
	for _, entry := range entries {
		inodeNumber := h.inodes.getListedNumber(directory, entry)
		encoded := fuse.DirEntry{Name: entry.name, Mode: typeBits[entry.fileType], Ino: inodeNumber, Off: entry.offset + 1}
		if !out.AddDirEntry(encoded) {
			break
		}
	}
	return fuse.OK
}
