// Package diskmodel gives a file system the speed of a hard disk, in real time or in a synctest bubble.
//
// The disk serves one operation at a time, in order of arrival, and caches no file content. An access costs a seek
// unless it continues the previous one. A sync loses the head's position, and costs a seek to the file system's journal
// if the file has grown. So do a directory's sync and each hole. Files are contiguous, and their metadata is cached.
//
// Every operation occupies the disk, but only those on segments and the writing of index tables block their callers.
// The others may run under a sync.Mutex, where sleeping would stop a bubble's clock.
package diskmodel

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// The speed of a Disk.
const (
	SeekTime       = 10 * time.Millisecond
	BytesPerSecond = 100_000_000
)

// Statistics counts the work of a Disk.
type Statistics struct {
	SeekCount, ReadBytes, WrittenBytes int64
	// These parts of SeekCount are due to segments. The rest is due to the index and directories.
	ReadSeekCount, WriteSeekCount, JournalSeekCount, HoleCount int64
	BusyTime                                                   time.Duration
}

// Disk is a vfs.FS with the timing of one hard disk.
type Disk struct {
	vfs.FS
	stopped chan struct{}

	mutex      sync.Mutex
	statistics Statistics
	idleTime   time.Time
	headPath   string
	headOffset int64
	slowdown   time.Duration
	// resumed is open while the disk hangs, and otherwise closed or nil.
	resumed chan struct{}
}

// New returns a Disk that keeps its files in fileSystem.
func New(fileSystem vfs.FS) *Disk {
	return &Disk{FS: fileSystem, stopped: make(chan struct{}), slowdown: 1}
}

// SetSlowdown multiplies the duration of later operations by factor.
func (d *Disk) SetSlowdown(factor int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowdown = time.Duration(factor)
}

// GetStatistics includes the operations that are still in progress.
func (d *Disk) GetStatistics() Statistics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.statistics
}

// Hang stops the operations that block their callers until resume is called.
func (d *Disk) Hang() (resume func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	resumed := make(chan struct{})
	d.resumed = resumed
	return func() { close(resumed) }
}

// StopDelays ends all current and later delays. It is called at most once.
func (d *Disk) StopDelays() { close(d.stopped) }

func computeTransferTime(length int64) time.Duration {
	return time.Duration(length) * (time.Second / BytesPerSecond)
}

// scheduleTransfer returns the time at which an access to a file completes.
func (d *Disk) scheduleTransfer(path string, offset, length int64, isWrite bool) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A short gap passes under the head.
	positioningTime := computeTransferTime(offset - d.headOffset)
	if path != d.headPath || positioningTime < 0 || positioningTime >= SeekTime {
		positioningTime = SeekTime
		d.statistics.SeekCount++
		if isSegment := segment.IsSegmentPath(path); isSegment && isWrite {
			d.statistics.WriteSeekCount++
		} else if isSegment {
			d.statistics.ReadSeekCount++
		}
	}
	if isWrite {
		d.statistics.WrittenBytes += length
	} else {
		d.statistics.ReadBytes += length
	}
	d.headPath, d.headOffset = path, offset+length
	return d.occupyDisk(positioningTime + computeTransferTime(length))
}

// scheduleSync returns the time at which a sync completes. A seek also increments part, unless that is nil.
func (d *Disk) scheduleSync(writesJournal bool, part *int64) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.headPath = ""
	if !writesJournal {
		return time.Now()
	}
	d.statistics.SeekCount++
	if part != nil {
		*part++
	}
	return d.occupyDisk(SeekTime)
}

func (d *Disk) occupyDisk(duration time.Duration) time.Time {
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	duration *= d.slowdown
	d.idleTime = d.idleTime.Add(duration)
	d.statistics.BusyTime += duration
	return d.idleTime
}

func (d *Disk) waitUntil(completionTime time.Time) {
	if delay := time.Until(completionTime); delay > 0 {
		select {
		case <-time.After(delay):
		case <-d.stopped:
		}
	}
	d.mutex.Lock()
	resumed := d.resumed
	d.mutex.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-d.stopped:
		}
	}
}
