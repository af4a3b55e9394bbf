package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// departureTimeout is how long after the kernel has moved a directory a request may still follow from an earlier "..".
const departureTimeout = 2 * relocationTimeout

// departure is another machine's move of a directory that a lookup has just applied to the inode table. A call that
// resolved ".." before the kernel followed is then in a former ancestor, which relocateOrigins cannot notice.
type departure struct {
	directory *kernelInode
	// formerAncestorIDs are the directories to which a series of ".." led, and no longer leads.
	formerAncestorIDs []uint64
	// ended is closed once the kernel has moved the directory.
	ended chan struct{}
	// retriedThreadIDs holds the threads that were made to resolve their path again after the end.
	retriedThreadIDs sync.Map
	// lookups maps a threadInode to whether the thread's last lookup of the inode may have followed an outdated "..".
	lookups sync.Map
}

type threadInode struct {
	threadID uint32
	inodeID  uint64
}

// recordDeparture precedes the move of directory to newParent. It requires the inode table's mutex.
func (r *relocator) recordDeparture(directory, newParent *kernelInode) {
	d := &departure{directory: directory, ended: make(chan struct{})}
	for former, current := directory.link.parent, newParent; former != nil; former = former.link.parent {
		if former != current {
			d.formerAncestorIDs = append(d.formerAncestorIDs, former.id)
		}
		if current != nil {
			current = current.link.parent
		}
	}
	if len(d.formerAncestorIDs) == 0 {
		return
	}
	r.departures.Store(d, nil)
	go func() {
		// The kernel may refuse the move of the lookup, and would then keep the former parent.
		if r.containsOrigin(directory, r.listOrigins()) {
			r.relocateDirectories(map[*kernelInode]string{directory: r.inodes.getPath(directory)})
		}
		close(d.ended)
		time.AfterFunc(departureTimeout, func() { r.departures.Delete(d) })
	}()
}

func (r *relocator) containsOrigin(directory *kernelInode, origins []*kernelInode) bool {
	return slices.Contains(origins, directory) || len(r.inodes.filterDescendants(origins, directory)) > 0
}

// mayFollowDeparture reports whether a thread may have reached an inode through a ".." that d has outdated.
func (r *relocator) mayFollowDeparture(d *departure, threadID uint32, inodeID uint64) bool {
	if _, hasRetried := d.retriedThreadIDs.Load(threadID); hasRetried {
		return false
	}
	if isOutdated, isKnown := d.lookups.Load(threadInode{threadID, inodeID}); isKnown {
		return isOutdated.(bool)
	}
	return slices.Contains(d.formerAncestorIDs, inodeID) &&
		r.containsOrigin(d.directory, r.listThreadOrigins(threadID, r.inodes.getRoot()))
}

// recordLookup notes that a thread has reached the inode childID by its name in parentID.
func (r *relocator) recordLookup(threadID uint32, parentID, childID uint64) {
	for key := range r.departures.Range {
		d, child := key.(*departure), threadInode{threadID, childID}
		if r.mayFollowDeparture(d, threadID, parentID) {
			d.lookups.Store(child, true)
		} else if r.mayFollowDeparture(d, threadID, childID) && sched.System.Wait(r.ctx, d.ended, relocationTimeout) {
			d.lookups.Store(child, false)
		}
	}
}

// listDepartures returns the departures that may have outdated the thread's path to one of inodeIDs.
func (r *relocator) listDepartures(threadID uint32, inodeIDs ...uint64) (departures []*departure) {
	for key := range r.departures.Range {
		d := key.(*departure)
		if slices.ContainsFunc(inodeIDs, func(id uint64) bool { return r.mayFollowDeparture(d, threadID, id) }) {
			departures = append(departures, d)
		}
	}
	return departures
}

// requestRetry returns the status that makes the thread resolve its path again, if possible after departures end.
func (r *relocator) requestRetry(threadID uint32, departures []*departure) fuse.Status {
	for _, d := range departures {
		if sched.System.Wait(r.ctx, d.ended, relocationTimeout) {
			d.retriedThreadIDs.Store(threadID, nil)
		}
	}
	return staleStatus
}

// recordRetry notes that a thread resolves its path again after the kernel has moved its origins.
func (r *relocator) recordRetry(threadID uint32) {
	for key := range r.departures.Range {
		key.(*departure).retriedThreadIDs.Store(threadID, nil)
	}
}
