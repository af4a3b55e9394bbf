package cowstore

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
)

// Range is a run of bytes in a file.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Digest is the cryptographic hash of one block, without its trailing zeros. A hole has the zero Digest.
type Digest [16]byte

// ComputeDigest returns the Digest that Reader.ReadDigest reports for a block with this content.
func ComputeDigest(blockContent []byte) Digest { return Digest(content.ComputeDigest(blockContent)) }

// Reader reads one version of a file. The version stays readable until Close, even if the file is replaced or deleted.
//
// Read, Seek and WriteTo share an offset and must not run concurrently. The other methods are safe for concurrent use.
type Reader struct {
	*openVersion
	ctx    context.Context
	offset int64
}

// openVersion is the state that a Reader shares with the results of its WithContext.
type openVersion struct {
	client   *Client
	pin      *session.Pin
	content  *content.Reader
	isClosed atomic.Bool
	// isFromView means that the version may have no path any more, so that only its pin shows the right to read it.
	isFromView bool
	// openOperation is that of Open, until the first read continues it.
	openOperation atomic.Pointer[retry.Operation]
	readBytes     atomic.Int64
}

// Open opens the current version of a file. ctx also governs the Reader's reads.
func (c *Client) Open(ctx context.Context, path string) (*Reader, error) {
	return c.OpenVersion(ctx, path, 0)
}

// OpenVersion opens a current or retained version of path, which may have been deleted.
func (c *Client) OpenVersion(ctx context.Context, path string, version Version) (*Reader, error) {
	operation := c.newOperation(ctx)
	openContext := retry.WithOperation(ctx, operation)
	if err := c.limiter.WaitForProcessor(openContext); err != nil {
		return nil, err
	}
	pin, err := c.pinVersion(openContext, path, version)
	if err != nil {
		return nil, err
	}
	reader, err := c.newReader(ctx, pin)
	if err == nil {
		reader.openOperation.Store(operation)
	}
	return reader, err
}

// newReader takes ownership of pin.
func (c *Client) newReader(ctx context.Context, pin *session.Pin) (*Reader, error) {
	reader := &Reader{openVersion: &openVersion{client: c, pin: pin}, ctx: ctx}
	err := checkRegularFile(pin.File)
	if err == nil {
		reader.content, err = c.content.NewReader(pin.File.Root)
	}
	if err != nil {
		pin.Release()
		return nil, err
	}
	return reader, nil
}

// WithContext returns a Reader of the same version whose reads ctx governs, and whose offset starts at 0. Closing
// either Reader closes both.
func (r *Reader) WithContext(ctx context.Context) *Reader {
	return &Reader{openVersion: r.openVersion, ctx: ctx}
}

// Info describes the open version.
func (r *Reader) Info() FileInfo { return decodeFileInfo(r.pin.File) }

// Size returns the length of the open version in bytes.
func (r *Reader) Size() int64 { return r.content.Size() }

// ReadAt implements io.ReaderAt. Sequential calls trigger read-ahead.
func (r *Reader) ReadAt(p []byte, offset int64) (int, error) {
	return readVersion(r, func() (int, error) {
		ctx, permit, err := r.admitRead()
		if err != nil {
			return 0, err
		}
		count, err := r.content.ReadAt(ctx, p, offset)
		r.readBytes.Add(int64(count))
		r.client.finishPermit(permit, int64(len(p)), targetReadLatency, err)
		return count, err
	})
}

// Read implements io.Reader.
func (r *Reader) Read(p []byte) (int, error) {
	count, err := r.ReadAt(p, r.offset)
	r.offset += int64(count)
	if errors.Is(err, io.EOF) && (count > 0 || len(p) == 0) {
		return count, nil
	}
	return count, err
}

// Seek implements io.Seeker.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	return moveOffset(&r.offset, offset, whence, r.Size())
}

// WriteTo implements io.WriterTo. It fetches blocks in parallel.
func (r *Reader) WriteTo(w io.Writer) (int64, error) {
	count, err := r.WriteRangeTo(w, r.offset, r.Size())
	r.offset += count
	return count, err
}

// WriteRangeTo writes length bytes from offset to w, or fewer if the file ends first. It fetches blocks in parallel.
func (r *Reader) WriteRangeTo(w io.Writer, offset, length int64) (int64, error) {
	return readVersion(r, func() (int64, error) {
		ctx, permit, err := r.admitRead()
		if err != nil {
			return 0, err
		}
		output := &admittedWriter{r.client, w, min(length, r.Size()-offset), permit, retry.GetOperation(ctx)}
		count, err := r.content.WriteRange(ctx, output, offset, length)
		r.readBytes.Add(count)
		output.finishPermit(err)
		return count, err
	})
}

// ListExtents returns the ranges that are not holes, in order. It reads no file data.
func (r *Reader) ListExtents() ([]Range, error) {
	return readVersion(r, func() ([]Range, error) { return collectRanges(r.content.Extents(r.ctx, 0)) })
}

// CountDataBlocks counts the blocks that are not holes, up to limit. It reads no file data.
func (r *Reader) CountDataBlocks(limit int) (int, error) {
	return readVersion(r, func() (int, error) { return r.content.CountDataBlocks(r.ctx, limit) })
}

// ReadDigest returns the digest of the block at offset blockIndex * Info().BlockSize. It reads the block only
// if that was patched in part.
func (r *Reader) ReadDigest(blockIndex int64) (Digest, error) {
	if blockIndex < 0 {
		return Digest{}, errcode.InvalidArgument.Errorf("blockIndex=%d is negative", blockIndex)
	}
	return readVersion(r, func() (Digest, error) {
		digest, err := r.content.GetDigest(r.ctx, uint64(blockIndex))
		return Digest(digest), err
	})
}

// IsIntact reports whether a running server has an intact copy of each block of the version. The servers read the
// blocks, and send no file data. It fails with ErrUnavailable, without waiting, if only a server that is down may have
// a copy.
func (r *Reader) IsIntact() (bool, error) {
	return readVersion(r, func() (bool, error) { return r.content.IsIntact(r.ctx) })
}

// IsAvailable is IsIntact for the damage that a read or a scrub has already found. The servers read no file data. For a
// file of over 256 blocks it normally takes two round trips, and may miss what was found in the last few seconds.
func (r *Reader) IsAvailable() (bool, error) {
	return readVersion(r, func() (bool, error) { return r.content.IsAvailable(r.ctx) })
}

// Diff returns the ranges in which two versions differ, in order and rounded to whole blocks. It returns none if their
// content is identical. The versions may belong to unrelated files.
func (r *Reader) Diff(other *Reader) ([]Range, error) {
	return readVersion(other, func() ([]Range, error) {
		return readVersion(r, func() ([]Range, error) { return collectRanges(r.content.Diff(r.ctx, other.content)) })
	})
}

// CompareBlock returns ranges of the file outside of which the block at blockIndex equals content: none if all of it
// does. It normally downloads no file data. The ranges are finer than the block only if that was patched.
func (r *Reader) CompareBlock(blockIndex int64, content []byte) ([]Range, error) {
	if blockIndex < 0 {
		return nil, errcode.InvalidArgument.Errorf("blockIndex=%d is negative", blockIndex)
	}
	return readVersion(r, func() ([]Range, error) {
		extents, err := r.content.CompareBlock(r.ctx, uint64(blockIndex), content)
		var ranges []Range
		for _, extent := range extents {
			ranges = append(ranges, Range(extent))
		}
		return ranges, err
	})
}

// Close releases the version. It makes no round trip and is idempotent.
func (r *Reader) Close() error {
	if !r.isClosed.Swap(true) {
		r.content.Close()
		r.pin.Release()
	}
	return nil
}

// readVersion runs read unless r is closed, and tells a collected version from a damaged one.
func readVersion[T any](r *Reader, read func() (T, error)) (result T, err error) {
	if r.isClosed.Load() {
		return result, errReaderClosed
	}
	result, err = read()
	return result, r.pin.ExplainError(r.ctx, err)
}

func collectRanges(extents iter.Seq2[content.Extent, error]) ([]Range, error) {
	var ranges []Range
	for extent, err := range extents {
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, Range(extent))
	}
	return ranges, nil
}

// moveOffset applies io.Seeker's arguments to *current, in a file of the given size.
func moveOffset(current *int64, offset int64, whence int, size int64) (int64, error) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += *current
	case io.SeekEnd:
		offset += size
	default:
		return 0, errcode.InvalidArgument.Errorf("seek: whence=%d is invalid", whence)
	}
	if offset < 0 {
		return 0, errcode.InvalidArgument.Errorf("seek: resulting offset=%d is negative", offset)
	}
	*current = offset
	return offset, nil
}
