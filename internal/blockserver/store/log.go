package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const (
	// checkpointInterval is the number of appended bytes after which the index is flushed. Recovery replays at most two
	// such intervals.
	checkpointInterval = 256 << 20
	// SmallBlockLength is the argument of SeparateSmallBlocks for a cluster whose full blocks are far longer.
	SmallBlockLength = 256 << 10
	// A segment of small blocks grows by zeroFillFactor times their maximum length. The groups that overwrite those zeros
	// change no metadata, so their sync needs no seek to the file system's journal.
	zeroFillFactor = 4
	// Each boot skips a random number of IDs below maxSegmentIDGap. The next ID may belong to a file that is absent and
	// unknown to the index, which could otherwise return only by replacing a newer segment.
	maxSegmentIDGap = 1 << 32
)

// SeparateSmallBlocks appends the writes whose blocks are all shorter than length to segments of their own, and leaves
// dead extents shorter than length to compaction. Both keep the file system's free space in long extents. It changes no
// format. With 0, the initial value, all blocks share one segment and every dead page is punched.
func (d *disk) SeparateSmallBlocks(length int64) { d.smallBlockLength.Store(length) }

// writeLog appends groups of writes to the segments.
type writeLog struct {
	disk     *disk
	tables   *tables
	revision *revisionTracker
	reader   *blockReader

	// Only the leader of the running group uses the remaining fields.
	large, small         logHead
	bytesSinceCheckpoint int64
	waitForCheckpoint    func() error
	hasCreatedSegment    bool
}

// logHead is a segment that is being appended to. It is zero from the sealing of a segment until the next write.
type logHead struct {
	active *segmentState
	writer *segment.Writer
}

func (l *writeLog) listHeads() []*logHead { return []*logHead{&l.small, &l.large} }

func (l *writeLog) selectHead(request *writeRequest) *logHead {
	smallLength := l.disk.smallBlockLength.Load()
	if slices.ContainsFunc(request.blocks, func(b Block) bool { return int64(len(b.Data)) >= smallLength }) {
		return &l.large
	}
	return &l.small
}

// sealSegments spares the next Open from replaying the active segments, and from quarantining their unused space.
func (l *writeLog) sealSegments() (err error) {
	for _, head := range l.listHeads() {
		if head.active != nil {
			err = errors.Join(err, l.sealSegment(head))
		}
	}
	return err
}

func (l *writeLog) closeSegments() (err error) {
	for _, head := range l.listHeads() {
		if head.writer != nil {
			err = errors.Join(err, head.writer.Close())
		}
	}
	return err
}

// appendRecords makes records durable in head's segment. It returns them in the order of their locations, and the
// segment's new length.
func (l *writeLog) appendRecords(head *logHead, records []pendingRecord) (written []pendingRecord, end int64, _ error) {
	l.startCheckpointIfDue()
	if err := l.prepareSegment(head); err != nil {
		return nil, 0, err
	}
	written, end, err := l.writeRecords(head, records)
	if err != nil {
		// An unknown part was written, so nothing may be appended after it.
		return nil, 0, errors.Join(l.disk.classifyWriteError(err), l.sealSegment(head))
	}
	if err := head.writer.Sync(); index.IsKernelShortage(err) {
		return nil, 0, errors.Join(l.disk.classifyWriteError(err), l.sealSegment(head))
	} else if err != nil {
		// After a failed fsync the kernel may have dropped the data, and a retry would report success.
		return nil, 0, l.disk.index.Fail(fmt.Errorf("sync segment %d: %w", head.active.id, err))
	}
	l.disk.counters.groupSyncs.Add(1)
	l.bytesSinceCheckpoint += end - head.active.Length
	return written, end, nil
}

func (l *writeLog) writeRecords(head *logHead, records []pendingRecord) (written []pendingRecord, end int64, _ error) {
	end = head.active.Length
	for _, isDirect := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(records), func(pending pendingRecord) bool {
			return pending.ExpectsReads == isDirect
		})
		if len(selected) == 0 {
			continue
		}
		var parts [][]byte
		parts, end = l.encodeRecords(head.active, selected, end)
		if err := head.writer.Append(parts, isDirect); err != nil {
			return nil, 0, err
		}
		written = append(written, selected...)
	}
	if smallLength := l.disk.smallBlockLength.Load(); head == &l.small && end-head.active.Length <= smallLength {
		return written, end, head.writer.FillAheadIfGrown(min(zeroFillFactor*smallLength, l.disk.limits.segmentSize-end))
	}
	return written, end, nil
}

// encodeRecords lays out records from offset start of a segment. The last one is padded to a page boundary.
func (l *writeLog) encodeRecords(active *segmentState, records []pendingRecord, start int64) (_ [][]byte, end int64) {
	id := active.id
	headers := make([]byte, 0, len(records)*record.HeaderSize)
	parts := make([][]byte, 0, 2*len(records))
	end = start
	for position := range records {
		pending := &records[position]
		header := record.Header{
			Family: pending.Family, Pointer: pending.Pointer, DurableLength: active.Length, IsChunked: pending.trailers != nil,
		}
		if contentEnd := end + header.Size(); position == len(records)-1 {
			header.Padding = uint16(segment.RoundUp(contentEnd) - contentEnd)
		}
		pending.location = index.Location{Segment: id, Offset: end, Padding: header.Padding, IsChunked: header.IsChunked}
		headers = header.Append(headers, l.disk.getPosition(id, end))
		parts = header.AppendContent(append(parts, headers[position*record.HeaderSize:]), pending.Data, pending.trailers)
		end += header.Size()
	}
	return parts, end
}

func (l *writeLog) prepareSegment(head *logHead) error {
	if head.active != nil {
		// Records in an unlinked file would be lost when it is closed.
		if head.writer.IsUnlinked() {
			l.tables.recordUnlinkedSegment(head.active.id)
		} else if head.active.Length < l.disk.limits.segmentSize {
			return nil
		}
		if err := l.sealSegment(head); err != nil {
			return err
		}
	}
	// The format version must cover the segment's records. Open leaves it unchanged, because the catalog may still need
	// `upgrade migrate`.
	if err := l.disk.RaiseLevel(feature.MinLevel); err != nil {
		return l.disk.classifyWriteError(err)
	}
	// Only the leader changes LastSegment and an active segment's Length, so it may read them without l.tables.mutex.
	id := l.tables.header.LastSegment + 1
	if !l.hasCreatedSegment && !l.disk.isNew {
		id += segment.ID(l.disk.bootID % maxSegmentIDGap)
	}
	writer, err := l.disk.files.Create(id)
	if err != nil {
		return l.disk.classifyWriteError(err)
	}
	l.hasCreatedSegment = true
	return l.tables.applyEdit(func(e *edit) { *head = logHead{e.addSegment(id), writer} })
}

func (l *writeLog) sealSegment(head *logHead) error {
	sealed := *head
	*head = logHead{}
	// Every acknowledged record has been synced, so an error on closing loses nothing.
	sealed.writer.Close()
	return l.tables.applyEdit(func(e *edit) { e.sealSegment(sealed.active, sealed.writer.GetFileLength()) })
}

func (l *writeLog) startCheckpointIfDue() {
	if l.bytesSinceCheckpoint < checkpointInterval {
		return
	}
	if l.waitForCheckpoint != nil {
		// A failure has taken the store offline, and Pebble retries a flush that found the disk full.
		_ = l.waitForCheckpoint()
	}
	l.bytesSinceCheckpoint, l.waitForCheckpoint = 0, l.disk.index.StartFlush()
}
