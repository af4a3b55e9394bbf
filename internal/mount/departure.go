package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// departure is a running or recent relocation by the poll, just before which the kernel may have resolved a "..".
type departure struct {
	origin           *kernelInode
	oldPath, newPath string
	hasEnded         atomic.Bool
	// retriedThreadIDs holds the threads that were made to resolve their path again after the end.
	retriedThreadIDs sync.Map
}

// recordDeparture keeps a departure of origin until shortly after the caller has called endDeparture.
func (r *relocator) recordDeparture(origin *kernelInode, newPath string) (endDeparture func()) {
	d := &departure{origin: origin, oldPath: r.inodes.getPath(origin), newPath: newPath}
	r.departures.Store(d, nil)
	return func() {
		d.hasEnded.Store(true)
		time.AfterFunc(2*relocationTimeout, func() { r.departures.Delete(d) })
	}
}

// overlapsDeparture reports whether the thread's working directory may have left the request's directory after the
// kernel resolved the request's path. It reports false if the thread has that directory open.
func (r *relocator) overlapsDeparture(in *fuse.InHeader) (overlaps bool) {
	for key := range r.departures.Range {
		d, directory := key.(*departure), r.inodes.getInode(in.NodeId)
		base := r.inodes.getPath(directory)
		if base == d.oldPath || !limits.ContainsPath(base, d.oldPath) || limits.ContainsPath(base, d.newPath) ||
			r.findDirectory(getProcPath(int(in.Pid), "cwd")) != d.origin ||
			slices.Contains(r.listOpenDirectories(in.Pid, -1), directory) {
			continue
		}
		if !d.hasEnded.Load() {
			overlaps = true
		} else if _, hasRetried := d.retriedThreadIDs.LoadOrStore(in.Pid, nil); !hasRetried {
			overlaps = true // The loop continues, because the kernel retries only once for all departures.
		}
	}
	return overlaps
}
