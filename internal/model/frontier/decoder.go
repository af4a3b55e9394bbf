package frontier

import (
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// decoder reads varints and remembers whether any input was malformed.
type decoder struct {
	input     []byte
	offset    int
	malformed bool
}

func (d *decoder) readNumber() uint64 {
	value, length := binary.Uvarint(d.input[d.offset:])
	if length <= 0 {
		d.malformed = true
		return 0
	}
	d.offset += length
	return value
}

func (d *decoder) readSet() Set {
	var previousEnd block.TransactionID
	count := d.readNumber()
	ranges := slices.Grow([]Range(nil), int(min(count, uint64(len(d.input)-d.offset))))
	for ; count > 0 && !d.malformed; count-- {
		first := previousEnd + block.TransactionID(d.readNumber())
		end := first + block.TransactionID(d.readNumber())
		if end <= first || len(ranges) > 0 && first <= previousEnd {
			d.malformed = true
		}
		ranges, previousEnd = append(ranges, Range{first, end}), end
	}
	return Set{ranges}
}

func (d *decoder) finish() error {
	if d.malformed || d.offset != len(d.input) {
		return errcode.Corrupt.Errorf("frontier of length=%d is malformed before offset=%d", len(d.input), d.offset)
	}
	return nil
}
