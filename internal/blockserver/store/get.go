package store

import (
	"crypto/subtle"
	"errors"
	"io"
	"io/fs"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Get is Read for a whole block.
func (s *Store) Get(family block.FamilyID, pointer block.Pointer) (*buffer.Buffer, error) {
	return s.Read(block.SelectBlock(family, pointer))
}

// Read returns the selected bytes of a block, verified, in a Buffer that the caller owns.
//
// It returns errcode.PermissionDenied without a capability for the bytes. An unreadable copy becomes a suspect and
// returns errcode.Corrupt. Any other lack of the block is errcode.NotFound if it is conclusive, errcode.Unavailable if
// not, and errcode.StaleRoute if the store has no replica of the partition.
func (s *Store) Read(selection block.Selection) (*buffer.Buffer, error) {
	_, content, err := s.serveBlock(selection.GetKey(), &selection)
	if err == nil {
		content.Bytes = selection.Extract(content.Bytes)
	}
	return content, err
}

// DeriveRanges returns a Range for each selected span. It fails as Read does, but reads only the index.
func (s *Store) DeriveRanges(selection block.Selection) (ranges []block.Range, err error) {
	err = s.runOperation(func() error {
		key := selection.GetKey()
		row, err := s.findPresentRow(key, &selection)
		if err != nil {
			return err
		}
		if s.isSuspect(key) {
			return errcode.Corrupt.Errorf("block %s is damaged on store %016x", key, uint64(s.ID()))
		}
		for _, span := range selection.Spans {
			ranges = append(ranges, row.Pointer.DeriveRange(span))
		}
		return nil
	})
	return ranges, err
}

// GetCached is Get for a caller that must not wait for the disk. It returns nil unless the block's row and record are
// in memory and pass every check; Get then finds the reason.
func (s *Store) GetCached(family block.FamilyID, pointer block.Pointer) (content *buffer.Buffer) {
	_ = s.runOperation(func() error {
		row := s.index.GetCachedRow(block.Key{Family: family, ID: pointer.ID})
		if row.Status == index.Present && hasDigest(row, &pointer.Digest) {
			content = s.readCachedRecord(row)
		}
		return nil
	})
	return content
}

// OpenCached returns the content of a block as a range of its segment, or nil unless the record is in the page cache
// and Get would permit the read. It checks the record's header but not its content, which the receiver must verify. The
// range never holds another block's bytes, because a segment is only appended to; it reads as zeros once it
// is deallocated.
func (s *Store) OpenCached(family block.FamilyID, pointer block.Pointer) (content *buffer.FileRange) {
	_ = s.runOperation(func() error {
		key := block.Key{Family: family, ID: pointer.ID}
		if s.isSuspect(key) {
			return nil
		}
		selection := block.SelectBlock(family, pointer)
		row, err := s.findPresentRow(key, &selection)
		var header [record.HeaderSize]byte
		if err != nil || !s.files.ReadCached(row.Segment, header[:], row.Offset) || !s.hasValidHeader(header[:], row) {
			return err
		}
		if content = s.files.OpenCached(row.Segment, row.Offset+record.HeaderSize, int(row.Pointer.Length)); content != nil {
			s.countRead(content.Length)
		}
		return nil
	})
	return content
}

// CheckBlock is Get without the content.
func (s *Store) CheckBlock(family block.FamilyID, pointer block.Pointer) error {
	content, err := s.Get(family, pointer)
	content.Release()
	return err
}

// ReadBlock is Get for a peer, which knows only the key of a block that it is missing. It must not serve clients.
func (s *Store) ReadBlock(key block.Key) (block.Pointer, *buffer.Buffer, error) {
	return s.serveBlock(key, nil)
}

// serveBlock runs readBlock as an operation of its own.
func (s *Store) serveBlock(
	key block.Key, capability *block.Selection,
) (pointer block.Pointer, content *buffer.Buffer, err error) {
	err = s.runOperation(func() error {
		if pointer, content, err = s.readBlock(key, capability); errors.Is(err, errcode.Corrupt) {
			s.flushSuspects()
		}
		return err
	})
	return pointer, content, err
}

// readBlock reads the block with key, provided that it has the digest capability if that is not nil. It holds no lock,
// so the record may be deallocated during the read. The row has then changed, and the read starts again.
func (s *Store) readBlock(key block.Key, capability *block.Selection) (block.Pointer, *buffer.Buffer, error) {
	s.reads.recordStart()
	defer s.reads.recordFinish()
	for {
		row, err := s.findPresentRow(key, capability)
		if err != nil {
			return block.Pointer{}, nil, err
		}
		content, readErr := s.readRecord(key, row)
		if readErr == nil && s.isSuspect(key) {
			// A failure takes the store offline, and the content is intact regardless.
			_, _ = s.recordRead(key, row, nil)
		}
		if !errors.Is(readErr, errcode.Corrupt) {
			return row.Pointer, content, readErr
		}
		if isCurrent, err := s.recordRead(key, row, readErr); err != nil {
			return block.Pointer{}, nil, err
		} else if isCurrent {
			s.files.EvictCached(row.Segment, getExtent(row))
			return block.Pointer{}, nil, readErr
		}
	}
}

func (s *Store) findPresentRow(key block.Key, capability *block.Selection) (index.Row, error) {
	getRow := s.index.LoadRow
	if capability == nil {
		// Repair and scrubbing read each block once, and would only evict the rows that clients use.
		getRow = s.index.GetRow
	}
	row, err := getRow(key)
	switch {
	case err != nil:
	case row.Status != index.Present:
		err = s.newAbsentBlockError(key, row)
	case capability != nil:
		err = row.Pointer.Authorize(capability.Ranges, capability.Spans)
	}
	return row, err
}

func hasDigest(row index.Row, digest *block.Digest) bool {
	return subtle.ConstantTimeCompare(digest[:], row.Pointer.Digest[:]) == 1
}

// newAbsentBlockError explains why a row is not present. Clients take errcode.NotFound from every replica as proof of
// a loss, but a route omits failed stores, which may return. So once a member has been replaced, that answer requires
// that this replica has swept the block or has found its own copy damaged.
func (s *Store) newAbsentBlockError(key block.Key, row index.Row) error {
	replica, exists := s.GetReplica(key.Partition)
	isSwept, isDamaged := row.Status == index.Absent && replica.SweepState.Covers(key), !row.Pointer.IsHole()
	switch id := uint64(s.ID()); {
	case !exists:
		return s.newNoReplicaError(errcode.StaleRoute, key.Partition)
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
func (s *Store) readRecord(key block.Key, row index.Row) (*buffer.Buffer, error) {
	if content := s.readCachedRecord(row); content != nil {
		return content, nil
	}
	content := newRecordBuffer(row)
	isOpened := false
	err := s.files.Read(row.Segment, func(file io.ReaderAt) error {
		isOpened = true
		if _, err := file.ReadAt(content.Bytes, row.Offset); err != nil {
			return err
		}
		return s.extractContent(content, row)
	})
	if err != nil {
		content.Release()
		if isOpened || errors.Is(err, fs.ErrNotExist) {
			err = errcode.Corrupt.Errorf("block %s is damaged on store %016x at segment=%d offset=%d: %s",
				key, uint64(s.ID()), row.Segment, row.Offset, err.Error())
		}
		return nil, err
	}
	return content, nil
}

// readCachedRecord returns nil unless the record is in the page cache and intact. Unlike a read that may block, it
// wakes no other thread.
func (s *Store) readCachedRecord(row index.Row) *buffer.Buffer {
	content := newRecordBuffer(row)
	if !s.files.ReadCached(row.Segment, content.Bytes, row.Offset) || s.extractContent(content, row) != nil {
		content.Release()
		return nil
	}
	return content
}

// cacheRows lets GetCached serve the first read of the blocks that expect reads.
func (s *Store) cacheRows(blocks []Block) {
	for _, b := range blocks {
		if b.ExpectsReads {
			// A failed lookup takes the store offline.
			_, _ = s.index.LoadRow(b.Key())
		}
	}
}

func newRecordBuffer(row index.Row) *buffer.Buffer {
	return buffer.Get(record.HeaderSize + int(row.Pointer.Length))
}

// extractContent verifies the record that was read for row, removes its header and counts the read.
func (s *Store) extractContent(content *buffer.Buffer, row index.Row) error {
	if !s.hasValidHeader(content.Bytes, row) {
		return errors.New("invalid record header")
	}
	content.Bytes = content.Bytes[record.HeaderSize:]
	if err := row.Pointer.Verify(content.Bytes); err != nil {
		return err
	}
	s.countRead(len(content.Bytes))
	return nil
}

// hasValidHeader matters to a read because a rebuild of the index would lose a record with a damaged header.
func (s *Store) hasValidHeader(encoded []byte, row index.Row) bool {
	_, ok := record.DecodeHeader(encoded, s.getPosition(row.Segment, row.Offset))
	return ok
}

func (s *Store) countRead(length int) {
	s.counters.readBlocks.Add(1)
	s.counters.readBytes.Add(int64(length))
}

// isBlockAbsent reports whether an error of readBlock only says that the store does not hold the block, or no longer.
func (s *Store) isBlockAbsent(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Corrupt, errcode.NotFound, errcode.Unavailable, errcode.StaleRoute:
		return s.index.Err() == nil
	}
	return false
}
