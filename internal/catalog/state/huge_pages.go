package state

import (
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
	memory := unsafe.Slice((*byte)(start), length*int(unsafe.Sizeof(*new(Element))))
	if offset := int(-uintptr(start) % hugePageSize); len(memory) >= offset+hugePageSize {
		aligned := memory[offset:][:(len(memory)-offset)/hugePageSize*hugePageSize]
		// The memory is zero, so dropping its small pages changes nothing. A kernel without huge pages refuses the first.
		if unix.Madvise(aligned, unix.MADV_HUGEPAGE) == nil {
			_ = unix.Madvise(aligned, unix.MADV_DONTNEED)
			for ; len(aligned) > 0; aligned = aligned[hugePageSize:] {
				aligned[0] = 0 // The page fault belongs to the allocation.
			}
		}
	}
	return elements
}

// startAllocation runs allocate in the background, because clearing a table takes milliseconds. Its result waits.
func startAllocation[Value any](allocate func() Value) func() Value {
	getValue := sync.OnceValue(allocate)
	go getValue()
	return getValue
}
