package block

import (
	"iter"
	"math/bits"
)

// filterBitsPerCRC lets fewer than 1% of other CRCs pass a CRCFilter.
const filterBitsPerCRC = 128

// CRCFilter is a set of CRCs with false positives.
type CRCFilter []uint64

// NewCRCFilter returns an empty filter for up to count CRCs.
func NewCRCFilter(count int) CRCFilter {
	return make(CRCFilter, 1<<bits.Len(uint(max(count, 1024)*filterBitsPerCRC/64-1)))
}

// Add inserts crc.
func (f CRCFilter) Add(crc uint32) { f[int(crc/64)&(len(f)-1)] |= 1 << (crc % 64) }

func (f CRCFilter) mayContain(crc uint32) bool { return f[int(crc/64)&(len(f)-1)]&(1<<(crc%64)) != 0 }

// RollingCRC computes the CRC of a window of fixed length at each offset, in constant time per byte.
type RollingCRC struct {
	windowLength int
	// removals has, for each byte, the term that cancels it when it leaves the window.
	removals [256]uint32
}

// NewRollingCRC returns the RollingCRC for windows as long as zeroWindow, which holds only zeros.
func NewRollingCRC(zeroWindow []byte) *RollingCRC {
	r := &RollingCRC{windowLength: len(zeroWindow)}
	zeroCRC := ComputeCRC(zeroWindow)
	// CRC32C is affine. Its constant term is that which keeps the CRC of a window of zeros unchanged.
	r.removals[0] = zeroCRC ^ castagnoli[byte(zeroCRC)] ^ zeroCRC>>8
	for bit := 1; bit < len(r.removals); bit *= 2 {
		term := ^ExtendCRC(^castagnoli[bit], zeroWindow)
		for lower := range bit {
			r.removals[bit+lower] = r.removals[lower] ^ term
		}
	}
	return r
}

// FindWindows yields the offset and CRC of each window that passes filter. The window at offset 0 is the start of
// outgoing. Step i removes outgoing[i] and appends incoming[i], so the last offset is len(incoming).
func (r *RollingCRC) FindWindows(outgoing, incoming []byte, filter CRCFilter) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		crc, table := ComputeCRC(outgoing[:r.windowLength]), castagnoli
		for offset, removed := range outgoing[:len(incoming)] {
			if filter.mayContain(crc) && !yield(offset, crc) {
				return
			}
			crc = table[byte(crc)] ^ (crc>>8 ^ (table[incoming[offset]] ^ r.removals[removed]))
		}
		if filter.mayContain(crc) {
			yield(len(incoming), crc)
		}
	}
}
