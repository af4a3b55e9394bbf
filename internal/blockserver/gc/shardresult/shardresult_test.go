package shardresult

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var sampleCoverage = &Coverage{
	Partitions: []block.PartitionID{1, 7}, Marked: []block.FamilyID{5, 1 << 60}, Skipped: []block.FamilyID{5},
}

func makeKeys(count int) []block.Key {
	keys := make([]block.Key, count)
	for index := range keys {
		keys[index] = block.Key{Family: 5, ID: block.ID{Transaction: 9, Sequence: uint32(index), Partition: 1}}
	}
	return keys
}

func encodeResult(t require.TestingT, attempt uint64, maxChunkSize int, batches ...[]block.Key) [][]byte {
	var chunks [][]byte
	encoder := Encoder{
		Shard: &protocol.ShardID{Cycle: &protocol.CycleID{Number: 3}}, Attempt: attempt, MaxChunkSize: maxChunkSize,
		Send: func(_ context.Context, chunk []byte) error {
			chunks = append(chunks, chunk)
			return nil
		},
	}
	for _, batch := range batches {
		require.NoError(t, encoder.WriteKeys(context.Background(), batch, nil))
	}
	require.NoError(t, encoder.WriteKeys(context.Background(), nil, sampleCoverage))
	return chunks
}

func decodeResult(chunks [][]byte) (keys []block.Key, coverage *Coverage, err error) {
	var verifier Verifier
	var runs []*gcpb.Run
	for _, encoded := range chunks {
		chunk, err := DecodeChunk(encoded)
		if err != nil {
			return nil, nil, err
		}
		if coverage, err = verifier.AddChunk(chunk); err != nil {
			return nil, nil, err
		}
		runs = append(runs, chunk.Runs...)
	}
	for key, err := range MergeRuns(runs) {
		if err != nil {
			return nil, nil, err
		}
		keys = append(keys, key)
	}
	return keys, coverage, nil
}

func sortDistinct(keys []block.Key) []block.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), block.Key.Compare))
}

func appendCRC(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(body), block.ComputeCRC(body))
}

func TestOverlappingBatchesRoundTripInBoundedChunks(t *testing.T) {
	number := rapid.OneOf(rapid.Uint64Range(1, 3), rapid.Uint64Min(1))
	key := rapid.Custom(func(t *rapid.T) block.Key {
		return block.Key{Family: block.FamilyID(number.Draw(t, "family")), ID: block.ID{
			Transaction: block.TransactionID(number.Draw(t, "transaction")),
			Sequence:    uint32(number.Draw(t, "sequence")),
			Partition:   block.PartitionID(rapid.IntRange(0, 3).Draw(t, "partition")),
		}}
	})
	rapid.Check(t, func(t *rapid.T) {
		batches := rapid.SliceOf(rapid.Map(rapid.SliceOf(key), sortDistinct)).Draw(t, "batches")
		maxChunkSize := rapid.IntRange(1, 200).Draw(t, "maxChunkSize")
		chunks := encodeResult(t, 1, maxChunkSize, batches...)
		for _, chunk := range chunks {
			require.Less(t, len(chunk), maxChunkSize+80)
		}
		keys, coverage, err := decodeResult(chunks)
		require.NoError(t, err)
		require.Equal(t, sampleCoverage, coverage)
		require.Equal(t, sortDistinct(slices.Concat(batches...)), keys)
	})
}

func TestR9ResultWithoutOneChunkHasNoCoverage(t *testing.T) {
	chunks := encodeResult(t, 1, 64, makeKeys(100))
	for index := range chunks {
		_, coverage, _ := decodeResult(slices.Delete(slices.Clone(chunks), index, index+1))
		require.Nil(t, coverage, "without chunk %d", index)
	}
}

func TestR9ChunksOfTwoAttemptsDoNotCombine(t *testing.T) {
	chunks := encodeResult(t, 1, 64, makeKeys(100))
	chunks[1] = encodeResult(t, 2, 64, makeKeys(100))[1]
	_, _, err := decodeResult(chunks)
	require.ErrorContains(t, err, "checksum")
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	chunk := encodeResult(t, 1, 64, makeKeys(10))[0]
	for bit := range 8 * len(chunk) {
		damaged := slices.Clone(chunk)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := DecodeChunk(damaged)
		require.ErrorIs(t, err, errcode.Corrupt)
	}
}

func TestUnknownFormatVersionIsRefusedByName(t *testing.T) {
	_, err := DecodeChunk(appendCRC([]byte{2}))
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "format version 2")
}

// The input gets a valid CRC, so that mutations reach the decoders behind it.
func FuzzDecodeChunk(f *testing.F) {
	for _, chunk := range slices.Concat(encodeResult(f, 1, 64, makeKeys(30)), encodeResult(f, 1, 64)) {
		f.Add(chunk[:len(chunk)-crcSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		keys, coverage, err := decodeResult([][]byte{appendCRC(body)})
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.Corrupt, errcode.UnsupportedVersion}, errcode.Classify(err))
			return
		}
		require.Equal(t, sortDistinct(keys), keys)
		if coverage != nil {
			require.IsIncreasing(t, coverage.Partitions)
			require.IsIncreasing(t, coverage.Marked)
			require.IsIncreasing(t, coverage.Skipped)
		}
	})
}
