package shardresult

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Upper bounds of the encoded size of a run without its keys, and of one key.
const (
	runOverhead = 24
	maxKeySize  = 25
)

// Encoder produces the chunks of one result. It buffers nothing between calls, and is unusable after an error.
type Encoder struct {
	Shard   *protocol.ShardID
	Attempt uint64
	// MaxChunkSize bounds the runs of a chunk, in bytes. A chunk exceeds it by at most one key and the trailer.
	MaxChunkSize int
	// Send receives each encoded chunk, in order.
	Send func(ctx context.Context, chunk []byte) error

	totals totals
}

// WriteKeys sends keys, which are in strictly ascending order. Keys of different calls may overlap. A non-nil coverage
// completes the result.
func (e *Encoder) WriteKeys(ctx context.Context, keys []block.Key, coverage *Coverage) error {
	for len(keys) > 0 || coverage != nil {
		chunk := &gcpb.Chunk{Shard: e.Shard, Attempt: e.Attempt, Index: e.totals.chunkCount}
		// With many partitions a run has only a few keys, so the runs of a chunk share one allocation.
		unused := make([]byte, 0, min(e.MaxChunkSize+maxKeySize, len(keys)*maxKeySize))
		for size := 0; len(keys) > 0 && size < e.MaxChunkSize; {
			run := encodeRun(unused, keys, e.MaxChunkSize-size)
			chunk.Runs = append(chunk.Runs, run)
			keys, unused = keys[run.KeyCount:], run.Keys[len(run.Keys):]
			size += runOverhead + len(run.Keys)
		}
		e.totals.addChunk(chunk)
		if len(keys) == 0 && coverage != nil {
			chunk.Trailer = &gcpb.Trailer{
				KeyCount:            e.totals.keyCount,
				Checksum:            e.totals.checksum,
				PartitionDeltas:     encodeDeltas(coverage.Partitions),
				MarkedFamilyDeltas:  encodeDeltas(coverage.Marked),
				SkippedFamilyDeltas: encodeDeltas(coverage.Skipped),
			}
			coverage = nil
		}
		encoded, err := encodeChunk(chunk)
		if err != nil {
			return err
		}
		if err := e.Send(ctx, encoded); err != nil {
			return err
		}
	}
	return nil
}
