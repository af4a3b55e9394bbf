package mount

import (
	"context"
	"crypto/rand"
	"maps"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

const (
	// maxConcurrentCheckCount bounds the catalog lookups that one search for moves has in flight.
	maxConcurrentCheckCount = 16
	// relocationTimeout bounds the wait for a relocation, which the lock of the waiting request may block.
	relocationTimeout = time.Second
	// relocationRetryTimeout exceeds the waits of a rename that holds the old parent's lock through its lookups.
	relocationRetryTimeout = 4 * relocationTimeout
)

var (
	// Most origins are short-lived, and each costs one catalog lookup per poll.
	pollBackoff       = sched.Backoff{Initial: 250 * time.Millisecond, Limit: 2 * time.Second, Factor: 1.3}
	relocationBackoff = sched.Backoff{Initial: 10 * time.Millisecond, Limit: 250 * time.Millisecond}
)

// relocator makes ".." and getcwd follow another machine's move of an origin: a working directory or an open one. The
// kernel answers both from its own tree without a request, and corrects that only when a process looks up the new name.
type relocator struct {
	*volume
	mountPoint     string
	directories    *handleTable[directoryHandle]
	mayHaveOrigins sched.Signal
	// blockedRelocations maps a thread ID to its *blockedRelocation.
	blockedRelocations sync.Map
	// departures is a set of *departure.
	departures sync.Map
}

// blockedRelocation waits for a thread to unlock directory, which it may have reached through an outdated "..".
type blockedRelocation struct {
	directoryID uint64
	// succeeded is closed once the kernel has moved the thread's origins.
	succeeded chan struct{}
}

// pollOrigins relocates the moved origins of all processes, until ctx ends.
func (r *relocator) pollOrigins(ctx context.Context) {
	for ctx.Err() == nil {
		hasOrigins := sched.System.Wait(ctx, r.mayHaveOrigins, time.Hour)
		for count := 0; hasOrigins && sched.Sleep(ctx, sched.System, pollBackoff.ComputeDelay(count)) == nil; count++ {
			origins := r.listOrigins()
			r.relocateDirectories(r.findMoves(ctx, origins...))
			hasOrigins = len(origins) > 0
		}
	}
}

// recordOrigin precedes the reply to a request after which an inode may be a working directory or an open one.
func (r *relocator) recordOrigin(inodeID uint64) {
	r.mayHaveOrigins.Notify()
	r.inodes.mutex.Lock()
	defer r.inodes.mutex.Unlock()
	if n := r.inodes.byID[inodeID]; n.isDirectory() {
		n.directory.mayBeOrigin.Store(true)
		markOriginBelow(n.link.parent)
	}
}

// markOriginBelow marks directory, which may be nil, and its ancestors. It requires the inode table's mutex.
func markOriginBelow(directory *kernelInode) {
	for directory != nil && !directory.directory.hasOriginBelow.Swap(true) {
		directory = directory.link.parent
	}
}

// listOrigins returns the origins below the root, in a random order.
func (r *relocator) listOrigins() []*kernelInode {
	origins := map[*kernelInode]bool{}
	for _, handle := range r.directories.listHandles() {
		origins[handle.inode] = true
	}
	for _, directory := range r.processes.ListWorkingDirectories() {
		origins[r.findDirectory(directory)] = true
	}
	return r.inodes.filterDescendants(slices.Collect(maps.Keys(origins)), r.inodes.getRoot())
}

// findDirectory returns the directory of this mount that is file, or nil.
func (r *relocator) findDirectory(file process.FileID) *kernelInode {
	if file.Device == r.device {
		if known := r.inodes.listFileInodes(file.InodeNumber); len(known) > 0 && known[0].isDirectory() {
			return known[len(known)-1]
		}
	}
	return nil
}

// findMoves returns the new paths of those directories that have moved within the mount.
func (r *relocator) findMoves(ctx context.Context, directories ...*kernelInode) map[*kernelInode]string {
	if len(directories) == 0 {
		return nil
	}
	paths := make([]string, len(directories))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentCheckCount)
	for index, n := range directories {
		lookups.Go(func() error {
			entry, err := r.namespace.lookUpEntry(ctx, r.inodes.getEntryName(n))
			paths[index] = entry.Path
			return err
		})
	}
	// A directory whose lookup has failed stays where it is.
	_ = lookups.Wait()
	root, newPaths := r.inodes.getRoot(), map[*kernelInode]string{}
	refreshRoot := sync.OnceValue(func() error { return r.refreshDirectory(ctx, root) })
	for index, n := range directories {
		hasMoved := func() bool { return paths[index] != "" && paths[index] != r.inodes.getPath(n) }
		// A rename of the root changes every path, and moves nothing within the mount.
		if hasMoved() && refreshRoot() == nil && hasMoved() && limits.ContainsPath(r.inodes.getPath(root), paths[index]) {
			newPaths[n] = paths[index]
		}
	}
	return newPaths
}

// relocateDuringRequest reports whether the relocation has finished, and the request has no exclusive lock on
// directory. The relocation otherwise follows the request, and is in blockedRelocations until shortly after its end.
func (r *relocator) relocateDuringRequest(in *fuse.InHeader, directory string, newPaths map[*kernelInode]string) bool {
	threadID, relocation := in.Pid, &blockedRelocation{in.NodeId, make(chan struct{})}
	go func() {
		// The lookup of an absent name waits for that lock.
		_ = r.lookUpThroughKernel(path.Join(directory, rand.Text()))
		if r.relocateDirectories(newPaths) {
			close(relocation.succeeded)
		}
		time.AfterFunc(2*relocationTimeout, func() { r.blockedRelocations.CompareAndDelete(threadID, relocation) })
	}()
	hasSucceeded := sched.System.Wait(r.ctx, relocation.succeeded, relocationTimeout)
	if hasSucceeded {
		r.recordRetry(threadID)
	} else {
		r.blockedRelocations.Store(threadID, relocation)
	}
	return hasSucceeded
}

// getBlockedRelocation returns nil if the request's thread has none.
func (r *relocator) getBlockedRelocation(in *fuse.InHeader) *blockedRelocation {
	value, _ := r.blockedRelocations.Load(in.Pid)
	relocation, _ := value.(*blockedRelocation)
	return relocation
}

// finishBlockedRelocation precedes a lookup. One in another directory shows that the thread resolves a path again, by
// names or through the corrected "..".
func (r *relocator) finishBlockedRelocation(in *fuse.InHeader) {
	if relocation := r.getBlockedRelocation(in); relocation != nil && relocation.directoryID != in.NodeId &&
		sched.System.Wait(r.ctx, relocation.succeeded, relocationTimeout) {
		r.blockedRelocations.Delete(in.Pid)
	}
}

// relocateDirectories retries, because the kernel refuses a move while the old parent is locked.
func (r *relocator) relocateDirectories(newPaths map[*kernelInode]string) (hasSucceeded bool) {
	hasSucceeded = true
	for directory, newPath := range newPaths {
		var err error
		relocationBackoff.Retry(r.ctx, sched.System, relocationRetryTimeout, func() bool {
			if err = r.lookUpThroughKernel(newPath); err == nil {
				return true
			}
			// The directory may have been moved again, or deleted.
			entry, statError := r.namespace.lookUpEntry(r.ctx, r.inodes.getEntryName(directory))
			newPath = entry.Path
			return statError != nil || !limits.ContainsPath(r.inodes.getPath(r.inodes.getRoot()), newPath)
		})
		if err != nil {
			r.logger.Warn(`".." does not follow a moved directory`, "path", newPath, "error", err)
			hasSucceeded = false
		}
	}
	return hasSucceeded
}

// lookUpThroughKernel uses another process: one that is killed while it waits for its own reply never ends.
func (r *relocator) lookUpThroughKernel(storePath string) error {
	relativePath := strings.TrimPrefix(storePath, r.inodes.getPath(r.inodes.getRoot()))
	command := exec.CommandContext(r.ctx, "test", "-e", path.Join(r.mountPoint, relativePath))
	command.Dir = "/"
	return command.Run()
}

// filterDescendants returns those of directories, which may include nil, that this mount last saw below ancestor.
func (t *inodeTable) filterDescendants(directories []*kernelInode, ancestor *kernelInode) (descendants []*kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, directory := range directories {
		for n := directory; n != nil && n.kind == kindEntry; n = n.link.parent {
			if n.link.parent == ancestor && !slices.Contains(descendants, directory) {
				descendants = append(descendants, directory)
			}
		}
	}
	return descendants
}
