package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// These prefixes sort after rowPrefix.
const (
	sweepStatePrefix = 'f'
	headerPrefix     = 'h'
	replicaPrefix    = 'p'
	segmentPrefix    = 's'
)

// Header holds the values that exist once per store. Only a completely built index has one.
type Header struct {
	// LastSegment is the highest segment ID that the index has accounted for.
	LastSegment segment.ID
	// Revision is the highest catalog revision seen.
	Revision uint64
	// HighestTransaction is at least the transaction of every row.
	HighestTransaction block.TransactionID
	// ScrubPosition holds the position of periodic scrubbing in its Family. v0.1.0 uses the whole key.
	ScrubPosition block.Key
}

// Replica is the durable part of a partition replica.
type Replica struct {
	// StateDigest names the replica's sweep state.
	StateDigest                         block.Digest
	BlockCount, MissingCount, LiveBytes int64
	// IsUnaudited means that the partition may have lost blocks for which no sweep has added missing rows yet.
	IsUnaudited bool
}

// Metadata is everything in the index but the block rows.
type Metadata struct {
	// Header is nil if the index is new or its rebuild was interrupted.
	Header      *Header
	Replicas    map[block.PartitionID]Replica
	SweepStates map[block.Digest]frontier.SweepState
	Segments    map[segment.ID]segment.Space
}

// LoadMetadata reads the Metadata. It returns errcode.Corrupt if the index must be deleted and rebuilt.
func (x *Index) LoadMetadata() (Metadata, error) {
	metadata := Metadata{
		Replicas:    map[block.PartitionID]Replica{},
		SweepStates: map[block.Digest]frontier.SweepState{},
		Segments:    map[segment.ID]segment.Space{},
	}
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{rowPrefix + 1}})
	if err != nil {
		return Metadata{}, x.Fail(err)
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if err := metadata.decodeEntry(iterator.Key(), iterator.Value()); err != nil {
			defer iterator.Close()
			return Metadata{}, x.reportCorruption(fmt.Errorf("entry with key=%x: %w", iterator.Key(), err))
		}
	}
	if err := iterator.Close(); err != nil {
		return Metadata{}, x.Fail(err)
	}
	return metadata, nil
}

func (m *Metadata) decodeEntry(key, value []byte) error {
	d := decoder{input: bytes.NewReader(value)}
	switch key[0] {
	case headerPrefix:
		m.Header = &Header{
			LastSegment: segment.ID(d.readNumber()), Revision: uint64(d.readNumber()),
			HighestTransaction: block.TransactionID(d.readNumber()), ScrubPosition: d.readOptionalKey(),
		}
	case replicaPrefix:
		m.Replicas[block.PartitionID(binary.BigEndian.Uint64(key[1:]))] = Replica{
			StateDigest: d.readDigest(), BlockCount: d.readNumber(), MissingCount: d.readNumber(), LiveBytes: d.readNumber(),
			IsUnaudited: d.input.Len() > 0 && d.readNumber() != 0,
		}
	case sweepStatePrefix:
		m.SweepStates[block.Digest(key[1:])], d.err = frontier.DecodeSweepState(value)
	case segmentPrefix:
		m.Segments[segment.ID(binary.BigEndian.Uint64(key[1:]))] = d.readSpace()
	default:
		return fmt.Errorf("unknown prefix %q", key[0])
	}
	return d.err
}

// decoder reads the fields of one value and keeps the first error.
type decoder struct {
	input *bytes.Reader
	err   error
}

func (d *decoder) readNumber() int64 {
	number, err := binary.ReadUvarint(d.input)
	d.err = cmp.Or(d.err, err)
	return int64(number)
}

func (d *decoder) readOptionalKey() block.Key {
	if d.input.Len() == 0 {
		return block.Key{}
	}
	encoded := make([]byte, rowKeySize)
	_, err := io.ReadFull(d.input, encoded)
	d.err = cmp.Or(d.err, err)
	return decodeRowKey(encoded)
}

func (d *decoder) readDigest() (digest block.Digest) {
	_, err := io.ReadFull(d.input, digest[:])
	d.err = cmp.Or(d.err, err)
	return digest
}

func (d *decoder) readExtent() segment.Extent {
	start := d.readNumber()
	return segment.Extent{Start: start, End: start + d.readNumber()}
}

func (d *decoder) readSpace() segment.Space {
	space := segment.Space{Length: d.readNumber(), UsedBytes: d.readNumber(), IsSealed: d.readNumber() != 0}
	for d.input.Len() > 0 {
		space.Dead = append(space.Dead, segment.DeadExtent{Extent: d.readExtent(), PunchedBytes: d.readNumber()})
	}
	return space
}
