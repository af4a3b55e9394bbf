package state

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// allocateTable is make for memory without pointers that is accessed at random. It asks for huge pages, because most
// of the applier's reads otherwise miss the TLB as well as the caches (journal/applier-cost.md).
func allocateTable[Element any](length int) []Element {
	elements := make([]Element, length)
	start := unsafe.Pointer(unsafe.SliceData(elements))
	aligned := adviseHugePages(unsafe.Slice((*byte)(start), length*int(unsafe.Sizeof(*new(Element)))))
	if len(aligned) > 0 {
		_ = unix.Madvise(aligned, unix.MADV_DONTNEED) // The memory is zero, so dropping its small pages changes nothing.
	}
	for ; len(aligned) > 0; aligned = aligned[hugePageSize:] {
		aligned[0] = 0 // The page fault belongs to the allocation.
	}
	return elements
}

// adviseHugePages returns the part of memory that can have huge pages. It is empty if the kernel has none.
func adviseHugePages(memory []byte) (aligned []byte) {
	offset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % hugePageSize)
	if len(memory) < offset+hugePageSize {
		return nil
	}
	aligned = memory[offset:][:(len(memory)-offset)/hugePageSize*hugePageSize]
	if unix.Madvise(aligned, unix.MADV_HUGEPAGE) != nil {
		return nil
	}
	return aligned
}

// UseHugePagesForHeap is for the start of a replica's process. Go reuses the addresses of a freed object before it maps
// others, and the kernel keeps the advice for them. The object's pages are never touched.
func UseHugePagesForHeap() {
	adviseHugePages(make([]byte, 2*ComputeCacheSize()))
	runtime.GC()
}

// startAllocation runs allocate in the background, because clearing a table takes milliseconds. Its result waits.
func startAllocation[Value any](allocate func() Value) func() Value {
	getValue := sync.OnceValue(allocate)
	go getValue()
	return getValue
}
