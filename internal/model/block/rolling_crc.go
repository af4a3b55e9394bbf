package block

import (
	"iter"
	"math/bits"
	"sync"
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

// rollingCRCs has a *RollingCRC for each window length in use, because building one takes nine passes over a window.
var rollingCRCs sync.Map

// GetRollingCRC returns the RollingCRC for windows as long as zeroWindow, which holds only zeros.
func GetRollingCRC(zeroWindow []byte) *RollingCRC {
	rolling, ok := rollingCRCs.Load(len(zeroWindow))
	if !ok {
		rolling, _ = rollingCRCs.LoadOrStore(len(zeroWindow), newRollingCRC(zeroWindow))
	}
	return rolling.(*RollingCRC)
}

func newRollingCRC(zeroWindow []byte) *RollingCRC {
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

// FindWindows yields the offset and CRC of each window from start on that passes filter. The window at offset 0 begins
// outgoing. Step i removes outgoing[i] and appends incoming[i], so the last offset is len(incoming).
func (r *RollingCRC) FindWindows(outgoing, incoming []byte, start int, filter CRCFilter) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		removedCount := min(start, r.windowLength)
		crc := ExtendCRC(ComputeCRC(outgoing[removedCount:r.windowLength]), incoming[start-removedCount:start])
		added, table := incoming[start:], castagnoli
		for step, removed := range outgoing[start:][:len(added)] {
			if filter.mayContain(crc) && !yield(start+step, crc) {
				return
			}
			crc = table[byte(crc)] ^ (crc>>8 ^ (table[added[step]] ^ r.removals[removed]))
		}
		if filter.mayContain(crc) {
			yield(len(incoming), crc)
		}
	}
}
