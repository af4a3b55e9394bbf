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
	// maxSnapshotCount bounds the memory of the directorySnapshots at about 40 MiB. Earlier new files lose theirs.
	maxSnapshotCount = 4096
)

var snapshotSeed = maphash.MakeSeed()

// directorySnapshot has the entries of a directory up to lastName, and some from which the new name may be derived.
type directorySnapshot struct {
	// directory is the identity of the directory.
	directory   uint64
	entryHashes []uint64
	lastName    string
}

func hashEntry(name string, version cowstore.Version) uint64 {
	return maphash.String(snapshotSeed, name) + uint64(version)
}

// takeSnapshot serves the creation of newName. It returns only a transient error. Any other omits entries.
func (v *volume) takeSnapshot(directory *kernelInode, newName string) (*directorySnapshot, error) {
	snapshot := &directorySnapshot{directory: directory.identity.Load()}
	addPage := func(options cowstore.PageOptions) (lastName string, err error) {
		entries, err := v.client.ReadDirPage(v.ctx, v.inodes.getCatalogPath(directory), options)
		for _, entry := range entries {
			lastName = path.Base(entry.Path)
			snapshot.entryHashes = append(snapshot.entryHashes, hashEntry(lastName, entry.Version))
		}
		return lastName, err
	}
	var err error
	snapshot.lastName, err = addPage(cowstore.PageOptions{MaxLength: maxSnapshotLength})
	words := wordPattern.FindAllStringIndex(newName, -1)
	if len(snapshot.entryHashes) == maxSnapshotLength && len(words) > 0 {
		stem := newName[words[0][0]:words[max(0, len(words)-2)][1]]
		_, err = addPage(cowstore.PageOptions{FirstName: stem, MaxLength: maxListedCandidates})
	}
	if isTransient(err) {
		return nil, err
	}
	return snapshot, nil
}

// searchSnapshot reports whether target is known to have had its name at the creation of the file with save, and
// whether the snapshot would list it then. It requires target's mutex.
func (v *volume) searchSnapshot(save provenance, target *kernelInode) (isListed, isCovered bool) {
	snapshot, _ := v.snapshots.Peek(save.firstInodeID)
	parent, name := v.inodes.getLocation(target)
	if snapshot == nil || target.identity.Load() == 0 || snapshot.directory != parent.identity.Load() {
		return false, false
	}
	return slices.Contains(snapshot.entryHashes, hashEntry(name, target.info.Version)), name <= snapshot.lastName
}
