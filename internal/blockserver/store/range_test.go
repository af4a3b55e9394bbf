package store_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// readSpans returns the bytes of spans, and the size of the buffer that the store needed.
func (f *fixture) readSpans(b store.Block, spans ...block.Span) (content []byte, bufferSize int, err error) {
	result, err := f.Read(context.Background(), store.ReadRequest{
		Selection: block.Selection{Family: b.Family, Ranges: []block.Range{b.Pointer.GetWholeRange()}, Spans: spans},
		ReserveMemory: func(size int) error {
			bufferSize = size
			return nil
		},
	})
	if err != nil {
		return nil, 0, err
	}
	return result.Bytes, bufferSize, nil
}

func TestSpansOfBothRecordFormatsSurviveRecovery(t *testing.T) {
	f := newDiskFixture(t, 1<<30)
	var blocks []store.Block
	for _, isPlain := range []bool{true, false} {
		for _, length := range []int{10, record.ChunkSize, record.ChunkSize + 1, 3 * record.ChunkSize, 300_000} {
			blocks = append(blocks, newBlock(newKey(1, 1, 1, uint32(len(blocks))), length))
			if isPlain {
				require.NoError(t, f.PutPlain(generation, blocks[len(blocks)-1]))
			} else {
				f.putBlocks(blocks[len(blocks)-1:], 1)
			}
		}
	}
	check := func(t *rapid.T) {
		b := blocks[rapid.IntRange(0, len(blocks)-1).Draw(t, "block")]
		bounds := rapid.SliceOfNDistinct(rapid.Uint32Range(0, b.Pointer.Length), 2, 8, rapid.ID).Draw(t, "bounds")
		slices.Sort(bounds)
		var spans []block.Span
		var expected []byte
		for pair := range slices.Chunk(bounds[:len(bounds)/2*2], 2) {
			spans = append(spans, block.Span{Offset: pair[0], Length: pair[1] - pair[0]})
			expected = append(expected, b.Data[pair[0]:pair[1]]...)
		}
		content, _, err := f.readSpans(b, spans...)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content))
	}
	rapid.Check(t, check)
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.RemoveAll(f.options.FS.PathJoin(f.options.Directory, "index")))
	f.Store = openFixture(t, f.options).Store
	rapid.Check(t, check)
}

func TestRangedReadVerifiesOnlyItsChunks(t *testing.T) {
	f, blocks := newDiskFixture(t, 1<<30), newBlocks(1, 2, 4*record.ChunkSize)
	plain, chunked := blocks[0], blocks[1]
	require.NoError(t, f.PutPlain(generation, plain))
	f.putBlocks(blocks[1:], 1)
	for _, b := range blocks {
		b.Data = b.Data[record.ChunkSize:][:100]
		f.corruptBlock(b, 50)
	}
	intact := block.Span{Offset: 3 * record.ChunkSize, Length: 10}
	_, _, err := f.readSpans(plain, intact)
	require.ErrorIs(t, err, errcode.Corrupt)
	_, _, err = f.readSpans(chunked, block.Span{Offset: record.ChunkSize, Length: 10})
	require.ErrorIs(t, err, errcode.Corrupt)

	content, bufferSize, err := f.readSpans(chunked, intact)
	require.NoError(t, err)
	require.Equal(t, chunked.Data[intact.Offset:intact.End()], content)
	require.Equal(t, record.ChunkSize+2*record.TrailerSize, bufferSize)
	_, err = f.DeriveRanges(block.SelectSpan(1, chunked.Pointer.GetWholeRange(), intact))
	require.ErrorIs(t, err, errcode.Corrupt, "an intact chunk must not clear the suspect")
}

func TestRangesGrantOnlyVisibleBytes(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 1, 100)
	twin := blocks[0]
	twin.Pointer.ID.Sequence++
	f.putBlocks(append(blocks, twin), 1)
	pointer := blocks[0].Pointer
	derive := func(offset, end uint32) block.Range {
		return pointer.DeriveRange(block.Span{Offset: offset, Length: end - offset})
	}
	head, hidden, tail := derive(0, 40), derive(40, 44), derive(44, 100)
	require.Zero(t, head.CRC)
	require.NotEqual(t, pointer.Digest, head.Capability)

	widened, whole, moved := head, head, head
	widened.Length, whole.Length, moved.ID = 44, 100, twin.Pointer.ID
	shortened, lengthened := head, derive(90, 110)
	shortened.BlockLength, lengthened.BlockLength = 40, 200
	for name, selection := range map[string]block.Selection{
		"hidden bytes":      block.SelectSpan(1, head, hidden.Span),
		"one byte too many": block.SelectSpan(1, head, block.Span{Length: 41}),
		"join across a gap": {Family: 1, Ranges: []block.Range{head, tail}, Spans: []block.Span{{Offset: 30, Length: 20}}},
		"widened range":     block.SelectSpan(1, widened, hidden.Span),
		"MAC as a digest":   block.SelectSpan(1, whole, whole.Span),
		"shortened block":   block.SelectSpan(1, shortened, head.Span),
		"lengthened block":  block.SelectSpan(1, lengthened, lengthened.Span),
		"another block":     block.SelectSpan(1, moved, head.Span),
	} {
		_, err := f.Read(t.Context(), store.ReadRequest{Selection: selection})
		require.ErrorIs(t, err, errcode.PermissionDenied, name)
		_, err = f.DeriveRanges(selection)
		require.ErrorIs(t, err, errcode.PermissionDenied, name)
	}
	for _, expected := range []block.Range{derive(1, 2), derive(30, 50), pointer.GetWholeRange()} {
		derived, err := f.DeriveRanges(
			block.Selection{Family: 1, Ranges: []block.Range{tail, head, hidden}, Spans: []block.Span{expected.Span}})
		require.NoError(t, err)
		require.Equal(t, []block.Range{expected}, derived)
	}
}
