package namespace

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// insertVersion records file's version and root, which makes the root's blocks reachable.
func insertVersion(tx *state.Tx, file *protocol.FileInfo, previousVersion uint64) {
	root := file.Root
	versions.Put(tx, state.NewKey(file.Version), &catalogpb.Version{
		Family: root.Family, Inode: file.Inode, Previous: previousVersion,
	})
	versionRoots.Put(tx, state.NewKey(root.Family, file.Version), &catalogpb.VersionRoot{
		Root: &protocol.Root{
			Pointer: root.Pointer, Size: root.Size, BlockSize: root.BlockSize, Height: root.Height, Fanout: root.Fanout,
		},
		CreatedRevision: tx.Revision(),
	})
}

// supersedeVersion starts the retention of file's version.
func supersedeVersion(tx *state.Tx, file *protocol.FileInfo) {
	key := state.NewKey(file.Version)
	row := versions.Get(tx, key)
	row.SupersededEpoch = GetEpoch(tx)
	row.Author = file.Author
	row.ModifiedTime = file.ModifiedTime
	row.CommitTime = file.CommitTime
	versions.Put(tx, key, row)
	purgeQueue.push(tx, row.SupersededEpoch, file.Version, &catalogpb.Task{Kind: catalogpb.Task_PURGE_VERSION})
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

// scanInodeVersions yields newest's inode at firstVersion and at each older version, while they are not retired.
// It yields nothing if firstVersion belongs to another inode.
func scanInodeVersions(
	reader state.Reader, newest *protocol.FileInfo, firstVersion uint64,
) iter.Seq[*protocol.FileInfo] {
	return func(yield func(*protocol.FileInfo) bool) {
		version := firstVersion
		if version == newest.Version {
			if !yield(proto.CloneOf(newest)) {
				return
			}
			version = versions.Get(reader, state.NewKey(version)).GetPrevious()
		}
		firstRetainedEpoch := retiredBefore.Get(reader)
		for version != 0 {
			row := versions.Get(reader, state.NewKey(version))
			if row.GetInode() != newest.Inode || row.SupersededEpoch < firstRetainedEpoch {
				return
			}
			if !yield(&protocol.FileInfo{
				Inode: newest.Inode, Mode: newest.Mode, Owner: newest.Owner, ExtendedAttributes: newest.ExtendedAttributes,
				Version: version, Root: getRoot(reader, row.Family, version), Author: row.Author, ModifiedTime: row.ModifiedTime,
				CommitTime: row.CommitTime, ChangedTime: row.CommitTime,
			}) {
				return
			}
			version = row.Previous
		}
	}
}

// scanHistory yields the current and retained versions of a path, newest first, each with the inode that has it.
// It starts at firstVersion unless that is 0, and yields nothing if firstVersion is not among them.
func scanHistory(
	reader state.Reader, path *resolvedPath, firstVersion uint64,
) iter.Seq2[storedEntry, *protocol.FileInfo] {
	return func(yield func(storedEntry, *protocol.FileInfo) bool) {
		started := firstVersion == 0
		for entry := range scanPathInodes(reader, path.names) {
			version := firstVersion
			if started {
				version = entry.file.Version
			}
			for file := range scanInodeVersions(reader, entry.file, version) {
				started = true
				if !yield(entry, file) {
					return
				}
			}
		}
	}
}

// findVersion returns a current or retained version of path. Version 0 selects the current one.
func findVersion(reader state.Reader, path *resolvedPath, version uint64) (*protocol.FileInfo, error) {
	if version == 0 || version == path.file.GetVersion() {
		return path.file, path.checkExists(version)
	}
	for _, file := range scanHistory(reader, path, version) {
		return file, nil
	}
	return nil, newVersionNotFoundError(path, version)
}

func newVersionNotFoundError(path *resolvedPath, version uint64) error {
	if version == 0 {
		return errcode.NotFound.Errorf("%q does not exist and has no retained version", path)
	}
	return errcode.NotFound.Errorf("%q has no current or retained version %d", path, version)
}
