package content

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"math"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxWrittenExtents bounds the record of a patch at 4 MiB.
	// A patch beyond it can be committed, but not merged or rebased.
	maxWrittenExtents = 1 << 18
	// copyBufferSize fits in a core's cache, which makes the copy from it cheap.
	copyBufferSize = 256 << 10
	notTruncated   = math.MaxInt64
)

var errWriterClosed = errcode.InvalidArgument.Errorf("write: %w", fs.ErrClosed)

// Writer builds a new version of one file from a base version. The new tree references only blocks of the base and of
// the Writer's transaction (R6). It is safe for concurrent use; calls take effect one at a time.
//
// Uploads run in the background. Once one has failed, every later call returns its error, unless
// Client.keepsBlocksAfter holds.
type Writer struct {
	buffer *writeBuffer
	stream *stream

	size       atomic.Int64
	isModified atomic.Bool

	// lock serializes calls and guards the fields below, which with size describe the patch independently of its base:
	// truncate to truncatedSize, then replace the written ranges.
	lock          *sched.Semaphore
	truncatedSize int64
	written       extentSet
	isFragmented  bool
	garbage       garbageState
}

// NewWriter returns a Writer with the content of base. For a new file, base is an empty root of a new family. It does
// no I/O. The caller keeps the base version from being purged until it closes the Writer.
func (c *Client) NewWriter(upload *blockio.Upload, base *protocol.Root) (*Writer, error) {
	version, err := c.openTree(base)
	if err != nil {
		return nil, err
	}
	blocks := newWriteBuffer(c, upload, version)
	writer := &Writer{
		buffer:        blocks,
		stream:        c.newStream(version.Root, blocks.draft.lookupSlot),
		lock:          sched.NewSemaphore(c.scheduler, 1),
		truncatedSize: notTruncated,
	}
	writer.size.Store(version.Size)
	return writer, nil
}

// KeepHeadroom makes w compact the leaves that it writes somewhat before their bound on hidden bytes. The clones of
// its version can then be patched without each repeating a compaction. The headroom grows with editCount, the file's
// earlier edits in place, so a clone that is edited only a few times uses what it has inherited. It must precede the
// first write.
func (w *Writer) KeepHeadroom(editCount int) {
	if d := w.buffer.draft; editCount > 0 {
		d.headroom = (initialHeadroomSteps + editCount) * d.geometry.BlockSize / headroomStepsPerBlock
	}
}

// Size returns the current file size.
func (w *Writer) Size() int64 { return w.size.Load() }

// IsModified reports whether there has been a write or a truncation.
func (w *Writer) IsModified() bool { return w.isModified.Load() }

// IsIndependentOfBase reports whether a truncation has removed all bytes of the base.
func (w *Writer) IsIndependentOfBase(ctx context.Context) bool {
	if w.acquireLock(ctx) != nil {
		return false
	}
	defer w.lock.Release()
	return w.truncatedSize == 0
}

// Close cancels uploads and frees the buffers, without waiting. It may be called more than once.
func (w *Writer) Close() {
	w.buffer.finishBlocks(nil, errWriterClosed)
	w.stream.runs.releaseRuns()
}

// acquireLock takes the lock unless it returns an error.
func (w *Writer) acquireLock(ctx context.Context) error {
	if err := cmp.Or(w.buffer.getError(), ctx.Err()); err != nil {
		return err
	}
	return w.lock.Acquire(ctx)
}

// WriteAt has the semantics of io.WriterAt. A gap between the end of the file and offset reads as zeros.
func (w *Writer) WriteAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if err := checkExtent(offset, len(p)); err != nil {
		return 0, err
	}
	if err := w.acquireLock(ctx); err != nil {
		return 0, err
	}
	defer w.lock.Release()
	count, err := w.writeLocked(ctx, p, offset)
	return count, w.recordWriteError(err)
}

func (w *Writer) writeLocked(ctx context.Context, p []byte, offset int64) (int, error) {
	for count := 0; count < len(p); {
		_, start := w.buffer.base.SplitOffset(offset)
		piece := p[count:min(len(p), count+w.buffer.base.BlockSize-start)]
		end := offset + int64(len(piece))
		if err := w.limitGarbage(ctx, newExtent(offset, end)); err != nil {
			return count, err
		}
		if err := w.limitDraft(ctx); err != nil {
			return count, err
		}
		if err := w.buffer.writeBytes(ctx, piece, offset, max(w.Size(), end)); err != nil {
			return count, err
		}
		w.recordWrite(offset, end)
		count, offset = count+len(piece), end
	}
	return len(p), nil
}

func checkExtent(offset int64, length int) error {
	if offset < 0 {
		return errcode.InvalidArgument.Errorf("file offset %d is negative", offset)
	}
	if offset > tree.MaxFileSize-int64(length) {
		return errcode.LimitExceeded.Errorf(
			"file size %d is above the limit of %d bytes", uint64(offset)+uint64(length), int64(tree.MaxFileSize))
	}
	return nil
}

func (w *Writer) recordWrite(start, end int64) {
	w.size.Store(max(w.Size(), end))
	w.isModified.Store(true)
	w.isFragmented = w.isFragmented || len(w.written) >= maxWrittenExtents
	if w.isFragmented {
		w.written = nil
	} else {
		w.written.add(start, end)
	}
}

// limitDraft writes the draft's nodes once it has too many changes, so that memory does not grow with the file. The
// few nodes that later writes replace become garbage.
func (w *Writer) limitDraft(ctx context.Context) error {
	if w.buffer.draft.countChanges() < w.buffer.client.maxDraftChanges {
		return nil
	}
	_, err := w.buffer.draft.writeNodes(ctx, w.Size(), nil)
	return err
}

// WriteFrom writes the content of r from offset on, and returns its length.
//
// It reads into a small buffer of its own. Reading into a dirty block would save a copy, but a stalled r would then
// hold a part of the write budget that nothing could reclaim.
func (w *Writer) WriteFrom(ctx context.Context, r io.Reader, offset int64) (total int64, err error) {
	chunk := buffer.Get(copyBufferSize)
	defer chunk.Release()
	for {
		length, readError := r.Read(chunk.Bytes)
		length, err = w.WriteAt(ctx, chunk.Bytes[:length], offset+total)
		total += int64(length)
		if err != nil || readError == io.EOF {
			return total, err
		}
		if readError != nil {
			return total, readError
		}
	}
}

// ReadAt has the semantics of io.ReaderAt, and sees every earlier write.
func (w *Writer) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if err := w.acquireLock(ctx); err != nil {
		return 0, err
	}
	defer w.lock.Release()
	return w.readLocked(ctx, p, offset)
}

func (w *Writer) readLocked(ctx context.Context, p []byte, offset int64) (int, error) {
	p, endError := clipRead(p, offset, w.Size())
	if len(p) == 0 {
		return 0, endError
	}
	gaps, err := w.buffer.readWritten(ctx, p, offset)
	if err != nil {
		return 0, err
	}
	for _, gap := range gaps {
		if err := w.stream.readFull(ctx, p[gap.Offset-offset:][:gap.Length], gap.Offset, w.Size()); err != nil {
			return 0, err
		}
	}
	return len(p), endError
}

// Truncate sets the file size. Bytes that it adds read as zeros and take no space.
func (w *Writer) Truncate(ctx context.Context, size int64) error {
	if err := checkExtent(size, 0); err != nil {
		return err
	}
	if err := w.acquireLock(ctx); err != nil {
		return err
	}
	defer w.lock.Release()
	if size < w.Size() {
		if err := w.buffer.truncate(ctx, w.Size(), size); err != nil {
			return w.recordWriteError(err)
		}
		if w.written.findExtent(size+1) < len(w.written) {
			w.updatePeakLiveBytes()
			w.garbage.hasHiddenOverlap = true
		}
		w.written.truncate(size)
	}
	w.truncatedSize = min(w.truncatedSize, size)
	w.size.Store(size)
	w.isModified.Store(true)
	return nil
}

// Flush makes the current content durable and returns its root. The Writer stays usable.
func (w *Writer) Flush(ctx context.Context) (*protocol.Root, error) {
	if err := w.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer w.lock.Release()
	w.garbage.hasHiddenOverlap = true
	var root tree.Root
	err := w.buffer.flush(ctx, func(ctx context.Context, edits []*slotEdit) (err error) {
		root, err = w.buffer.draft.writeNodes(ctx, w.Size(), edits)
		return err
	})
	if err != nil {
		return nil, err
	}
	return root.Encode(), nil
}
