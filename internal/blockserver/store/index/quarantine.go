package index

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// quarantinePrefix sorts before suspectPrefix. To v0.1.0 a quarantined extent is waste, which compaction removes.
const quarantinePrefix = 'Q'

// SetQuarantine replaces the quarantined extents of a segment.
func (b *Batch) SetQuarantine(id segment.ID, extents []segment.Extent) {
	key := encodeNumberKey(quarantinePrefix, uint64(id))
	if len(extents) == 0 {
		b.delete(key)
		return
	}
	b.value = b.value[:0]
	for _, extent := range extents {
		b.value = appendNumbers(b.value, extent.Start, extent.Length())
	}
	b.set(key, b.value)
}

// LoadQuarantine returns the arguments of SetQuarantine. v0.1.0 may have removed those segments since.
func (x *Index) LoadQuarantine() (map[segment.ID][]segment.Extent, error) {
	iterator, err := x.db.NewIter(
		&pebble.IterOptions{LowerBound: []byte{quarantinePrefix}, UpperBound: []byte{quarantinePrefix + 1}})
	if err != nil {
		return nil, x.Fail(err)
	}
	extents := map[segment.ID][]segment.Extent{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		id := segment.ID(binary.BigEndian.Uint64(iterator.Key()[1:]))
		for d := (decoder{input: bytes.NewReader(iterator.Value())}); d.input.Len() > 0; {
			extents[id] = append(extents[id], d.readExtent())
		}
	}
	if err := iterator.Close(); err != nil {
		return nil, x.Fail(err)
	}
	return extents, nil
}
