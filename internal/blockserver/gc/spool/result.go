package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// result is one attempt at a shard. Each of spools has a file of this name with some of its chunks, in ascending order.
type result struct {
	name   string
	shard  *protocol.ShardID
	spools []*Spool
}

// readRuns calls visit for each run. It succeeds only if the files hold a complete result of the shard.
func (r result) readRuns(visit func(*gcpb.Run)) (*shardresult.Coverage, error) {
	cursors := make([]cursor, len(r.spools))
	for index, spool := range r.spools {
		file, err := spool.fs.Open(spool.fs.PathJoin(spool.directory, r.name))
		if cursors[index] = (cursor{input: file, err: err}); err == nil {
			defer file.Close()
		}
	}
	var verifier shardresult.Verifier
	for {
		chunk, err := findChunk(cursors, verifier.GetChunkCount())
		if err != nil {
			return nil, fmt.Errorf("result is truncated after %d chunks: %w", verifier.GetChunkCount(), err)
		}
		if !proto.Equal(chunk.Shard, r.shard) {
			return nil, errcode.Corrupt.Errorf("file %s holds the result of another shard", r.name)
		}
		coverage, err := verifier.AddChunk(chunk)
		if err != nil {
			return nil, err
		}
		for _, run := range chunk.Runs {
			visit(run)
		}
		if coverage != nil {
			return coverage, nil
		}
	}
}

// cursor holds the last chunk that was read from input, or the error that ended it.
type cursor struct {
	input io.Reader
	chunk *gcpb.Chunk
	err   error
}

// findChunk advances cursors until one is at the chunk with chunkIndex.
func findChunk(cursors []cursor, chunkIndex uint32) (*gcpb.Chunk, error) {
	err := io.EOF
	for index := range cursors {
		current := &cursors[index]
		for current.err == nil && (current.chunk == nil || current.chunk.Index < chunkIndex) {
			current.chunk, current.err = readRecord(current.input)
		}
		if current.err == nil && current.chunk.Index == chunkIndex {
			return current.chunk, nil
		}
		if current.err != nil && !errors.Is(current.err, io.EOF) {
			err = current.err
		}
	}
	return nil, err
}

func readRecord(input io.Reader) (*gcpb.Chunk, error) {
	var length uint32
	if err := binary.Read(input, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > rpc.MaxPayloadSize {
		return nil, errcode.Corrupt.Errorf("record has length=%d, the limit is %d", length, rpc.MaxPayloadSize)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(input, encoded); err != nil {
		return nil, err
	}
	return shardresult.DecodeChunk(encoded)
}
