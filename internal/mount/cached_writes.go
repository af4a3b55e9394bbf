package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// Before Linux 6.6 writers use the page cache. The kernel copies a write to a complete page, and unlocks that before it
// sends the WRITE. If an invalidation and a READ come between the two, the page has the old bytes again. The WRITE must
// then drop it, but cannot do so always: the kernel keeps an incomplete page locked until the reply.

const (
	// maxPageReadCount exceeds the number of READ requests that can overtake one WRITE.
	maxPageReadCount = 256
	// lockedPageTimeout breaks the deadlock if a page was dropped after its READ, and so is locked by the WRITE.
	lockedPageTimeout = 250 * time.Millisecond
)

// pageReads holds the ranges that an inode's pages were filled from since its last write or complete invalidation.
type pageReads struct {
	mutex  sync.Mutex
	ranges []cowstore.Range
	// totalCount includes the removed ranges.
	totalCount int
}

func (r *pageReads) addRead(read cowstore.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ranges = append(r.ranges[max(0, len(r.ranges)-maxPageReadCount):], read)
	r.totalCount++
}

// takeOverlap removes all ranges, and reports whether one overlaps written.
func (r *pageReads) takeOverlap(written cowstore.Range) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	overlaps := len(byterange.Clip(r.ranges, written.Offset, written.Offset+written.Length)) > 0
	r.ranges = nil
	return overlaps
}

// dropPages invalidates all pages and the attributes of n.
func (v *volume) dropPages(n *kernelInode) {
	r := &n.cache.reads
	r.mutex.Lock()
	earlierCount := r.totalCount
	r.mutex.Unlock()
	v.server.InodeNotify(n.id, 0, 0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ranges = slices.Delete(r.ranges, 0, max(0, len(r.ranges)-(r.totalCount-earlierCount)))
}

// invalidateCachedWrite is invalidateWrite for a write that a READ may have overtaken.
func (h *fileHandler) invalidateCachedWrite(handle *fileHandle, update *cacheUpdate) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		h.invalidateWrite(handle, handle.inode.id, update)
	}()
	select {
	case <-done:
	case <-time.After(lockedPageTimeout):
	}
}
