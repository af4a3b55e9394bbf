package mount

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// maxSearchedDescriptorCount bounds the search for a thread's inherited directories in each request.
	maxSearchedDescriptorCount = 32
	staleStatus                = fuse.Status(syscall.ESTALE)
)

// parentFilter catches the requests that may have reached a directory through an outdated "..", before the relocator's
// next poll. It relocates the thread's origins and returns ESTALE, which makes the kernel resolve the path again.
type parentFilter struct {
	fuse.RawFileSystem
	relocator *relocator
	// failedRevalidations holds each lookupKey for which the kernel sends a second LOOKUP before it heeds an error.
	failedRevalidations sync.Map
}

type lookupKey struct {
	threadID uint32
	parent   *kernelInode
	name     string
}

// Lookup implements fuse.RawFileSystem.
func (f *parentFilter) Lookup(c cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	r := f.relocator
	key := lookupKey{in.Pid, r.inodes.getInode(in.NodeId), name}
	if _, isRepeated := f.failedRevalidations.LoadAndDelete(key); isRepeated {
		// The kernel has dropped the name, which getcwd needs if it is that of another working directory.
		go func() { _ = r.lookUpThroughKernel(path.Join(r.inodes.getPath(key.parent), key.name)) }()
		return staleStatus
	}
	r.finishBlockedRelocation(in)
	isRevalidation := r.inodes.getChild(key.parent, name) != nil
	status := f.RawFileSystem.Lookup(c, in, name, out)
	if !status.Ok() && status != fuse.ENOENT || !r.relocateOrigins(r.ctx, in) {
		if status.Ok() {
			r.recordLookup(in.Pid, in.NodeId, out.NodeId)
		}
		return status
	}
	if status.Ok() {
		f.Forget(out.NodeId, 1)
	}
	if isRevalidation {
		f.failedRevalidations.Store(key, nil)
		time.AfterFunc(relocationTimeout, func() { f.failedRevalidations.Delete(key) })
	}
	return staleStatus
}

// Access implements fuse.RawFileSystem. The kernel also sends it for chdir.
func (f *parentFilter) Access(c cancellation, in *fuse.AccessIn) fuse.Status {
	defer f.relocator.recordOrigin(in.NodeId)
	ctx, cancel := f.relocator.newAccessContext(in.NodeId, in.Mask)
	defer cancel()
	if status := f.checkPath(ctx, &in.InHeader); !status.Ok() {
		return status
	}
	return f.RawFileSystem.Access(c, in)
}

// OpenDir implements fuse.RawFileSystem.
func (f *parentFilter) OpenDir(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	defer f.relocator.recordOrigin(in.NodeId)
	return f.serveIfCurrent(&in.InHeader, func() fuse.Status { return f.RawFileSystem.OpenDir(c, in, out) })
}

// GetAttr implements fuse.RawFileSystem. A mount point must answer during an outage.
func (f *parentFilter) GetAttr(c cancellation, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.relocator.inodes.getInode(in.NodeId).isDirectory() {
		if f.relocator.isShared {
			// With default_permissions, chdir sends this request instead of ACCESS.
			defer f.relocator.recordOrigin(in.NodeId)
		}
		ctx, cancel := context.WithTimeout(f.relocator.ctx, refreshTimeout)
		defer cancel()
		if status := f.checkPath(ctx, &in.InHeader); !status.Ok() {
			return status
		}
	}
	return f.RawFileSystem.GetAttr(c, in, out)
}

// serveIfCurrent serves a thread that has the inode open in any case, because fstat and fchmod are not repeated.
func (f *parentFilter) serveIfCurrent(header *fuse.InHeader, handle func() fuse.Status) fuse.Status {
	if status := f.checkPath(f.relocator.ctx, header); !status.Ok() {
		return status
	}
	return handle()
}

func (f *parentFilter) checkPath(ctx context.Context, header *fuse.InHeader) fuse.Status {
	r := f.relocator
	n, isRelocated := r.inodes.getInode(header.NodeId), r.relocateOrigins(ctx, header)
	blocked := r.getBlockedRelocation(header)
	isOutdated := isRelocated || blocked != nil && blocked.directoryID == n.id
	departures := r.listDepartures(header.Pid, n.id)
	if !isOutdated && len(departures) == 0 ||
		slices.Contains(r.processes.ListOpenFiles(int(header.Pid), 0), r.getFileID(n)) {
		return fuse.OK
	}
	return r.requestRetry(header.Pid, departures)
}

// relocateOrigins reports whether it has relocated an origin of the request's thread, so that a series of ".." which
// led to the request's directory now leads elsewhere. It reports false for the last lookup of a call that changes the
// directory: the kernel's lock prevents the relocation, and mkdir does not repeat that lookup. serveChange
// refuses the request that follows it.
func (r *relocator) relocateOrigins(ctx context.Context, header *fuse.InHeader) bool {
	directory := r.inodes.getInode(header.NodeId)
	newPaths := r.findMoves(ctx, r.listThreadOrigins(header.Pid, directory)...)
	if len(newPaths) == 0 {
		return false
	}
	oldBase := r.inodes.getPath(directory)
	newBase := cmp.Or(r.findMoves(ctx, directory)[directory], oldBase)
	for origin, newPath := range newPaths {
		for oldPath := r.inodes.getPath(origin); len(oldPath) > len(oldBase); oldPath = path.Dir(oldPath) {
			newPath = path.Dir(newPath)
		}
		if newPath != newBase {
			return r.relocateDuringRequest(header, newBase, newPaths)
		}
	}
	return false
}

// listThreadOrigins returns the thread's origins below directory.
func (r *relocator) listThreadOrigins(threadID uint32, directory *kernelInode) []*kernelInode {
	// Reading the working directory from /proc would take a sixth of a cached lookup's time.
	if !directory.directory.hasOriginBelow.Load() {
		return nil
	}
	origins, mayHaveInherited := []*kernelInode{r.findDirectory(r.processes.GetWorkingDirectory(int(threadID)))}, false
	for _, handle := range r.directories.listHandles() {
		if len(r.inodes.filterDescendants([]*kernelInode{handle.inode}, directory)) == 0 {
			continue
		}
		if r.processes.AreThreadsOfOneProcess(int(threadID), int(handle.openerID)) {
			origins = append(origins, handle.inode)
		} else {
			mayHaveInherited = true
		}
	}
	if mayHaveInherited {
		for _, file := range r.processes.ListOpenFiles(int(threadID), maxSearchedDescriptorCount) {
			origins = append(origins, r.findDirectory(file))
		}
	}
	return r.inodes.filterDescendants(origins, directory)
}
