// Package shardresult encodes the live keys that one attempt at a shard found for one server.
//
// A result is a sequence of bounded chunks. The last has a trailer with the coverage, the key count and a checksum, so
// an empty result differs from a truncated or absent one (R9). docs/internals/formats/gc.md describes the encoding.
package shardresult

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
)

const (
	formatVersion = 1
	crcSize       = 4
)

// Coverage states what a complete result speaks for. Each list is ascending.
type Coverage struct {
	// Partitions are those for which the result has every live key of the shard.
	Partitions []block.PartitionID
	// Marked are the marked families that begin in the shard. The list is empty in a full pass.
	Marked []block.FamilyID
	// Skipped are the families whose live keys are incomplete.
	Skipped []block.FamilyID
}

func encodeChunk(chunk *gcpb.Chunk) ([]byte, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, chunk)
	return binary.LittleEndian.AppendUint32(encoded, block.ComputeCRC(encoded)), err
}

// DecodeChunk checks one chunk's CRC and format version. The chunk does not alias encoded.
func DecodeChunk(encoded []byte) (*gcpb.Chunk, error) {
	end := len(encoded) - crcSize
	if end < 1 || block.ComputeCRC(encoded[:end]) != binary.LittleEndian.Uint32(encoded[end:]) {
		return nil, errcode.Corrupt.Errorf("shard result chunk of %d bytes fails its CRC", len(encoded))
	}
	if encoded[0] != formatVersion {
		return nil, errcode.UnsupportedVersion.Errorf("shard result has format version %d, expected %d",
			encoded[0], formatVersion)
	}
	chunk := &gcpb.Chunk{}
	if err := proto.Unmarshal(encoded[1:end], chunk); err != nil {
		return nil, errcode.Corrupt.Errorf("decode shard result chunk: %w", err)
	}
	return chunk, nil
}

// totals accumulate the count and the checksum of a result.
type totals struct {
	chunkCount uint32
	keyCount   uint64
	checksum   uint32
}

// addChunk includes the chunk's identity in the checksum, so chunks of different attempts never form a result.
func (t *totals) addChunk(chunk *gcpb.Chunk) {
	cycle := chunk.Shard.GetCycle()
	numbers := make([]byte, 0, 8*(5+2*len(chunk.Runs)))
	numbers = appendNumbers(numbers, cycle.GetNumber(), cycle.GetNonce(), uint64(chunk.Shard.GetIndex()),
		chunk.Attempt, uint64(chunk.Index))
	for _, run := range chunk.Runs {
		numbers = appendNumbers(numbers, uint64(run.Partition), uint64(run.KeyCount))
		t.checksum = block.ExtendCRC(t.checksum, run.Keys)
		t.keyCount += uint64(run.KeyCount)
	}
	t.checksum = block.ExtendCRC(t.checksum, numbers)
	t.chunkCount++
}

func appendNumbers(output []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		output = binary.LittleEndian.AppendUint64(output, number)
	}
	return output
}

// Verifier checks the chunks of one result, in order. The zero value expects the first chunk.
type Verifier struct{ totals totals }

// GetChunkCount returns the number of chunks accepted, which is the index of the next.
func (v *Verifier) GetChunkCount() uint32 { return v.totals.chunkCount }

// AddChunk returns the result's coverage if chunk completes it, and nil if more must follow. An error leaves the
// Verifier unchanged.
func (v *Verifier) AddChunk(chunk *gcpb.Chunk) (*Coverage, error) {
	if chunk.Index != v.totals.chunkCount {
		return nil, errcode.Corrupt.Errorf("shard result chunk has index=%d, expected %d", chunk.Index, v.totals.chunkCount)
	}
	sum := v.totals
	sum.addChunk(chunk)
	trailer := chunk.Trailer
	if trailer == nil {
		v.totals = sum
		return nil, nil
	}
	if sum.keyCount != trailer.KeyCount || sum.checksum != trailer.Checksum {
		return nil, errcode.Corrupt.Errorf("shard result has key_count=%d checksum=%08x, expected key_count=%d checksum=%08x",
			sum.keyCount, sum.checksum, trailer.KeyCount, trailer.Checksum)
	}
	partitions, partitionsOK := decodeDeltas[block.PartitionID](trailer.PartitionDeltas)
	marked, markedOK := decodeDeltas[block.FamilyID](trailer.MarkedFamilyDeltas)
	skipped, skippedOK := decodeDeltas[block.FamilyID](trailer.SkippedFamilyDeltas)
	if !partitionsOK || !markedOK || !skippedOK {
		return nil, errcode.Corrupt.Errorf("shard result has a coverage list that is not ascending")
	}
	v.totals = sum
	return &Coverage{Partitions: partitions, Marked: marked, Skipped: skipped}, nil
}

func encodeDeltas[T ~uint32 | ~uint64](values []T) []uint64 {
	deltas := make([]uint64, len(values))
	var previous T
	for index, value := range values {
		deltas[index], previous = uint64(value-previous), value
	}
	return deltas
}

// decodeDeltas returns false unless the values are positive and strictly ascending.
func decodeDeltas[T ~uint32 | ~uint64](deltas []uint64) ([]T, bool) {
	var values []T
	var previous T
	for _, delta := range deltas {
		if delta == 0 || delta > uint64(^previous) {
			return nil, false
		}
		previous += T(delta)
		values = append(values, previous)
	}
	return values, true
}
