package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	segmentExtension = "log"
	spareExtension   = "spare"
	// allocationName is the file that becomes a spare once it has its full size.
	allocationName = "allocation.tmp"

	// minSpareCount segments are the space reserve.
	minSpareCount = 2
	// maxSpareCount exceeds the number of segments that one truncation frees, so a steady load allocates nothing.
	maxSpareCount = 12
)

type segment struct {
	number uint64
	// maxIndex is at least the index of every live entry in the segment.
	maxIndex uint64
}

func (l *Log) getPath(number uint64, extension string) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf("%016x.%s", number, extension))
}

// beginSegment writes a record to a spare file and renames it, so a segment always has a header and one record.
func (l *Log) beginSegment(header recordHeader, entries []*raftpb.Entry) error {
	// While the active segment's name is not durable, a crash could keep only the new one and leave a gap in the sequence.
	if err := l.syncSegmentName(); err != nil {
		return err
	}
	number := l.allocateNumber()
	header.Salt = header.State.Incarnation + number
	content := appendStruct(nil, &segmentHeader{segmentMagic, formatVersion, l.options.Owner, header.Salt})
	content = l.appendPadding(appendRecord(appendChecksum(content, 0), header, entries))

	spareNumber := l.takeSpare(number)
	file, err := l.writeAndRename(l.getPath(spareNumber, spareExtension), l.getPath(number, segmentExtension), content)
	if err != nil {
		return err
	}
	l.setActiveFile(file)
	l.activeSalt = header.Salt
	l.activeOffset = len(content)
	l.isRenamePending = true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, segment{number: number})
	return nil
}

func (l *Log) syncSegmentName() (err error) {
	if l.isRenamePending {
		err = l.directory.Sync()
	}
	l.isRenamePending = err != nil
	return err
}

// writeAndRename overwrites the start of a file, creating it if necessary. It removes the file after an error.
func (l *Log) writeAndRename(oldPath, newPath string, content []byte) (vfs.File, error) {
	file, err := l.options.FS.OpenReadWrite(oldPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = writeDurably(file, content, 0); err == nil {
		err = l.options.FS.Rename(oldPath, newPath)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), l.options.FS.Remove(oldPath))
	}
	return file, nil
}

func (l *Log) setActiveFile(file vfs.File) {
	if l.activeFile != nil {
		_ = l.activeFile.Close() // Every record in it is already durable.
	}
	l.activeFile = file
}

func (l *Log) allocateNumber() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNumber++
	return l.lastNumber
}

// takeSpare returns the number of a spare file, or unusedNumber if there is none.
func (l *Log) takeSpare(unusedNumber uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spareNumbers) == 0 {
		return unusedNumber
	}
	number := l.spareNumbers[0]
	l.spareNumbers = l.spareNumbers[1:]
	return number
}

func (l *Log) addSpare(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spareNumbers = append(l.spareNumbers, number)
}

func (l *Log) countSpares() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spareNumbers)
}

// findObsoleteSegment returns the oldest segment if it is not active and has no entry after truncatedIndex.
func (l *Log) findObsoleteSegment(truncatedIndex uint64) (number uint64, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) < 2 || l.segments[0].maxIndex > truncatedIndex {
		return 0, false
	}
	return l.segments[0].number, true
}

// NeedsMaintenance reports, without I/O, whether Maintain has work to do.
func (l *Log) NeedsMaintenance(truncatedIndex uint64) bool {
	_, found := l.findObsoleteSegment(truncatedIndex)
	return found || l.countSpares() < minSpareCount
}

// Maintain recycles the segments that have no entry after truncatedIndex, and refills the space reserve. The state
// machine must be durable up to truncatedIndex. It may be called again after an error.
func (l *Log) Maintain(truncatedIndex uint64) error {
	for l.NeedsMaintenance(truncatedIndex) {
		var err error
		if number, found := l.findObsoleteSegment(truncatedIndex); found {
			err = l.recycleOldestSegment(number)
		} else {
			err = l.allocateSpare()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) recycleOldestSegment(number uint64) error {
	// The next segment holds the hard state from now on, and a concurrent Write may not have synced its name yet.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	sparePath := l.getPath(number, spareExtension)
	if err := l.options.FS.Rename(l.getPath(number, segmentExtension), sparePath); err != nil {
		return err
	}
	l.mutex.Lock()
	l.segments = l.segments[1:]
	l.mutex.Unlock()
	// Without this sync, a crash could leave the reused file under its old name too, and it would be recycled again.
	if err := l.directory.Sync(); err != nil || l.countSpares() >= maxSpareCount {
		return errors.Join(err, l.options.FS.Remove(sparePath))
	}
	l.addSpare(number)
	return nil
}

// allocateSpare writes zeros instead of calling fallocate, whose unwritten extents make each fdatasync update metadata.
func (l *Log) allocateSpare() error {
	number := l.allocateNumber()
	temporaryPath := l.options.FS.PathJoin(l.options.Directory, allocationName)
	file, err := l.writeAndRename(temporaryPath, l.getPath(number, spareExtension), make([]byte, l.options.SegmentSize))
	if err != nil {
		return err
	}
	l.addSpare(number)
	return file.Close()
}
