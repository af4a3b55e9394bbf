package index

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	rowPrefix  = 'b'
	rowKeySize = 25
	// A row's value is empty, a content description, or a content description and a location.
	contentSize  = 24
	locationSize = 18
)

// Status says what the index knows about a key.
type Status uint8

// The statuses of a key.
const (
	// Absent means that there is no row.
	Absent Status = iota
	// Missing means that the block may be live and the store has no intact copy.
	Missing
	// Present means that the row references a record.
	Present
)

// Location is the position of a record.
type Location struct {
	Segment segment.ID
	Offset  int64
	Padding uint16
	// IsChunked is encoded as one more byte.
	IsChunked bool
}

// Row is the index's entry for one key. The zero Row is Absent.
type Row struct {
	Status Status
	// Pointer is a hole if the store has never held the content.
	Pointer block.Pointer
	// Location is zero unless the row is Present.
	Location
}

func appendRowKey(output []byte, key block.Key) []byte {
	output = binary.BigEndian.AppendUint32(append(output, rowPrefix), uint32(key.Partition))
	output = binary.BigEndian.AppendUint64(output, uint64(key.Family))
	output = binary.BigEndian.AppendUint64(output, uint64(key.Transaction))
	return binary.BigEndian.AppendUint32(output, key.Sequence)
}

func encodeRowKey(key block.Key) []byte { return appendRowKey(make([]byte, 0, rowKeySize), key) }

func decodeRowKey(input []byte) block.Key {
	return block.Key{
		Family: block.FamilyID(binary.BigEndian.Uint64(input[5:])),
		ID: block.ID{
			Partition:   block.PartitionID(binary.BigEndian.Uint32(input[1:])),
			Transaction: block.TransactionID(binary.BigEndian.Uint64(input[13:])),
			Sequence:    binary.BigEndian.Uint32(input[21:]),
		},
	}
}

func appendRow(output []byte, row Row) []byte {
	if !row.Pointer.IsHole() {
		output = binary.LittleEndian.AppendUint32(output, row.Pointer.Length)
		output = binary.LittleEndian.AppendUint32(output, row.Pointer.CRC)
		output = append(output, row.Pointer.Digest[:]...)
	}
	if row.Status == Present {
		output = binary.LittleEndian.AppendUint64(output, uint64(row.Segment))
		output = binary.LittleEndian.AppendUint64(output, uint64(row.Offset))
		output = binary.LittleEndian.AppendUint16(output, row.Padding)
	}
	if row.IsChunked {
		output = append(output, 1)
	}
	return output
}

func (x *Index) decodeRow(key block.Key, value []byte) (Row, error) {
	row := Row{Status: Missing}
	switch len(value) {
	case contentSize + locationSize, contentSize + locationSize + 1:
		row.Status = Present
		row.Location = Location{
			Segment:   segment.ID(binary.LittleEndian.Uint64(value[contentSize:])),
			Offset:    int64(binary.LittleEndian.Uint64(value[contentSize+8:])),
			Padding:   binary.LittleEndian.Uint16(value[contentSize+16:]),
			IsChunked: len(value) > contentSize+locationSize,
		}
		fallthrough
	case contentSize:
		row.Pointer = block.Pointer{
			ID:     key.ID,
			Length: binary.LittleEndian.Uint32(value),
			CRC:    binary.LittleEndian.Uint32(value[4:]),
			Digest: block.Digest(value[8:contentSize]),
		}
	case 0:
	default:
		return Row{}, x.reportCorruption(fmt.Errorf("row of block %s has %d bytes", key, len(value)))
	}
	return row, nil
}

// GetRow returns the row of key. Any error is a failure of the index.
func (x *Index) GetRow(key block.Key) (Row, error) {
	value, closer, err := x.db.Get(encodeRowKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return Row{}, nil
	}
	if err != nil {
		return Row{}, x.Fail(err)
	}
	defer closer.Close()
	return x.decodeRow(key, value)
}

// Cursor iterates over a snapshot of one partition's rows. It starts unpositioned. An error ends the iteration, so the
// caller must check the result of Close before it concludes that there are no more rows.
type Cursor struct {
	// Key and Row describe the current row if IsValid.
	Key     block.Key
	Row     Row
	IsValid bool

	index    *Index
	iterator *pebble.Iterator
}

// NewCursor takes a snapshot of a partition's rows.
func (x *Index) NewCursor(partition block.PartitionID) (*Cursor, error) {
	lower := encodeRowKey(block.Key{ID: block.ID{Partition: partition}})
	upper := encodeRowKey(block.Key{ID: block.ID{Partition: partition + 1}})
	if partition+1 == 0 {
		upper = []byte{rowPrefix + 1}
	}
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, x.Fail(err)
	}
	return &Cursor{index: x, iterator: iterator}, nil
}

// Seek moves to the first row at or after key.
func (c *Cursor) Seek(key block.Key) { c.loadRow(c.iterator.SeekGE(encodeRowKey(key))) }

// SeekAfter moves to the first row after key.
func (c *Cursor) SeekAfter(key block.Key) { c.loadRow(c.iterator.SeekGE(append(encodeRowKey(key), 0))) }

// Next moves to the following row.
func (c *Cursor) Next() { c.loadRow(c.iterator.Next()) }

func (c *Cursor) loadRow(exists bool) {
	var err error
	if exists {
		c.Key = decodeRowKey(c.iterator.Key())
		c.Row, err = c.index.decodeRow(c.Key, c.iterator.Value())
	}
	c.IsValid = exists && err == nil
}

// Close releases the snapshot, and returns an error if the iteration may have ended early.
func (c *Cursor) Close() error {
	if err := c.iterator.Close(); err != nil {
		return c.index.Fail(err)
	}
	return c.index.Err()
}
