package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// checkpointInterval is the number of appended bytes after which the index is flushed. Recovery replays at most two
// such intervals.
const checkpointInterval = 256 << 20

// writeLog is the segment that writes are appended to. Only the leader of the running group uses it.
type writeLog struct {
	// active and writer are nil from the sealing of a segment until the next write.
	active               *segmentState
	writer               *segment.Writer
	bytesSinceCheckpoint int64
	waitForCheckpoint    func() error
}

func (s *Store) getPosition(id segment.ID, offset int64) record.Position {
	return record.Position{Salt: s.identity.salt, Segment: uint64(id), Offset: offset}
}

// appendRecords makes records durable in the active segment. It returns them in the order of their locations, and the
// segment's new length. The caller is the group's leader.
func (s *Store) appendRecords(records []pendingRecord) (written []pendingRecord, end int64, err error) {
	log := &s.log
	s.startCheckpointIfDue()
	if err := s.prepareActiveSegment(); err != nil {
		return nil, 0, err
	}
	end = log.active.Length
	for _, isDirect := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(records), func(pending pendingRecord) bool {
			return pending.ExpectsReads == isDirect
		})
		if len(selected) == 0 {
			continue
		}
		var parts [][]byte
		parts, end = s.encodeRecords(selected, end)
		if err := log.writer.Append(parts, isDirect); err != nil {
			// An unknown part was written, so nothing may be appended after it.
			return nil, 0, errors.Join(s.classifyWriteError(err), s.sealActiveSegment(end))
		}
		written = append(written, selected...)
	}
	if err := log.writer.Sync(); err != nil {
		// After a failed fsync the kernel may have dropped the data, and a retry would report success.
		return nil, 0, s.index.Fail(fmt.Errorf("sync segment %d: %w", log.active.id, err))
	}
	s.counters.groupSyncs.Add(1)
	log.bytesSinceCheckpoint += end - log.active.Length
	return written, end, nil
}

// encodeRecords lays out records from offset start of the active segment. The last one is padded to a page boundary.
func (s *Store) encodeRecords(records []pendingRecord, start int64) (parts [][]byte, end int64) {
	id := s.log.active.id
	headers := make([]byte, 0, len(records)*record.HeaderSize)
	parts = make([][]byte, 0, 2*len(records))
	end = start
	for position := range records {
		pending := &records[position]
		header := record.Header{Family: pending.Family, Pointer: pending.Pointer, DurableLength: s.log.active.Length}
		header.IsChunked = pending.trailers != nil && s.GetLevel() >= feature.Level2
		if contentEnd := end + header.Size(); position == len(records)-1 {
			header.Padding = uint16(segment.RoundUp(contentEnd) - contentEnd)
		}
		pending.location = index.Location{Segment: id, Offset: end, Padding: header.Padding, IsChunked: header.IsChunked}
		headers = header.Append(headers, s.getPosition(id, end))
		parts = header.AppendContent(append(parts, headers[position*record.HeaderSize:]), pending.Data, pending.trailers)
		end += header.Size()
	}
	return parts, end
}

// classifyWriteError takes the store offline, unless err only says that the file system is full.
func (s *Store) classifyWriteError(err error) error {
	if index.IsNoSpace(err) {
		return errcode.NoSpace.Errorf("the file system of store %016x is full: %w", uint64(s.ID()), err)
	}
	return s.index.Fail(err)
}

func (s *Store) prepareActiveSegment() error {
	log := &s.log
	if log.active != nil {
		if log.active.Length < s.limits.segmentSize {
			return nil
		}
		if err := s.sealActiveSegment(log.active.Length); err != nil {
			return err
		}
	}
	// Only the leader changes LastSegment and the active segment's Length, so it may read them without s.mutex.
	id := s.header.LastSegment + 1
	writer, err := s.files.Create(id)
	if err != nil {
		return s.classifyWriteError(err)
	}
	return s.applyEdit(func(e *edit) { log.active, log.writer = e.addSegment(id), writer })
}

func (s *Store) sealActiveSegment(fileLength int64) error {
	active := s.log.active
	// Every acknowledged record has been synced, so an error on closing loses nothing.
	s.log.writer.Close()
	s.log.active, s.log.writer = nil, nil
	return s.applyEdit(func(e *edit) { e.sealSegment(active, fileLength) })
}

// sealIfActive ensures that nothing more is appended to a segment.
func (s *Store) sealIfActive(state *segmentState) error {
	return s.submitWrite(context.Background(), &writeRequest{kind: writeMove, source: state.id})
}

func (s *Store) startCheckpointIfDue() {
	log := &s.log
	if log.bytesSinceCheckpoint < checkpointInterval {
		return
	}
	if log.waitForCheckpoint != nil {
		// A failure has taken the store offline, and Pebble retries a flush that found the disk full.
		_ = log.waitForCheckpoint()
	}
	log.bytesSinceCheckpoint, log.waitForCheckpoint = 0, s.index.StartFlush()
}
