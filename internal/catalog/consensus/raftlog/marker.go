package raftlog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// These are offsets in the marker file.
const (
	// progressOffset has the highest progress of any unverified log since the reboot.
	progressOffset = 32
	// writeFlagOffset has 1 once a process has begun a Write without a marker that accepts its log.
	writeFlagOffset = 60
)

// Owner identifies one replica of one cluster.
type Owner [16]byte

// NewOwner derives the Owner of a replica.
func NewOwner(clusterID, replicaName string) Owner {
	digest := sha256.Sum256([]byte(clusterID + "\x00" + replicaName))
	return Owner(digest[:len(Owner{})])
}

// marker is the content of the restart marker (R14). It is outside the data directory and disappears on reboot, so a
// marker that exists describes the last fsync on which this replica may have acted.
type marker struct {
	Version uint32
	// Incarnation is 0 in a marker that accepts no disk.
	Incarnation uint64
	Sequence    uint64
	// NextIncarnation is nonzero while the first fsync of an ordinary start is in progress.
	NextIncarnation uint64
}

func (m marker) acceptsDisk(incarnation, sequence uint64) bool {
	return incarnation != 0 && (incarnation == m.NextIncarnation || incarnation == m.Incarnation && sequence >= m.Sequence)
}

// progress orders the disks of one replica. Sequence numbers cannot, because they restart on an empty disk.
type progress struct {
	Term, Commit, NextIndex uint64
}

func (p progress) isBelow(other progress) bool {
	return cmp.Or(
		cmp.Compare(p.Term, other.Term), cmp.Compare(p.Commit, other.Commit), cmp.Compare(p.NextIndex, other.NextIndex)) < 0
}

// FormatMarkerName returns the name of the owner's file in the marker directory.
func (o Owner) FormatMarkerName() string { return fmt.Sprintf("%x.marker", o) }

func (o Options) getMarkerPath() string {
	return o.MarkerFS.PathJoin(o.MarkerDirectory, o.Owner.FormatMarkerName())
}

// openMarker opens or creates the marker file, and compares it with the replayed log. isSynced is false if the fsync of
// the last record may have failed.
func (l *Log) openMarker() (freshness Freshness, isSynced bool, err error) {
	content, err := l.readMarkerFile()
	var stored marker
	switch {
	case err != nil:
		return 0, false, err
	case !decodeCheckedStruct(content, &stored):
		return Unverified, len(content) <= writeFlagOffset || content[writeFlagOffset] == 0, nil
	case stored.Version != formatVersion:
		return 0, false, newVersionError(l.options.getMarkerPath(), stored.Version)
	case stored.acceptsDisk(l.incarnation, l.sequence):
		freshness, err = l.checkMarkerTimes()
		return freshness, stored.Incarnation == l.incarnation && stored.Sequence == l.sequence, err
	}
	return Stale, false, nil
}

func (l *Log) readMarkerFile() ([]byte, error) {
	err := l.options.MarkerFS.MkdirAll(l.options.MarkerDirectory, directoryMode)
	if err != nil {
		return nil, err
	}
	l.markerFile, err = l.options.MarkerFS.OpenReadWrite(l.options.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content, err := readContent(l.markerFile)
	if err == nil && len(l.options.BootID) > 0 {
		err = l.bindMarkerToBoot(content)
	}
	return content, err
}

// checkMarkerTimes erases a marker that accepts the log if a program has set its modification time, as one that
// restores a backup does. A write gives it the change time, which no program can set. A marker that rejects the log is
// evidence at any age, and so is the progress.
func (l *Log) checkMarkerTimes() (Freshness, error) {
	info, err := l.markerFile.Stat()
	if err != nil {
		return 0, err
	}
	if status, ok := info.Sys().(*syscall.Stat_t); ok && status.Mtim != status.Ctim {
		return Unverified, l.eraseMarker(make([]byte, progressOffset))
	}
	return Current, nil
}

func (l *Log) eraseMarker(content []byte) error {
	clear(content)
	_, err := l.markerFile.WriteAt(content, 0)
	return err
}

func (l *Log) setWriteFlag() error {
	_, err := l.markerFile.WriteAt([]byte{1}, writeFlagOffset)
	return err
}

// bindMarkerToBoot erases the marker, and its content, if another boot wrote it. It stores the boot ID beside it.
func (l *Log) bindMarkerToBoot(content []byte) error {
	file, err := l.options.MarkerFS.OpenReadWrite(l.options.getMarkerPath()+".boot", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	storedID, err := readContent(file)
	if err == nil && len(storedID) > 0 && !bytes.Equal(storedID, l.options.BootID) {
		err = l.eraseMarker(content)
	}
	if err == nil {
		_, err = file.WriteAt(l.options.BootID, 0)
	}
	return errors.Join(err, file.Close())
}

// checkProgress detects a rollback between two starts that both precede the first marker. A newer log stays Unverified,
// so the operator can replace an old directory with the current one.
func (l *Log) checkProgress(state State) (Freshness, error) {
	content, err := readContent(l.markerFile)
	if err != nil {
		return 0, err
	}
	var highest progress
	opened := progress{state.Term, state.Commit, l.nextIndex}
	if decodeCheckedStruct(content[min(progressOffset, len(content)):], &highest) && opened.isBelow(highest) {
		return Stale, nil
	}
	_, err = l.markerFile.WriteAt(appendChecksum(appendStruct(nil, &opened), 0), progressOffset)
	return Unverified, err
}

func (l *Log) writeMarker(content marker) error {
	content.Version = formatVersion
	_, err := l.markerFile.WriteAt(appendChecksum(appendStruct(nil, &content), 0), 0)
	return err
}

// Invalidate makes the marker reject every disk until the next Write.
func (l *Log) Invalidate() error {
	l.isCurrent = false
	return l.writeMarker(marker{})
}
