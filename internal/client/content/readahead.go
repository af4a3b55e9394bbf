package content

import (
	"container/list"
	"math"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
)

const (
	// readAheadIdleTimeout is how long a stream may make no progress before others take its share of the pool. One that
	// has paused before gets up to maxReadAheadPause more.
	readAheadIdleTimeout = time.Second
	maxReadAheadPause    = 30 * time.Second
	// A client loads minAllowance ahead, plus what it has downloaded in about the last allowancePeriod. A request
	// therefore waits for a slow link only briefly, and a fast one keeps many disks busy.
	minAllowance    = 8 << 20
	allowancePeriod = 250 * time.Millisecond
	// maxWindowBlocks bounds a window of small blocks.
	maxWindowBlocks = 64
)

// readAheadPool bounds the bytes that all streams of a Client keep loaded for later reads.
//
// A window only holds references. The read itself starts a fetch by capability, which joins the held one, so a stale or
// evicted window can cost time but cannot produce wrong bytes.
type readAheadPool struct {
	scheduler sched.Scheduler
	blocks    *blockio.Client
	capacity  int64

	mutex sync.Mutex
	size  int64
	// windows lists each *window that is not empty, least recently used first.
	windows list.List
	// recentBytes is the exponentially decayed sum of the downloadedBytes that were counted up to measuredAt.
	recentBytes     float64
	downloadedBytes uint64
	measuredAt      time.Duration
}

// window is the fetches that one sequence of reads holds. The pool's mutex guards it.
type window struct {
	// fetches is ascending.
	fetches []heldFetch
	size    int64
	isUsed  bool
	usedAt  time.Duration
	// pause is the longest recent time between two reads, which is long if many files are read in turn.
	pause   time.Duration
	element *list.Element
}

type heldFetch struct {
	Extent
	fetch blockio.Fetch
}

// findEnd returns the offset, at least readOffset, from which w holds nothing.
func (w *window) findEnd(readOffset int64) int64 {
	if len(w.fetches) == 0 {
		return readOffset
	}
	return max(readOffset, w.fetches[len(w.fetches)-1].End())
}

// planExtension returns the next extent of one slot that w should hold for a reader at offset, or an empty extent.
func (p *readAheadPool) planExtension(w *window, offset int64, expected prediction, blockSize int64) Extent {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	p.evictIdleWindows(now, blockSize)
	start, share := w.findEnd(offset), p.capacity/int64(max(1, p.windows.Len()))
	heldLength, slotRemainder := start-offset, blockSize-start%blockSize
	if expected.isFinal {
		slotRemainder = min(slotRemainder, expected.End()-start)
	}
	// Half of the share is left for the next request, so that it overlaps the reads of this one.
	length := min(slotRemainder, expected.End()-start, share/2)
	// Each request costs a seek, so a part of a slot is requested only if it at least doubles the held bytes.
	if length <= 0 || length < min(slotRemainder, heldLength) || !p.canReserve(w, length) {
		return Extent{}
	}
	if heldLength > 0 {
		allowance := p.measureAllowance(now)
		if heldLength >= min(allowance, maxWindowBlocks*blockSize) || int64(p.blocks.GetPendingBytes()) >= allowance {
			return Extent{}
		}
	}
	return Extent{start, length}
}

// measureAllowance returns how many bytes may be loading, and how far ahead of a reader.
func (p *readAheadPool) measureAllowance(now time.Duration) int64 {
	if periodCount := float64(now-p.measuredAt) / float64(allowancePeriod); periodCount > 0 {
		downloadedBytes := p.blocks.Statistics().DownloadedBytes
		bytesPerPeriod := float64(downloadedBytes-p.downloadedBytes) / periodCount
		p.recentBytes += (p.recentBytes - bytesPerPeriod) * math.Expm1(-periodCount)
		p.downloadedBytes, p.measuredAt = downloadedBytes, now
	}
	return minAllowance + int64(p.recentBytes)
}

// canReserve keeps the last quarter of the pool for windows that are within an equal share of it.
func (p *readAheadPool) canReserve(w *window, size int64) bool {
	if w.size > 0 && w.size+size > p.capacity/int64(p.windows.Len()) {
		return p.size+size <= p.capacity*3/4
	}
	return p.size+size <= p.capacity
}

// holdExtent adds the result of startFetch to w, unless a concurrent read has invalidated the plan for extent.
func (p *readAheadPool) holdExtent(w *window, extent Extent, startFetch func() blockio.Fetch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if w.findEnd(extent.Offset) > extent.Offset || !p.canReserve(w, extent.Length) {
		return
	}
	if w.element == nil {
		w.element = p.windows.PushBack(w)
	}
	w.fetches = append(w.fetches, heldFetch{extent, startFetch()})
	w.size += extent.Length
	p.size += extent.Length
}

// evictIdleWindows releases the least recently used windows while they are idle, and either occupy half of the pool
// or leave each window a share of less than two blocks.
func (p *readAheadPool) evictIdleWindows(now time.Duration, blockSize int64) {
	for max(p.size, int64(p.windows.Len())*blockSize) > p.capacity/2 {
		oldest := p.windows.Front().Value.(*window)
		if now-oldest.usedAt < readAheadIdleTimeout+min(4*oldest.pause, maxReadAheadPause) {
			return
		}
		p.releaseFetches(oldest, math.MaxInt64)
	}
}

// advanceWindow marks w as used, and releases its fetches that end by offset.
func (p *readAheadPool) advanceWindow(w *window, offset int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	if w.isUsed {
		w.pause = max(now-w.usedAt, w.pause-w.pause/64)
	}
	w.isUsed, w.usedAt = true, now
	if p.releaseFetches(w, offset); w.element != nil {
		p.windows.MoveToBack(w.element)
	}
}

func (p *readAheadPool) releaseWindow(w *window) { p.advanceWindow(w, math.MaxInt64) }

// releaseFetches requires the mutex.
func (p *readAheadPool) releaseFetches(w *window, offset int64) {
	for len(w.fetches) > 0 && w.fetches[0].End() <= offset {
		w.fetches[0].fetch.Release()
		w.size -= w.fetches[0].Length
		p.size -= w.fetches[0].Length
		w.fetches[0], w.fetches = heldFetch{}, w.fetches[1:]
	}
	if len(w.fetches) == 0 && w.element != nil {
		p.windows.Remove(w.element)
		w.element = nil
	}
}
