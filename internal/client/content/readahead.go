package content

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// readAheadIdleTimeout is how long a stream may make no progress before others take its share of the pool.
const readAheadIdleTimeout = time.Second

// readAheadPool bounds the blocks that all streams of a Client keep loaded for later reads.
//
// A window only holds references. The read itself starts a load by pointer, which joins the held one, so a stale or
// evicted window can cost time but cannot produce wrong bytes.
type readAheadPool struct {
	scheduler sched.Scheduler
	blocks    *blockio.Client
	capacity  int

	mutex sync.Mutex
	size  int
	// windows lists each *window that is not empty, least recently used first.
	windows list.List
}

// window is the blocks that one sequence of reads holds. The pool's mutex guards it.
type window struct {
	blocks  []heldBlock
	size    int
	usedAt  time.Duration
	element *list.Element
}

type heldBlock struct {
	index uint64
	id    block.ID
	size  int
	load  *blockio.Load
}

// holdBlock starts to load a block and keeps it in w. It returns false if that would exceed w's share of the pool.
func (p *readAheadPool) holdBlock(w *window, family block.FamilyID, index uint64, pointer block.Pointer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pointer.IsHole() || slices.ContainsFunc(w.blocks, func(held heldBlock) bool { return held.id == pointer.ID }) {
		return true
	}
	p.releaseBlocks(w, func(held uint64) bool { return held == index })
	w.usedAt = p.scheduler.Now()
	size := max(int(pointer.Length), block.MinSize)
	if w.element != nil {
		p.windows.MoveToBack(w.element)
	}
	for !p.canReserve(w, size) {
		if !p.evictIdleWindow(w.usedAt) {
			return false
		}
	}
	if w.element == nil {
		w.element = p.windows.PushBack(w)
	}
	w.blocks = append(w.blocks, heldBlock{index, pointer.ID, size, p.blocks.StartLoad(family, pointer)})
	w.size += size
	p.size += size
	return true
}

// canReserve keeps the last third of the pool for windows that are within an equal share of it.
func (p *readAheadPool) canReserve(w *window, size int) bool {
	if w.size > 0 && w.size+size > p.capacity/p.windows.Len() {
		return p.size+size <= p.capacity*2/3
	}
	return p.size+size <= p.capacity
}

func (p *readAheadPool) evictIdleWindow(now time.Duration) bool {
	oldest := p.windows.Front()
	if oldest == nil || now-oldest.Value.(*window).usedAt < readAheadIdleTimeout {
		return false
	}
	p.releaseBlocks(oldest.Value.(*window), func(uint64) bool { return true })
	return true
}

// trimWindow releases the blocks of w outside the indexes [first, end).
func (p *readAheadPool) trimWindow(w *window, first, end uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseBlocks(w, func(index uint64) bool { return index < first || index >= end })
}

func (p *readAheadPool) releaseWindow(w *window) { p.trimWindow(w, 0, 0) }

// releaseBlocks requires the mutex.
func (p *readAheadPool) releaseBlocks(w *window, isReleased func(index uint64) bool) {
	w.blocks = slices.DeleteFunc(w.blocks, func(held heldBlock) bool {
		if !isReleased(held.index) {
			return false
		}
		held.load.Release()
		w.size -= held.size
		p.size -= held.size
		return true
	})
	if len(w.blocks) == 0 && w.element != nil {
		p.windows.Remove(w.element)
		w.element = nil
	}
}

// skipHeldBlocks returns the index after the run of held blocks that starts at index.
func (p *readAheadPool) skipHeldBlocks(w *window, index uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, held := range w.blocks {
		if held.index == index {
			index++
		}
	}
	return index
}
