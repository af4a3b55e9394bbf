package namespace

import (
	"iter"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// snapshotSource is the directorySource of a snapshot.
type snapshotSource struct {
	view       *pastView
	snapshotID uint64
	cache      *subtreeCache
}

func (s *Service) loadSnapshotSource(
	reader state.Reader, permissions access.Permissions, view *protocol.View,
) (snapshotSource, error) {
	if view.Snapshot == 0 {
		// A copy has the root pointers of its files, which at a past time may belong to purged versions.
		return snapshotSource{}, errcode.InvalidArgument.Errorf("ReadDirectories requires the view of a snapshot")
	}
	loaded, err := loadView(reader, permissions, view)
	return snapshotSource{view: loaded, snapshotID: view.Snapshot, cache: s.subtrees}, err
}

// findDirectory follows the past locations up to the snapshot's root. The entries on the way back decide the result.
func (s snapshotSource) findDirectory(inode uint64) *resolvedPath {
	reader, names := s.view.reader, []string{}
	for ancestor := inode; ancestor != s.view.root.Inode; {
		location, _ := findLocationAt(reader, ancestor, locations.Get(reader, state.NewKey(ancestor)), s.view.revision)
		if location == nil || len(names) == limits.MaxPathDepth {
			return nil
		}
		names, ancestor = append(names, location.Name), location.Parent
	}
	slices.Reverse(names)
	directoryPath, file, err := s.view.findDirectory(path.Join(s.view.rootPath, path.Join(names...)))
	if err != nil || file.Inode != inode {
		return nil
	}
	names, _ = limits.SplitLongPath(directoryPath) // It has just been split.
	return &resolvedPath{names: names, file: file}
}

func (s snapshotSource) scanEntries(directory uint64, firstName string) iter.Seq2[string, *protocol.FileInfo] {
	return scanPastDirectory(s.view.reader, directory, firstName, s.view.revision)
}

func (s snapshotSource) hidesEntries(directoryPath string) bool {
	return slices.ContainsFunc(s.view.grantRoots, func(root string) bool {
		return !readsTree(s.view.permissions, s.view.getGrantPath(root, directoryPath))
	})
}

func (s snapshotSource) isListable(entry *resolvedPath) bool {
	return s.view.isListable(entry.String(), entry.file)
}

func (snapshotSource) isRecent(uint64, *protocol.FileInfo) bool { return false }

func (snapshotSource) listKeys(*resolvedPath) []uint64 { return nil }
