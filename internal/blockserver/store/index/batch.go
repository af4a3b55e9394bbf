package index

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Batch collects changes that take effect atomically.
type Batch struct {
	index       *Index
	batch       *pebble.Batch
	key, value  []byte
	changedKeys []block.Key
}

// NewBatch returns an empty Batch, which the caller must commit.
func (x *Index) NewBatch() *Batch { return &Batch{index: x, batch: x.db.NewBatch()} }

// Pebble's Set and Delete can fail only on an indexed batch.
func (b *Batch) set(key, value []byte) { _ = b.batch.Set(key, value, nil) }
func (b *Batch) delete(key []byte)     { _ = b.batch.Delete(key, nil) }

// SetRow replaces the row of key. An Absent row deletes it.
func (b *Batch) SetRow(key block.Key, row Row) {
	b.changedKeys = append(b.changedKeys, key)
	b.key = appendRowKey(b.key[:0], key)
	if row.Status == Absent {
		b.delete(b.key)
		return
	}
	b.value = appendRow(b.value[:0], row)
	b.set(b.key, b.value)
}

// SetHeader replaces the Header.
func (b *Batch) SetHeader(header Header) {
	b.value = appendNumbers(b.value[:0], int64(header.LastSegment), int64(header.Revision),
		int64(header.HighestTransaction))
	b.value = appendRowKey(b.value, header.ScrubPosition)
	b.set([]byte{headerPrefix}, b.value)
}

// SetReplica replaces a partition's Replica.
func (b *Batch) SetReplica(partition block.PartitionID, replica Replica) {
	b.value = append(b.value[:0], replica.StateDigest[:]...)
	b.value = appendNumbers(b.value, replica.BlockCount, replica.MissingCount, replica.LiveBytes)
	if replica.IsUnaudited {
		b.value = appendNumbers(b.value, 1)
	}
	b.set(encodeNumberKey(replicaPrefix, uint64(partition)), b.value)
}

// DeleteReplica deletes a partition's Replica, but not its rows.
func (b *Batch) DeleteReplica(partition block.PartitionID) {
	b.delete(encodeNumberKey(replicaPrefix, uint64(partition)))
}

// SetSweepState stores an encoded sweep state under its digest.
func (b *Batch) SetSweepState(digest block.Digest, encoded []byte) {
	b.set(append([]byte{sweepStatePrefix}, digest[:]...), encoded)
}

// DeleteSweepState deletes the sweep state with digest.
func (b *Batch) DeleteSweepState(digest block.Digest) {
	b.delete(append([]byte{sweepStatePrefix}, digest[:]...))
}

// SetSegment replaces a segment's Space.
func (b *Batch) SetSegment(id segment.ID, space segment.Space) {
	var sealed int64
	if space.IsSealed {
		sealed = 1
	}
	b.value = appendNumbers(b.value[:0], space.Length, space.UsedBytes, sealed)
	for _, dead := range space.Dead {
		b.value = appendNumbers(b.value, dead.Start, dead.Length(), dead.PunchedBytes)
	}
	b.set(encodeNumberKey(segmentPrefix, uint64(id)), b.value)
}

// DeleteSegment deletes a segment's Space.
func (b *Batch) DeleteSegment(id segment.ID) { b.delete(encodeNumberKey(segmentPrefix, uint64(id))) }

// Commit makes the changes visible, but not durable. Any error is a failure of the index.
func (b *Batch) Commit() error {
	defer b.batch.Close()
	defer b.index.cache.invalidateRows(b.changedKeys)
	if err := b.batch.Commit(pebble.NoSync); err != nil {
		return b.index.Fail(err)
	}
	return b.index.Err()
}

func encodeNumberKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func appendNumbers(output []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		output = binary.AppendUvarint(output, uint64(number))
	}
	return output
}
