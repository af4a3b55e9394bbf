package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// insertVersion records file's version and root, which makes the root's blocks reachable.
func insertVersion(tx *state.Tx, level feature.Level, file *protocol.FileInfo, previousVersion uint64) {
	root := file.Root
	row := &catalogpb.Version{Family: root.Family, Inode: file.Inode, Previous: previousVersion}
	if level >= feature.Level3 {
		row.StartRevision = tx.Revision()
	}
	versions.Put(tx, state.NewKey(file.Version), row)
	versionRoots.Put(tx, state.NewKey(root.Family, file.Version), &catalogpb.VersionRoot{
		Root: &protocol.Root{
			Pointer: root.Pointer, Size: root.Size, BlockSize: root.BlockSize, Height: root.Height, Fanout: root.Fanout,
		},
		CreatedRevision: tx.Revision(),
	})
}

func isVersionRetained(reader state.Reader, version uint64) bool {
	return isRowRetained(reader, versions.Get(reader, state.NewKey(version)))
}

// isRowRetained is also true for the newest version of an inode, unless the purge command has retired it.
func isRowRetained(reader state.Reader, row *catalogpb.Version) bool {
	return row != nil && !row.IsRetiredEarly && !row.IsHeld &&
		(row.SupersededEpoch == 0 || row.SupersededEpoch >= retiredBefore.Get(reader))
}

// checkBase requires that root may reference the blocks of baseVersion (R6).
func checkBase(reader state.Reader, root *protocol.Root, baseVersion uint64) error {
	base := versions.Get(reader, state.NewKey(baseVersion))
	if base == nil {
		return errcode.NotFound.Errorf("base version %d is purged or never existed: open the file again", baseVersion)
	}
	if base.Family != root.Family {
		return errcode.InvalidArgument.Errorf(
			"root has family=%d, but its base version %d has family=%d", root.Family, baseVersion, base.Family)
	}
	return nil
}

// GetVersionRoot returns a version's root, or nil if the version is purged.
func GetVersionRoot(reader state.Reader, version uint64) *protocol.Root {
	row := versions.Get(reader, state.NewKey(version))
	if row == nil {
		return nil
	}
	return getRoot(reader, row.Family, version)
}

func getRoot(reader state.Reader, family, version uint64) *protocol.Root {
	root := versionRoots.Get(reader, state.NewKey(family, version)).Root
	root.Family = family
	return root
}
