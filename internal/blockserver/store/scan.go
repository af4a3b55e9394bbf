package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// scanRecords yields the intact records in extents of a segment, as background work. A read error ends it.
func (d *disk) scanRecords(ctx context.Context, id segment.ID, extents []segment.Extent) iter.Seq[record.Record] {
	return func(yield func(record.Record) bool) {
		err := d.files.Read(id, func(file io.ReaderAt) error {
			reader := &extentReader{ctx: ctx, disk: d, file: file, extents: extents}
			if len(extents) > 0 {
				// A cached page would hide damage on the disk.
				d.files.EvictCached(id, segment.Extent{Start: extents[0].Start, End: extents[len(extents)-1].End})
			}
			for _, extent := range extents {
				for found, err := range record.Scan(reader, d.getPosition(id, extent.Start), extent.End) {
					if err != nil || !yield(found) {
						return err
					}
				}
			}
			return nil
		})
		if err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) {
			d.options.Logger.Warn("cannot scan segment", "segment", id, "error", err)
		}
	}
}

// scanWindowSize is the length of a scan's reads. Between clients' requests, each costs a seek.
const scanWindowSize = 4 << 20

// extentReader reads ahead, across the gaps between sorted extents.
type extentReader struct {
	ctx         context.Context
	disk        *disk
	file        io.ReaderAt
	extents     []segment.Extent
	window      []byte
	windowStart int64
}

// ReadAt requires a range within one of the extents.
func (r *extentReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		if offset < r.windowStart || offset >= r.windowStart+int64(len(r.window)) {
			if err := r.fillWindow(offset); len(r.window) == 0 {
				return count, cmp.Or(err, io.EOF)
			}
		}
		copied := copy(destination[count:], r.window[offset-r.windowStart:])
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}

func (r *extentReader) fillWindow(start int64) error {
	var length int64
	for _, extent := range r.extents {
		if extent.Start < start+scanWindowSize {
			length = min(extent.End-start, scanWindowSize)
		}
	}
	r.window, r.windowStart = slices.Grow(r.window[:0], int(length)), start
	ticket, err := r.disk.queue.Acquire(r.ctx,
		diskqueue.Request{Class: diskqueue.Background, Cost: diskqueue.Cost{Seeks: 1, Bytes: length}})
	if err != nil {
		return err
	}
	defer ticket.Release()
	r.disk.reads.recordStart()
	defer r.disk.reads.recordFinish()
	count, err := r.file.ReadAt(r.window[:length], start)
	r.window = r.window[:count]
	return err
}
