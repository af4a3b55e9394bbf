package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Freshness tells whether a log has every write on which its replica has acted.
type Freshness int

const (
	// Unverified means that there is no marker, as after a reboot.
	Unverified Freshness = iota
	// Current means that the marker accepts the log.
	Current
	// Stale means that the marker rejects the log, that a newer log was opened since the reboot, or that the last
	// segment is unreadable.
	Stale
)

// Contents is what Open read.
type Contents struct {
	State State
	// Entries begin at FirstIndex, and follow the last corrupt or missing record, if there is one. The caller has lost
	// data if its state machine has not applied FirstIndex-1.
	FirstIndex uint64
	Entries    []*raftpb.Entry
	Freshness  Freshness
	// LocalState is the value of the last WriteLocalState, or nil.
	LocalState []byte
}

// Open locks the directory, creating it if necessary, and reads the log. What it returns is durable.
func Open(options Options) (*Log, Contents, error) {
	log := &Log{options: options, nextIndex: 1}
	contents := Contents{FirstIndex: 1}
	if err := log.load(&contents); err != nil {
		return nil, Contents{}, fmt.Errorf("open Raft log in %s: %w", options.Directory, errors.Join(err, log.Close()))
	}
	return log, contents, nil
}

func (l *Log) load(contents *Contents) error {
	if err := l.openDirectory(); err != nil {
		return err
	}
	if err := l.replaySegments(contents); err != nil {
		return err
	}
	freshness, isSynced, err := l.openMarker()
	if err != nil {
		return fmt.Errorf("open restart marker: %w", err)
	}
	if contents.Freshness = freshness; len(l.segments) > 0 && l.activeFile == nil {
		contents.Freshness = Stale
	}
	if err := l.loadLocalState(contents); err != nil {
		return err
	}
	l.isCurrent = contents.Freshness == Current
	// The previous process may have ended between a write and its fsync, or because that fsync failed. Linux then keeps
	// the pages in its cache as clean, and another fsync alone would succeed without writing them. A record that is known
	// to be synced may have been acknowledged, and is not written again.
	if isSynced {
		l.buffer = nil
	}
	if l.activeFile != nil {
		err = writeDurably(l.activeFile, l.buffer, l.activeOffset-len(l.buffer))
	}
	if err = errors.Join(err, l.directory.Sync()); err == nil && contents.Freshness == Unverified {
		contents.Freshness, err = l.checkProgress(contents.State)
	}
	return err
}

func (l *Log) openDirectory() error {
	fs, path := l.options.FS, l.options.Directory
	if err := fs.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	err := atomicfile.SyncDirectory(fs.OpenDir, fs.PathDir(path))
	if err != nil {
		return err
	}
	if l.lock, err = fs.Lock(fs.PathJoin(path, "LOCK")); err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	l.directory, err = fs.OpenDir(path)
	return err
}

func (l *Log) replaySegments(contents *Contents) error {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		stem, extension, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(stem, 16, 64)
		if err != nil {
			continue
		}
		l.lastNumber = max(l.lastNumber, number)
		switch extension {
		case spareExtension:
			l.addSpare(number)
		case segmentExtension:
			if err := l.replaySegment(number, contents); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaySegment adds a segment's records to contents, and makes it the active segment if its header is valid. It
// leaves the last record in l.buffer.
func (l *Log) replaySegment(number uint64, contents *Contents) error {
	path := l.getPath(number, segmentExtension)
	file, err := l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.setActiveFile(file)
	l.segments = append(l.segments, segment{number: number})
	content, err := readContent(file)
	var header segmentHeader
	switch {
	case err != nil:
		return err
	case !decodeCheckedStruct(content, &header) || header.Magic != segmentMagic:
		l.setActiveFile(nil)
		return nil
	}
	if err := header.checkIdentity(path, l.options.Owner); err != nil {
		return err
	}
	l.activeSalt = header.Salt
	l.activeOffset = segmentHeaderSize
	l.buffer = nil
	for {
		record, entries, rest, found := findRecord(content[l.activeOffset:], header.Salt)
		if !found {
			return nil // What remains is unused space, or a torn record that the next Write replaces.
		}
		if err := l.replayRecord(record, entries, contents); err != nil {
			return err
		}
		endOffset := len(content) - len(rest)
		startOffset := endOffset - checksumSize - len(entries) - recordHeaderSize
		l.paddingSize.Add(int64(startOffset - l.activeOffset))
		l.buffer, l.activeOffset = append(l.buffer[:0], content[startOffset:endOffset]...), endOffset
	}
}

func (l *Log) replayRecord(header recordHeader, encodedEntries []byte, contents *Contents) error {
	entries, err := DecodeEntries(encodedEntries, header.FirstIndex)
	if err != nil {
		return err
	}
	// A missing record may have replaced any of the entries before it, so a gap in the sequence invalidates them all.
	isContiguous := header.Sequence == l.sequence+1 && contents.FirstIndex <= header.FirstIndex &&
		header.FirstIndex <= l.nextIndex
	if header.IsReset || !isContiguous {
		contents.FirstIndex, contents.Entries = header.FirstIndex, nil
	}
	contents.State = header.State
	contents.Entries = append(contents.Entries[:header.FirstIndex-contents.FirstIndex], entries...)
	l.trackRecord(header, len(entries))
	return nil
}

func newVersionError(path string, version uint32) error {
	return errcode.UnsupportedVersion.Errorf("%s has format version=%d, and this program supports version=%d",
		path, version, formatVersion)
}
