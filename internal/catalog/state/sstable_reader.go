package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	filterPolicy = bloom.FilterPolicy(10)
	// blockBuffers holds *blockBuffer.
	blockBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}
)

// sstableReader keeps a file's index and Bloom filter in memory from its first use on, so a row takes one system call.
type sstableReader struct {
	options *pebble.Options
	path    string

	// once guards the fields below.
	once         sync.Once
	loadError    error
	file         vfs.File
	checksumType block.ChecksumType
	keySchema    *colblk.KeySchema
	// filter is nil if the file has none.
	filter     []byte
	index      blockIndex
	tombstones []rangeTombstone
}

// rangeTombstone deletes the values in [start, end) of older files, and those below sequence in its own file.
type rangeTombstone struct {
	start, end []byte
	sequence   pebble.SeqNum
}

// blockBuffer is the reusable memory for reading blocks.
type blockBuffer struct {
	stored, decompressed []byte
	decoder              colblk.DataBlockDecoder
	iterator             colblk.DataBlockIter
	// iterator has the data block of index at blockNumber, which serves the next read if the keys are neighbours.
	index       *blockIndex
	blockNumber int
}

// findRow returns the newest value of key. isFound is also true if the file deletes key.
func (r *sstableReader) findRow(key []byte) (content row, isFound bool) {
	r.once.Do(func() { r.loadError = r.loadMetadata() })
	r.checkError(r.loadError)
	var deletedBelow pebble.SeqNum
	for _, tombstone := range r.tombstones {
		if bytes.Compare(key, tombstone.start) >= 0 && bytes.Compare(key, tombstone.end) < 0 {
			deletedBelow, isFound = tombstone.sequence, true
		}
	}
	if r.filter != nil && !filterPolicy.MayContain(pebble.TableFilter, r.filter, key) {
		return row{}, isFound
	}
	blockNumber, isInRange := r.index.findBlock(key)
	if !isInRange {
		return row{}, isFound
	}
	blocks := blockBuffers.Get().(*blockBuffer)
	defer blockBuffers.Put(blocks)
	r.loadDataBlock(blocks, blockNumber)
	// Only the older values of a key are in value blocks.
	newest := blocks.iterator.SeekGE(key, 0)
	if newest == nil || !bytes.Equal(newest.K.UserKey, key) {
		return row{}, isFound
	}
	isSet := newest.Kind() == pebble.InternalKeyKindSet || newest.Kind() == pebble.InternalKeyKindSetWithDelete
	if !isSet || newest.SeqNum() < deletedBelow {
		return row{}, true
	}
	return row{bytes.Clone(newest.InPlaceValue()), true}, true
}

func (r *sstableReader) loadDataBlock(blocks *blockBuffer, blockNumber int) {
	if blocks.index == &r.index && blocks.blockNumber == blockNumber {
		return
	}
	blocks.index = nil
	content, err := r.readBlock(blocks, r.index.getHandle(blockNumber))
	r.checkError(err)
	blocks.decoder.Init(r.keySchema, content)
	blocks.iterator.InitOnce(r.keySchema, r.options.Comparer, nil)
	r.checkError(blocks.iterator.Init(&blocks.decoder, sstable.NoTransforms))
	blocks.index, blocks.blockNumber = &r.index, blockNumber
}

// readBlock returns a part of blocks.
func (r *sstableReader) readBlock(blocks *blockBuffer, handle block.Handle) ([]byte, error) {
	blocks.stored = resizeBuffer(blocks.stored, int(handle.Length)+block.TrailerLen)
	if _, err := r.file.ReadAt(blocks.stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(r.checksumType, blocks.stored, handle); err != nil {
		return nil, err
	}
	content, compression := blocks.stored[:handle.Length], block.CompressionIndicator(blocks.stored[handle.Length])
	if compression == block.NoCompressionIndicator {
		return content, nil
	}
	size, err := block.DecompressedLen(compression, content)
	if err != nil {
		return nil, err
	}
	blocks.decompressed = resizeBuffer(blocks.decompressed, size)
	return blocks.decompressed, block.DecompressInto(compression, content, blocks.decompressed)
}

// resizeBuffer returns memory that is aligned to 8 bytes, as Pebble's decoders require.
func resizeBuffer(buffer []byte, size int) []byte {
	const minCapacity = 64
	return slices.Grow(buffer[:0], max(size, minCapacity))[:size]
}

func (r *sstableReader) loadMetadata() (err error) {
	if r.file, err = r.options.FS.Open(r.path, vfs.RandomReadsOption); err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(r.file)
	if err != nil {
		return err
	}
	// The filter and the index are at the file's end. From a cold disk, their blocks would be read one at a time.
	const bytesPerMetadataByte = 32
	metadataSize := readable.Size() / bytesPerMetadataByte
	_ = r.file.Prefetch(readable.Size()-metadataSize, metadataSize) // It is only advice.
	// The table has no other resource than r.file.
	table, err := sstable.NewReader(context.Background(), readable, r.options.MakeReaderOptions())
	if err != nil {
		return err
	}
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	r.checksumType, r.keySchema = table.BlockReader().ChecksumType(), r.options.KeySchemas[r.options.KeySchema]
	if handle, exists := layout.FilterByName("fullfilter." + filterPolicy.Name()); exists {
		if r.filter, err = r.readBlock(new(blockBuffer), handle); err != nil {
			return err
		}
	}
	return errors.Join(r.loadIndex(layout), r.loadTombstones(table))
}

func (r *sstableReader) loadIndex(layout *sstable.Layout) error {
	var blocks blockBuffer
	var separators [][]byte
	for _, handle := range layout.Index {
		content, err := r.readBlock(&blocks, handle)
		if err != nil {
			return err
		}
		var iterator colblk.IndexIter
		if err := iterator.Init(r.options.Comparer, bytes.Clone(content), sstable.NoTransforms); err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			separators = append(separators, iterator.Separator())
		}
	}
	r.index = newBlockIndex(separators, layout.Data)
	return nil
}

func (r *sstableReader) loadTombstones(table *sstable.Reader) error {
	spans, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		r.tombstones = append(r.tombstones,
			rangeTombstone{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
	}
	return err
}

func (r *sstableReader) checkError(err error) {
	if err != nil {
		checkStorage(fmt.Errorf("read table %s: %w", r.path, err))
	}
}

// close requires that no read is in progress.
func (r *sstableReader) close() {
	if r.file != nil {
		r.checkError(r.file.Close())
	}
}
