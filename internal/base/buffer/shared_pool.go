package buffer

import (
	"runtime"
	"slices"
	"sync"
)

// sharedPool is a sync.Pool with one stack for all processors. A sync.Pool keeps an item for each processor that no
// other can take, which for large buffers of many sizes adds up to gigabytes (journal/client-memory.md).
type sharedPool struct {
	mutex sync.Mutex
	// items is a stack, whose first oldCount entries have not been used since the last garbage collection.
	items    []any
	oldCount int
	// isTrimScheduled is set while the next garbage collection will call trimItems.
	isTrimScheduled bool
}

// Get returns the most recent item, or nil.
func (p *sharedPool) Get() (item any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.items) - 1; last >= 0 {
		item, p.items[last] = p.items[last], nil
		p.items, p.oldCount = p.items[:last], min(p.oldCount, last)
	}
	return item
}

// Put adds item.
func (p *sharedPool) Put(item any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.items = append(p.items, item)
	p.scheduleTrim()
}

// scheduleTrim requires the mutex.
func (p *sharedPool) scheduleTrim() {
	if !p.isTrimScheduled && len(p.items) > 0 {
		p.isTrimScheduled = true
		runtime.AddCleanup(new(*byte), (*sharedPool).trimItems, p)
	}
}

// trimItems drops the items that were unused for a whole garbage collection cycle.
func (p *sharedPool) trimItems() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.items = slices.Delete(p.items, 0, p.oldCount)
	p.oldCount, p.isTrimScheduled = len(p.items), false
	p.scheduleTrim()
}
