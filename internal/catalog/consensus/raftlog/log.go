// Package raftlog stores a replica's Raft log and hard state in segment files, and keeps the restart marker that
// tells whether those files are current (R14).
//
// Each Write is one record and one fdatasync. Segments are allocated in advance and recycled, so a Write changes no
// file system metadata and needs no free space.
package raftlog

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/slotfile"
)

const (
	directoryMode = 0o700
	// Linux sizes a page cache folio by the write that creates it, and each later write and fdatasync visits all
	// of its blocks.
	maxWriteSize = 32 << 10
)

// Options locates a log.
type Options struct {
	FS              vfs.FS
	Directory       string
	MarkerFS        vfs.FS
	MarkerDirectory string
	// BootID, if set, makes a marker of another boot count as absent, in case MarkerDirectory outlasts a reboot.
	BootID []byte
	Owner  Owner
	// SegmentSize is the allocated size of a segment. A larger record gets a segment of its own.
	SegmentSize int
	// PageSize, if nonzero, aligns the records. A power loss can damage every byte of a page that is being written, so
	// no write may touch the page of an acknowledged record.
	PageSize int
}

// State is stored with every record.
type State struct {
	// Incarnation is random, nonzero, and new for each start or recovery.
	Incarnation uint64
	RaftID      uint64
	// AssignedIndex is the index of the entry that assigned RaftID.
	AssignedIndex      uint64
	Term, Vote, Commit uint64
}

// Batch is one atomic write.
type Batch struct {
	State State
	// Entries replace the stored entries from their first index on.
	Entries []*raftpb.Entry
	// ResetIndex, if nonzero, discards every stored entry, and is the index of the next one.
	ResetIndex uint64
	// IsStale keeps the marker from accepting the log. Invalidate must precede such a batch.
	IsStale bool
}

// Log is an open log. Maintain and NeedsMaintenance may run concurrently with Write and Invalidate.
type Log struct {
	options    Options
	lock       io.Closer
	directory  vfs.File
	markerFile vfs.File
	localState slotfile.File

	activeFile   vfs.File // nil if the next Write must begin a segment
	activeSalt   uint64
	activeOffset int
	// isRenamePending is true while the active segment's name is not durable.
	isRenamePending bool
	buffer          []byte

	// These describe the last durable record.
	incarnation, sequence, nextIndex uint64
	// writtenSequence also counts the records of a segment whose name is not durable.
	writtenSequence uint64
	// isCurrent is true while the marker accepts this log.
	isCurrent bool
	// paddingSize counts the bytes between the records that were read or written since Open began.
	paddingSize atomic.Int64

	mutex sync.Mutex // guards the fields below
	// segments is ordered by number, and ends with the active one.
	segments     []segment
	spareNumbers []uint64
	lastNumber   uint64
}

// Write makes batch durable and then records it in the marker. After an error that matches syscall.ENOSPC the caller
// may repeat the same batch. After any other error it must close the log.
func (l *Log) Write(batch Batch) error {
	if l.isCurrent && batch.State.Incarnation != l.incarnation {
		// A crash on either side of the fsync must still lead to an ordinary start.
		both := marker{Incarnation: l.incarnation, Sequence: l.sequence, NextIncarnation: batch.State.Incarnation}
		if err := l.writeMarker(both); err != nil {
			return err
		}
	}
	if !l.isCurrent {
		if err := l.setWriteFlag(); err != nil {
			return err
		}
	}
	header := recordHeader{Sequence: max(l.sequence, l.writtenSequence) + 1, State: batch.State, FirstIndex: l.nextIndex}
	if batch.ResetIndex != 0 {
		header.FirstIndex, header.IsReset = batch.ResetIndex, true
	} else if len(batch.Entries) > 0 {
		header.FirstIndex = batch.Entries[0].GetIndex()
	}
	if err := l.writeRecord(header, batch.Entries); err != nil {
		return err
	}
	l.writtenSequence = header.Sequence
	if err := l.syncSegmentName(); err != nil {
		return err
	}
	l.trackRecord(header, len(batch.Entries))
	if batch.IsStale {
		return nil
	}
	l.isCurrent = true
	return l.writeMarker(marker{Incarnation: l.incarnation, Sequence: l.sequence})
}

func (l *Log) writeRecord(header recordHeader, entries []*raftpb.Entry) error {
	header.Salt = l.activeSalt
	l.activeOffset = l.alignOffset(l.activeOffset) // An opened log ends with a record, not with its padding.
	record := l.appendPadding(appendRecord(l.buffer[:0], header, entries))
	if l.activeFile == nil || l.activeOffset+len(record) > l.options.SegmentSize {
		return l.beginSegment(header, entries)
	}
	l.buffer = record
	if err := writeDurably(l.activeFile, record, l.activeOffset); err != nil {
		return err
	}
	l.activeOffset += len(record)
	return nil
}

func (l *Log) alignOffset(offset int) int {
	pageSize := max(l.options.PageSize, 1)
	return (offset + pageSize - 1) / pageSize * pageSize
}

// appendPadding completes the last page of content, so that the kernel need not read that page before the write.
func (l *Log) appendPadding(content []byte) []byte {
	size := l.alignOffset(len(content)) - len(content)
	l.paddingSize.Add(int64(size))
	for range size {
		content = append(content, paddingByte)
	}
	return content
}

// GetPaddingSize returns the bytes of padding that this Log has read or written. It may run concurrently with Write.
func (l *Log) GetPaddingSize() int64 { return l.paddingSize.Load() }

// trackRecord accounts for a durable record in the last segment.
func (l *Log) trackRecord(header recordHeader, entryCount int) {
	l.incarnation, l.sequence = header.State.Incarnation, header.Sequence
	l.nextIndex = header.FirstIndex + uint64(entryCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if header.IsReset {
		for index := range l.segments {
			l.segments[index].maxIndex = 0
		}
	}
	active := &l.segments[len(l.segments)-1]
	active.maxIndex = max(active.maxIndex, l.nextIndex-1)
}

// Close releases the files and the directory lock.
func (l *Log) Close() error {
	var err error
	for _, closer := range []io.Closer{l.activeFile, l.markerFile, l.directory, l.lock} {
		if closer != nil {
			err = errors.Join(err, closer.Close())
		}
	}
	return err
}

func writeDurably(file vfs.File, content []byte, offset int) error {
	for part := range slices.Chunk(content, maxWriteSize) {
		if _, err := file.WriteAt(part, int64(offset)); err != nil {
			return err
		}
		offset += len(part)
	}
	return file.SyncData()
}

func readContent(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), content)
	return content, err
}
