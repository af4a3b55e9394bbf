package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxCachedReadSize bounds the bytes that GetCached copies and verifies.
const maxCachedReadSize = 384 << 10

// blockReader reads and verifies records.
type blockReader struct {
	disk   *disk
	tables *tables
	nodes  nodeCache
}

func newBlockReader(d *disk, t *tables) *blockReader {
	size := GetHeapCacheSize(d.options.CacheSize) / nodeCacheDivisor
	return &blockReader{disk: d, tables: t, nodes: nodeCache{entries: lru.New[index.Row, []byte](size, nil)}}
}

// ReadRequest is a client's read.
type ReadRequest struct {
	block.Selection
	// IsCheck reads the whole block, whatever is selected. The content must not be sent to the client.
	IsCheck bool
	// ReserveMemory, if not nil, is called once before a buffer of size bytes is allocated.
	ReserveMemory func(size int) error
	// Class, User, MaxDelay and RefusalDelay are those of diskqueue.Request.
	Class                  diskqueue.Class
	User                   string
	MaxDelay, RefusalDelay time.Duration

	// isInternal marks a read by the store or a peer, which has no Selection.
	isInternal bool
	// returnsWhole reads the whole block, as IsCheck does, but does not look for its segment in the directory.
	returnsWhole bool
}

func newInternalRead(class diskqueue.Class) *ReadRequest {
	return &ReadRequest{Class: class, IsCheck: true, isInternal: true}
}

// Get is Read for a whole block.
func (r *blockReader) Get(family block.FamilyID, pointer block.Pointer) (*buffer.Buffer, error) {
	return r.Read(context.Background(), ReadRequest{Selection: block.SelectBlock(family, pointer)})
}

// Read returns the selected bytes of a block, verified, in a Buffer that the caller owns.
//
// It returns errcode.PermissionDenied without a capability for the bytes. An unreadable copy becomes a suspect and
// returns errcode.Corrupt. Any other lack of the block is errcode.NotFound if it is conclusive, errcode.Unavailable if
// not, and errcode.StaleRoute if the store has no replica of the partition.
func (r *blockReader) Read(ctx context.Context, request ReadRequest) (*buffer.Buffer, error) {
	_, content, err := r.serveBlock(ctx, request.GetKey(), &request)
	return content, err
}

// ReadWhole is Read of the whole block, whatever is selected, and also returns the block's pointer.
func (r *blockReader) ReadWhole(ctx context.Context, request ReadRequest) (block.Pointer, *buffer.Buffer, error) {
	request.returnsWhole = true
	return r.serveBlock(ctx, request.GetKey(), &request)
}

// DeriveRanges returns a Range for each selected span. It fails as Read does, but reads only the index, unless
// the block is a suspect: its failure may have been transient.
func (r *blockReader) DeriveRanges(selection block.Selection) (ranges []block.Range, err error) {
	err = r.disk.runOperation(func() error {
		key := selection.GetKey()
		row, err := r.findPresentRow(key, &ReadRequest{Selection: selection})
		if err != nil {
			return err
		}
		if r.tables.isSuspect(key) {
			_, content, err := r.readBlock(context.Background(), key, &ReadRequest{Selection: selection, IsCheck: true})
			if content.Release(); err != nil {
				return err
			}
		}
		for _, span := range selection.Spans {
			ranges = append(ranges, row.Pointer.DeriveRange(span))
		}
		return nil
	})
	return ranges, err
}

// GetCached is Read for a caller that must not wait. It returns nil unless the read is short, and the block's row and
// record are in memory and pass every check; Read then finds the reason.
func (r *blockReader) GetCached(selection block.Selection) (content *buffer.Buffer) {
	r.useCachedRow(selection, func(row index.Row) {
		if start, end := getLayout(row).LocateSpans(selection.Spans); end-start <= maxCachedReadSize {
			content = r.readCachedRecord(row, selection.Spans)
		}
	})
	return content
}

// useCachedRow calls use if the row of the selected block is in memory, and selection has the capability to read it.
func (r *blockReader) useCachedRow(selection block.Selection, use func(index.Row)) {
	_ = r.disk.runOperation(func() error {
		row := r.disk.index.GetCachedRow(selection.GetKey())
		if row.Status == index.Present && row.Pointer.Authorize(selection.Ranges, selection.Spans) == nil {
			use(row)
		}
		return nil
	})
}

// OpenCached returns the content of a block as a range of its segment, or nil unless the record is in the page cache
// and Get would permit the read. It checks the record's header but not its content, which the receiver must verify. The
// range never holds another block's bytes, because a segment is only appended to; it reads as zeros once it
// is deallocated.
func (r *blockReader) OpenCached(family block.FamilyID, pointer block.Pointer) (content *buffer.FileRange) {
	_ = r.disk.runOperation(func() error {
		key := block.Key{Family: family, ID: pointer.ID}
		if r.tables.isSuspect(key) {
			return nil
		}
		selection := block.SelectBlock(family, pointer)
		row, err := r.findPresentRow(key, &ReadRequest{Selection: selection})
		var header [record.HeaderSize]byte
		if err != nil || !r.disk.files.ReadCached(row.Segment, header[:], row.Offset) || !r.hasValidHeader(header[:], row) {
			return err
		}
		storedLength := int(getLayout(row).GetUsedSize() - record.HeaderSize)
		if content = r.disk.files.OpenCached(row.Segment, row.Offset+record.HeaderSize, storedLength); content == nil {
			return nil
		}
		if content.Length = int(row.Pointer.Length); row.IsChunked {
			content.RunLength, content.GapLength = record.ChunkSize, record.TrailerSize
		}
		r.countRead(content.Length)
		return nil
	})
	return content
}

// CheckBlock is Get without the content.
func (r *blockReader) CheckBlock(family block.FamilyID, pointer block.Pointer) error {
	content, err := r.Get(family, pointer)
	content.Release()
	return err
}

// ReadBlock is Get for a peer, which knows only the key of a block that it is missing. It must not serve clients.
func (r *blockReader) ReadBlock(ctx context.Context, key block.Key) (block.Pointer, *buffer.Buffer, error) {
	return r.serveBlock(ctx, key, newInternalRead(diskqueue.Repair))
}

// serveBlock runs readBlock as an operation of its own.
func (r *blockReader) serveBlock(
	ctx context.Context, key block.Key, request *ReadRequest,
) (pointer block.Pointer, content *buffer.Buffer, err error) {
	err = r.disk.runOperation(func() error {
		if pointer, content, err = r.readBlock(ctx, key, request); errors.Is(err, errcode.Corrupt) {
			r.tables.flushSuspects()
		}
		return err
	})
	return pointer, content, err
}

// readBlock reads what request selects of the block with key. It holds no lock, so
// the record may be deallocated during the read. The row has then changed, and the read starts again.
func (r *blockReader) readBlock(
	ctx context.Context, key block.Key, request *ReadRequest,
) (block.Pointer, *buffer.Buffer, error) {
	for {
		row, err := r.findPresentRow(key, request)
		if err != nil {
			return block.Pointer{}, nil, err
		}
		spans, err := request.prepareRead(row)
		if err != nil {
			return block.Pointer{}, nil, err
		}
		content, readErr := r.readRecord(ctx, request, key, row, spans)
		if readErr == nil && spans[0].Length == row.Pointer.Length && r.tables.isSuspect(key) {
			// A failure takes the store offline, and the content is intact regardless.
			_, _ = r.tables.recordRead(key, row, nil)
		}
		if readErr == nil && request.IsCheck && !request.isInternal && r.tables.detectUnlinkedSegment(row.Segment) {
			content.Release()
			return block.Pointer{}, nil, errcode.Unavailable.Errorf(
				"store %016x is copying block %s out of segment=%d, whose file was removed", uint64(r.disk.ID()), key, row.Segment)
		}
		if !errors.Is(readErr, errcode.Corrupt) {
			return row.Pointer, content, readErr
		}
		if isCurrent, err := r.tables.recordRead(key, row, readErr); err != nil {
			return block.Pointer{}, nil, err
		} else if isCurrent {
			r.disk.files.EvictCached(row.Segment, getExtent(row))
			return block.Pointer{}, nil, readErr
		}
	}
}

// prepareRead reserves memory, and returns the spans to read.
func (r *ReadRequest) prepareRead(row index.Row) (spans []block.Span, err error) {
	if r.IsCheck || r.returnsWhole {
		spans = []block.Span{{Length: row.Pointer.Length}}
	} else {
		spans = r.Spans
	}
	if r.ReserveMemory != nil {
		start, end := getLayout(row).LocateSpans(spans)
		r.ReserveMemory, err = nil, r.ReserveMemory(min(int(end-start), int(row.Pointer.Length)))
	}
	return spans, err
}

func (r *blockReader) findPresentRow(key block.Key, request *ReadRequest) (index.Row, error) {
	r.disk.lookups.recordStart()
	defer r.disk.lookups.recordFinish()
	getRow := r.disk.index.LoadRow
	if request.isInternal {
		// Repair and scrubbing read each block once, and would only evict the rows that clients use.
		getRow = r.disk.index.GetRow
	}
	row, err := getRow(key)
	switch {
	case err != nil:
	case row.Status != index.Present:
		err = r.newAbsentBlockError(key, row)
	case !request.isInternal:
		err = row.Pointer.Authorize(request.Ranges, request.Spans)
	}
	return row, err
}

// newAbsentBlockError explains why a row is not present. Clients take errcode.NotFound from every replica as proof of
// a loss, but a route omits failed stores, which may return. So once a member has been replaced, that answer requires
// that this replica has swept the block or has found its own copy damaged.
func (r *blockReader) newAbsentBlockError(key block.Key, row index.Row) error {
	replica, exists := r.tables.GetReplica(key.Partition)
	isSwept, isDamaged := row.Status == index.Absent && replica.SweepState.Covers(key), !row.Pointer.IsHole()
	switch id := uint64(r.disk.ID()); {
	case !exists:
		return r.disk.newNoReplicaError(errcode.StaleRoute, key.Partition)
	case !replica.IsSynced:
		return errcode.Unavailable.Errorf("store %016x lacks block %s and has not synced its partition", id, key)
	case replica.IsUnaudited, !isSwept && !isDamaged && !block.IsFirstGeneration(replica.Generation):
		return errcode.Unavailable.Errorf("store %016x lacks block %s, which may be on a store that is offline", id, key)
	default:
		return errcode.NotFound.Errorf("store %016x has no intact copy of block %s", id, key)
	}
}

// readRecord reads and verifies the record of a present row. It returns errcode.Corrupt if the record may be lost,
// and another error if the failure is unrelated to it, for example for lack of file descriptors.
func (r *blockReader) readRecord(
	ctx context.Context, request *ReadRequest, key block.Key, row index.Row, spans []block.Span,
) (*buffer.Buffer, error) {
	if content := r.readCachedRecord(row, spans); content != nil {
		return content, nil
	}
	start, end := getLayout(row).LocateSpans(spans)
	ticket, err := r.disk.queue.Acquire(ctx, diskqueue.Request{
		Class: request.Class, User: request.User, MaxDelay: request.MaxDelay, RefusalDelay: request.RefusalDelay,
		Cost: diskqueue.Cost{Seeks: 1, Bytes: end - start},
	})
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	r.disk.reads.recordStart()
	defer r.disk.reads.recordFinish()
	content, offset := newRecordBuffer(row, spans)
	isOpened := false
	err = r.disk.files.Read(row.Segment, func(file io.ReaderAt) error {
		isOpened = true
		if _, err := file.ReadAt(content.Bytes, offset); err != nil {
			return err
		}
		ticket.Release()
		return r.extractContent(content, row, spans)
	})
	if err != nil {
		content.Release()
		if isOpened || errors.Is(err, fs.ErrNotExist) {
			err = errcode.Corrupt.Errorf("block %s is damaged on store %016x at segment=%d offset=%d: %s",
				key, uint64(r.disk.ID()), row.Segment, row.Offset, err.Error())
		}
		return nil, err
	}
	return content, nil
}

// readCachedRecord returns nil unless the record is in the page cache and intact. It does not enter the disk queue.
func (r *blockReader) readCachedRecord(row index.Row, spans []block.Span) *buffer.Buffer {
	content, offset := newRecordBuffer(row, spans)
	if !r.disk.files.ReadCached(row.Segment, content.Bytes, offset) || r.extractContent(content, row, spans) != nil {
		content.Release()
		return nil
	}
	return content
}

// newRecordBuffer returns a buffer for the part of row's record that holds spans, and that part's segment offset.
func newRecordBuffer(row index.Row, spans []block.Span) (*buffer.Buffer, int64) {
	start, end := getLayout(row).LocateSpans(spans)
	return buffer.Get(int(end - start)), row.Offset + start
}

// extractContent verifies a filled buffer from newRecordBuffer, reduces it to spans and counts the read.
func (r *blockReader) extractContent(content *buffer.Buffer, row index.Row, spans []block.Span) error {
	if start, _ := getLayout(row).LocateSpans(spans); start == 0 && !r.hasValidHeader(content.Bytes, row) {
		return errors.New("invalid record header")
	}
	extracted, err := getLayout(row).ExtractSpans(content.Bytes, spans)
	if err != nil {
		return err
	}
	content.Bytes = extracted
	r.countRead(len(content.Bytes))
	return nil
}

// hasValidHeader matters to a read because a rebuild of the index would lose a record with a damaged header.
func (r *blockReader) hasValidHeader(encoded []byte, row index.Row) bool {
	_, ok := record.DecodeHeader(encoded, r.disk.getPosition(row.Segment, row.Offset))
	return ok
}

func (r *blockReader) countRead(length int) {
	r.disk.counters.readBlocks.Add(1)
	r.disk.counters.readBytes.Add(int64(length))
}

// isBlockAbsent reports whether an error of readBlock only says that the store does not hold the block, or no longer.
func (r *blockReader) isBlockAbsent(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Corrupt, errcode.NotFound, errcode.Unavailable, errcode.StaleRoute:
		return r.disk.index.Err() == nil
	}
	return false
}
