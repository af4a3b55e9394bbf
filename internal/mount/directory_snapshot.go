package mount

import (
	"hash/maphash"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore"
)

// Below feature level 2, an entry does not show when it was renamed to its name. A new file therefore records the
// entries of its directory, with which its rename compares the target.

const (
	// maxSnapshotLength bounds the entries that each creation of a file lists.
	maxSnapshotLength = 1024
	// maxSnapshotCount bounds the memory of the directorySnapshots at 32 MiB. Earlier new files lose theirs.
	maxSnapshotCount = 4096
)

var snapshotSeed = maphash.MakeSeed()

// directorySnapshot has the entries of a directory up to lastName.
type directorySnapshot struct {
	// directory is the identity of the directory.
	directory   uint64
	entryHashes []uint64
	lastName    string
}

func hashEntry(name string, version cowstore.Version) uint64 {
	return maphash.String(snapshotSeed, name) + uint64(version)
}

// takeSnapshot returns only a transient error. After any other, the snapshot is empty.
func (v *volume) takeSnapshot(directory *kernelInode) (*directorySnapshot, error) {
	entries, err := v.client.ReadDirPage(v.ctx, v.inodes.getCatalogPath(directory),
		cowstore.PageOptions{MaxLength: maxSnapshotLength})
	if isTransient(err) {
		return nil, err
	}
	snapshot := &directorySnapshot{directory: directory.identity.Load()}
	for _, entry := range entries {
		snapshot.lastName = path.Base(entry.Path)
		snapshot.entryHashes = append(snapshot.entryHashes, hashEntry(snapshot.lastName, entry.Version))
	}
	return snapshot, nil
}

// isAbsentFromSnapshot reports whether target is known to have got its name since the creation of the file with save.
// It requires target's mutex.
func (v *volume) isAbsentFromSnapshot(save provenance, target *kernelInode) bool {
	snapshot, _ := v.snapshots.Peek(save.firstInodeID)
	parent, name := v.inodes.getLocation(target)
	return snapshot != nil && target.identity.Load() != 0 && snapshot.directory == parent.identity.Load() &&
		name <= snapshot.lastName && !slices.Contains(snapshot.entryHashes, hashEntry(name, target.info.Version))
}
