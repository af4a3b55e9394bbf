package buffer

import "cmp"

// FileRange is a payload that stays in the kernel's page cache until it is sent.
type FileRange struct {
	// Descriptor is open until Release, which the owner calls once.
	Descriptor int
	Offset     int64
	// Length counts the payload's bytes. If RunLength is not 0, the file has GapLength other bytes after each RunLength.
	Length, RunLength, GapLength int
	Release                      func()
}

// LocateRun returns the file offset of the payload's byte at position, and how many bytes from there are contiguous.
func (r FileRange) LocateRun(position int) (offset int64, length int) {
	runLength := cmp.Or(r.RunLength, r.Length)
	return r.Offset + int64(position+position/runLength*r.GapLength), min(runLength-position%runLength, r.Length-position)
}
