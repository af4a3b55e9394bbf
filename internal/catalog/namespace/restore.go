package namespace

import (
	"cmp"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// restoreEntry brings back the requested version of target, by default the newest that is not current.
func (e *editor) restoreEntry(target *resolvedPath, restore *protocol.Restore) error {
	for entry, source := range e.newHistory().scanPath(target, restore.Version) {
		isCurrent := source.Version == target.file.GetVersion()
		switch {
		case isCurrent && restore.Version == 0:
			continue
		case areFiles(source, target.file):
			e.addVersion(target, target.String(), source.Root, 0)
			return nil
		case isCurrent:
			return nil
		case source.Type == directoryType && !restore.Recursive:
			return errcode.IsDirectory.Errorf("%q was a directory: restore it recursively", target)
		}
		if err := authorizeRestoredTree(e.permissions, entry); err != nil {
			return err
		}
		if target.file == nil {
			return e.undeleteEntry(target, entry, source)
		}
		// A deleted directory that earlier restores have emptied must not hide an older one.
		movedCount, err := e.mergeDirectories(target.names, entry, &storedEntry{file: target.file, key: target.getEntryKey()})
		if err != nil || movedCount > 0 || restore.Version != 0 {
			target.file = entries.Get(e.tx, target.getEntryKey())
			return err
		}
	}
	if target.file != nil && restore.Version == 0 {
		return errcode.NotFound.Errorf("%q has no retained version to restore", target)
	}
	return newVersionNotFoundError(target, restore.Version)
}

// undeleteEntry moves a deleted entry back to target. A file gets a new version with the content of source.
func (e *editor) undeleteEntry(target *resolvedPath, entry *storedEntry, source *protocol.FileInfo) error {
	if err := e.createParents(target, e.listDeletedParents(target, entry)); err != nil {
		return err
	}
	entry.moveTo(&e.entryWriter, target.getLocation())
	target.file = entry.file
	if source.Type == fileType {
		_, deletedPath := entry.findDeletion()
		e.addVersion(target, deletedPath, source.Root, 0)
		target.file.ModifiedTime = source.ModifiedTime
		// A file that this one was renamed over has its former identity.
		e.setIdentity(target.file, target.file.Version)
	}
	return nil
}

// listDeletedParents returns, for each name of target, the directory that was there above entry, if the caller may see
// it. It returns nil below feature level 3.
func (e *editor) listDeletedParents(target *resolvedPath, entry *storedEntry) []*protocol.FileInfo {
	if e.level < feature.Level3 {
		return nil
	}
	parents := make([]*protocol.FileInfo, len(target.names))
	for index := len(parents) - 2; index >= len(target.ancestors)-1; index-- {
		entry = entry.parent
		if _, path := entry.findDeletion(); path == "" || e.permissions.IsVisible(path) {
			parents[index] = entry.file
		}
	}
	return parents
}

// mergeDirectories moves the entries of a deleted directory into the one that now has its path, as happens after one
// of its files was restored or written again. It replaces nothing, and returns the number of entries that it moved.
// The ancestors of existing start at the operation's target, because executeOperation updates the usage above it.
func (e *editor) mergeDirectories(names []string, deleted, existing *storedEntry) (movedCount int, err error) {
	if deleted.file.Type != directoryType || existing.file.Type != directoryType {
		return 0, errcode.Conflict.Errorf("cannot restore %q, because it was created again: rename or remove it first",
			limits.JoinPath(names))
	}
	updateDirectory(e.tx, existing.file.Inode, usage{}, usage{}, e.findSubtreeExtent(deleted.file, names))
	for name, file := range scanDirectory(e.tx, deleted.file.Inode, "") {
		childNames := append(names, name) //nolint:gocritic // Siblings reuse the array, so memory is linear in the depth.
		if err := e.countMergedEntry(childNames, file); err != nil {
			return 0, fmt.Errorf("cannot restore into the existing directory %q, rename it first: %w",
				limits.JoinPath(names), err)
		}
		entry := &storedEntry{file: file, key: newEntryKey(deleted.file.Inode, name), parent: deleted}
		counterpart := &storedEntry{key: newEntryKey(existing.file.Inode, name), parent: existing}
		if counterpart.file = entries.Get(e.tx, counterpart.key); counterpart.file != nil {
			count, err := e.mergeDirectories(childNames, entry, counterpart)
			if err != nil {
				return 0, err
			}
			movedCount += count
			continue
		}
		entry.moveTo(&e.entryWriter, decodeLocation(counterpart.key))
		updateUsage(e.tx, counterpart.listAncestors(), usage{}, getUsage(e.tx, file))
		e.touchDirectory(existing.key)
		change := e.appendChange(protocol.Change_ADDED, limits.JoinPath(childNames), existing.file.Inode, file)
		change.IsRecursive = file.Type == directoryType
		movedCount++
	}
	return movedCount, nil
}

func (e *editor) countMergedEntry(names []string, file *protocol.FileInfo) error {
	if err := e.countImplicitEntry(); err != nil || e.level < feature.Level2 {
		return err
	}
	e.budget.chargeSteps(len(names))
	e.budget.chargeAttributes(file)
	return cmp.Or(measurePath(names).checkLimits(), e.budget.checkLimits())
}
