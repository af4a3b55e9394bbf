package mount

import (
	"os"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// The kernel reads 128 KiB ahead, and only root may change that. The mount therefore stores the pages ahead of a
// sequential reader in the page cache itself. It omits the last page of each segment, whose READ reports the progress.

const (
	segmentSize = 1 << 20
	// A handle stores 1/readAheadDivisor of what it has read in sequence, from minSegmentCount to maxSegmentCount.
	readAheadDivisor                 = 8
	minSegmentCount, maxSegmentCount = 2, 8
	// maxLoadingSegments bounds the segments that all handles have in memory.
	maxLoadingSegments = 32
)

// readAhead is the state of one handle's sequential reads. The zero value is ready for use.
type readAhead struct {
	mutex sync.Mutex
	// reader is the version that has been read from startOffset to endOffset.
	reader                 *cowstore.Reader
	startOffset, endOffset int64
	// segments are adjacent and ascending.
	segments []*segment
	// isStopped is guarded by the inode's storeMutex.
	isStopped bool
}

// segment is segmentSize bytes of a version.
type segment struct {
	offset int64
	// mutex is held for writing during the load.
	mutex sync.RWMutex
	// tail is all bytes until they are stored, and then the last page. It is empty after an error.
	tail []byte
}

// canReadAhead reports whether n's pages change only with their generation: a new writer gets another inode while n has
// readers. It requires the mutex, at least for reading.
func (n *kernelInode) canReadAhead() bool {
	return n.reopens.redirection.Load() == nil && n.save.IsImmutable()
}

// readSequentially is ReadAt on the version of the handle's inode, whose mutex it requires for reading.
func (v *volume) readSequentially(handle *fileHandle, p []byte, offset int64) (count int, err error) {
	for _, s := range v.advanceReadAhead(handle, offset, offset+int64(len(p))) {
		count += s.copyBytes(p[count:], offset+int64(count))
	}
	if count == len(p) {
		return count, nil
	}
	remainingCount, err := handle.inode.reader.ReadAt(p[count:], offset+int64(count))
	return count + remainingCount, err
}

// advanceReadAhead records a read, starts the segments that it makes due, and returns those that it overlaps.
func (v *volume) advanceReadAhead(handle *fileHandle, offset, end int64) (overlapping []*segment) {
	r, n := &handle.readAhead, handle.inode
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reader != n.reader || max(offset-r.endOffset, r.endOffset-offset) > 2*segmentSize {
		r.reader, r.startOffset, r.endOffset, r.segments = n.reader, offset, offset, nil
	}
	if len(r.segments) == 0 {
		// Skipped bytes do not count as read.
		r.startOffset += max(end, r.endOffset) - r.endOffset - (end - offset)
	}
	r.endOffset = max(r.endOffset, end)
	r.segments = slices.DeleteFunc(r.segments, func(s *segment) bool { return s.offset+2*segmentSize <= offset })
	next := r.endOffset + -r.endOffset&(segmentSize-1)
	for _, s := range r.segments {
		if next = s.offset + segmentSize; s.offset < end && next > offset {
			overlapping = append(overlapping, s)
		}
	}
	count := min((r.endOffset-r.startOffset)/readAheadDivisor/segmentSize, maxSegmentCount)
	limit := min(r.endOffset+count*segmentSize, n.reader.Size())
	for ; count >= minSegmentCount && next+segmentSize <= limit && v.segmentBudget.TryAcquire(1); next += segmentSize {
		s := &segment{offset: next}
		s.mutex.Lock()
		r.segments = append(r.segments, s)
		go v.storeSegment(handle, s, n.reader, n.cache.generation.Load())
	}
	return overlapping
}

// storeSegment loads the locked s from reader, and stores it unless the inode has left generation. After an error, the
// kernel requests the pages itself.
func (v *volume) storeSegment(handle *fileHandle, s *segment, reader *cowstore.Reader, generation uint64) {
	defer v.segmentBudget.Release(1)
	n, content, storedLength := handle.inode, buffer.Get(segmentSize), segmentSize-os.Getpagesize()
	defer content.Release()
	if _, err := reader.ReadAt(content.Bytes, s.offset); err != nil {
		s.mutex.Unlock()
		return
	}
	s.tail = content.Bytes
	s.mutex.Unlock()

	n.cache.storeMutex.RLock()
	if !handle.readAhead.isStopped && n.cache.generation.Load() == generation {
		v.server.InodeNotifyStoreCache(n.id, s.offset, content.Bytes[:storedLength])
	}
	n.cache.storeMutex.RUnlock()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tail = slices.Clone(content.Bytes[storedLength:])
}

// copyBytes copies nothing unless s has the byte at offset.
func (s *segment) copyBytes(p []byte, offset int64) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if start := offset - (s.offset + segmentSize) + int64(len(s.tail)); start >= 0 {
		return copy(p, s.tail[start:])
	}
	return 0
}

// stopReadAhead waits for the stores in progress. They may wait for a READ, so the caller holds no mutex.
func (h *fileHandle) stopReadAhead() {
	h.inode.cache.storeMutex.Lock()
	defer h.inode.cache.storeMutex.Unlock()
	h.readAhead.isStopped = true
}
