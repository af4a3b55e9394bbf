package index

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// suspectPrefix sorts before rowPrefix, where v0.1.0 reads nothing. To that release a suspect row is a present one.
const suspectPrefix = 'a'

func encodeSuspectKey(key block.Key) []byte {
	encoded := encodeRowKey(key)
	encoded[0] = suspectPrefix
	return encoded
}

// SetSuspect records that a read of the record of row has failed.
func (b *Batch) SetSuspect(key block.Key, row Row) { b.set(encodeSuspectKey(key), appendRow(nil, row)) }

// DeleteSuspect reverses SetSuspect.
func (b *Batch) DeleteSuspect(key block.Key) { b.delete(encodeSuspectKey(key)) }

// LoadSuspects returns the arguments of SetSuspect. v0.1.0 may have replaced those rows since.
func (x *Index) LoadSuspects() (map[block.Key]Row, error) {
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{suspectPrefix}, UpperBound: []byte{rowPrefix}})
	if err != nil {
		return nil, x.Fail(err)
	}
	suspects, cursor := map[block.Key]Row{}, &Cursor{index: x, iterator: iterator}
	for cursor.loadRow(iterator.First()); cursor.IsValid; cursor.Next() {
		suspects[cursor.Key] = cursor.Row
	}
	return suspects, cursor.Close()
}
