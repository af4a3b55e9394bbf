package namespace

import (
	"cmp"
	"iter"
	"path"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A rollback is a clone of the past whose last command also moves the live directory to the trash. So it is prepared in
// batches, becomes visible in one commit, and is undone by a rollback to the time before.

// loadPastSource reads the whole tree once, because no row has its usage, and each entry needs its grants.
func loadPastSource(
	reader state.Reader, permissions access.Permissions, request *protocol.CloneDirectoryRequest,
) (*cloneSource, error) {
	view, err := loadView(reader, permissions, request.View)
	if err != nil {
		return nil, err
	}
	rootPath, root, err := view.findDirectory(request.SourcePath)
	if err != nil {
		return nil, err
	}
	usages := map[uint64]*catalogpb.Usage{}
	source := &cloneSource{
		root: root,
		scanDirectory: func(directory uint64) iter.Seq2[string, *protocol.FileInfo] {
			return scanPastDirectory(reader, directory, "", view.revision)
		},
		getUsage: func(directory uint64) *catalogpb.Usage { return usages[directory] },
	}
	return source, view.measureTree(rootPath, root, 0, usages)
}

// measureTree requires that all of directory is readable. It adds the usage of each directory in it to usages.
func (v *pastView) measureTree(
	directoryPath string, directory *protocol.FileInfo, depth int, usages map[uint64]*catalogpb.Usage,
) error {
	if !v.hasGrants(directoryPath, directory, false) {
		return v.newGrantError(directoryPath)
	}
	if err := limits.Check("resulting path depth", depth, limits.MaxPathDepth); err != nil {
		return err
	}
	var total usage
	var extent pathExtent
	for name, file := range scanPastDirectory(v.reader, directory.Inode, "", v.revision) {
		if file == nil {
			continue
		}
		entryPath := path.Join(directoryPath, name)
		if !v.isListable(entryPath, file) {
			// The entry's name is not for this caller to see.
			return errcode.PermissionDenied.Errorf("no read grant covers all of %q %s", directoryPath, v)
		}
		added, err := usage{lowBytes: file.Root.GetSize()}, v.checkVersion(entryPath, file)
		if file.Type == directoryType {
			err = v.measureTree(entryPath, file, depth+1, usages)
			added = decodeUsage(usages[file.Inode])
		}
		if err != nil {
			return err
		}
		added.metadataBytes += measureMetadata(file)
		total, extent = total.replacePart(usage{}, added), extent.union(decodeExtent(usages[file.Inode]).addNames(name))
	}
	usages[directory.Inode] = &catalogpb.Usage{
		LogicalBytes: total.lowBytes, LogicalBytesHigh: total.highBytes, MetadataBytes: total.metadataBytes,
		MaximumDepth: extent.depth, MaximumLength: extent.length,
	}
	return nil
}

// resolveCloneTarget returns the destination of a request with absolute paths, if the clone may be linked there.
func resolveCloneTarget(reader state.Reader, request *protocol.CloneDirectoryRequest) (*resolvedPath, error) {
	target, err := resolvePath(reader, request.Path)
	switch {
	case err != nil:
		return nil, err
	case !request.ReplacesDirectory:
		return target, target.checkPrecondition(nil)
	case target.isRoot():
		return nil, errcode.InvalidArgument.Errorf("the root directory cannot be replaced: restore the directories in it")
	case target.file != nil && target.file.Type != directoryType:
		return nil, errcode.Conflict.Errorf("%q is no longer a directory: rename or remove it first", target)
	}
	return target, nil
}

// checkTreeUnlocked requires that no live lease has an exclusive lock below directory. It reads all such locks.
func checkTreeUnlocked(reader state.Reader, directory string) error {
	directory, err := expandPath(reader, loadAdminPermissions(reader), directory)
	if err != nil {
		return nil //nolint:nilerr // Linking the clone reports it.
	}
	for _, set := range ExclusiveLocks.Scan(reader, nil, nil) {
		lockedPath, ok := findInodePath(reader, findSuccessor(reader, set.Inode))
		if lease := GetLiveLease(reader, set.Lease); ok && lease != nil && limits.ContainsPath(directory, lockedPath) {
			return errcode.Locked.Errorf("user %q on %s has a lock on %q, so %q cannot be replaced",
				lease.User, cmp.Or(GetLeaseHost(reader, set.Lease), "an unknown host"), lockedPath, directory)
		}
	}
	return nil
}

func loadAdminPermissions(reader state.Reader) access.Permissions {
	return loadCallerPermissions(reader, &catalogpb.Caller{Admin: true})
}

// trashReplacedDirectory moves the directory at target, which has the usage removed, to the trash.
func (e *editor) trashReplacedDirectory(target *resolvedPath, removed usage) {
	e.moveToTrash(target, nil, 0)
	e.logChange(protocol.Change_REMOVED, target).IsRecursive = true
	removal := &protocol.Operation{Kind: &protocol.Operation_Remove{Remove: &protocol.Remove{}}}
	e.chargeTurnover(operationEffect{target: target, operation: removal, removed: removed})
}
