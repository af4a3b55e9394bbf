package namespace

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// executeOperation returns the entry that operation wrote or removed.
func (e *editor) executeOperation(operation *protocol.Operation) (*protocol.FileInfo, error) {
	e.beginOperation(operation)
	target, err := e.resolveOperation(operation)
	if err != nil {
		return nil, err
	}
	if err := e.authorizeOperation(target, operation); err != nil {
		return nil, err
	}
	source, err := e.resolveSource(operation)
	if err != nil {
		return nil, err
	}
	e.budget.chargeSteps(len(target.names) + len(source.names))
	e.budget.chargeReads(e.level, target.readCost+source.readCost)
	if target.file.GetType() == directoryType || source.file.GetType() == directoryType || operation.GetRestore() != nil {
		// The operation may move a directory, or read its usage and times.
		e.targets.previous, e.sources.previous = nil, nil
		e.flushDirectory(target)
		e.flushDirectory(source)
	}
	previous, previousVersion := target.file, target.file.GetVersion()
	removed, added := getUsage(e.tx, previous), usage{}
	// An exhausted budget ends a search early, so it explains any other error.
	if err := e.changeTarget(target, source, operation); err != nil {
		return nil, cmp.Or(e.budget.checkLimits(), err)
	}
	if operation.GetRemove() == nil {
		if err := e.storeTarget(target, operation.Attributes, previous == nil); err != nil {
			return nil, err
		}
		added = getUsage(e.tx, target.file)
		e.logOperation(target, operation, previous, previousVersion)
	}
	if target.file == previous {
		e.updateAncestors(target, removed, added)
	} else if err := e.recordLink(target, measurePath(source.names), removed, added); err != nil {
		return nil, err
	}
	e.chargeTurnover(operationEffect{
		target: target, operation: operation, previousVersion: previousVersion, removed: removed, added: added,
	})
	path := target.String()
	e.budget.chargeEntry(path, target.file)
	if len(target.file.ExtendedAttributes) > maxCheapAttributeCount {
		e.tx.MarkCostlyRow()
	}
	return summarizeFile(path, target.file), e.budget.checkLimits()
}

// noSource is the source of an operation that has none.
var noSource = &resolvedPath{}

func (e *editor) resolveSource(operation *protocol.Operation) (*resolvedPath, error) {
	if path := operation.GetSourcePath(); path != "" {
		return e.sources.resolvePath(e.tx, path)
	}
	return noSource, nil
}

// updateAncestors records that the entry at path has changed from removed to added.
func (e *editor) updateAncestors(path *resolvedPath, removed, added usage) {
	if removed != added {
		e.changeUsage(path.ancestors, func(int) usageChange { return usageChange{removed: removed, added: added} })
	}
}

// logOperation appends the change of an operation that has stored target. renameEntry logs its own.
func (e *editor) logOperation(
	target *resolvedPath, operation *protocol.Operation, previous *protocol.FileInfo, previousVersion uint64,
) {
	switch {
	case target.file.Version == previousVersion:
		if operation.Attributes != nil || operation.GetSetAttributes() != nil {
			e.logChange(protocol.Change_ATTRIBUTES, target)
		}
	case operation.GetRename() != nil:
	case target.file.Inode == previous.GetInode():
		for _, user := range e.coauthors {
			e.logChange(protocol.Change_MODIFIED, target).User = user
		}
		e.logChange(protocol.Change_MODIFIED, target).BaseVersion = e.findOtherBase(operation, previousVersion)
	default:
		change := e.logChange(protocol.Change_ADDED, target)
		change.IsRecursive = change.Type == directoryType && operation.GetRestore() != nil
		change.BaseVersion = e.findOtherBase(operation, previousVersion)
	}
}

// findOtherBase returns the version from which operation has derived its content, or 0 if that is previousVersion.
func (e *editor) findOtherBase(operation *protocol.Operation, previousVersion uint64) uint64 {
	base := operation.GetWrite().GetBaseVersion()
	if operation.GetClone() != nil {
		base = e.clonedVersion
	}
	if base == previousVersion {
		return 0
	}
	return base
}

func (e *editor) logRename(source, target *resolvedPath) {
	e.markRenamed(target.file)
	change := e.logChange(protocol.Change_RENAMED, target)
	change.OldPath, change.OldParent = source.String(), source.getParentInode()
	change.IsRecursive = change.Type == directoryType
	if source.file.Inode != change.Inode {
		change.OldInode, change.OldVersion = source.file.Inode, source.file.Version
	}
}

func (e *editor) storeTarget(target *resolvedPath, changes *protocol.AttributeChanges, wasAbsent bool) error {
	if err := e.changeAttributes(target.file, changes); err != nil {
		return err
	}
	if target.file.Version != e.lastStampedVersion {
		e.stampChange(target.file)
	}
	if target.file.Type == directoryType {
		clear(e.touchedKeys[:])
	}
	if key := target.getEntryKey(); wasAbsent {
		e.insertEntry(key, target.file)
	} else {
		e.putEntry(key, target.file)
	}
	return nil
}

// changeTarget updates target.file and every row except the target's own entry, which executeOperation writes once.
func (e *editor) changeTarget(target, source *resolvedPath, operation *protocol.Operation) error {
	precondition := operation.Precondition
	switch kind := operation.Kind.(type) {
	case *protocol.Operation_Write:
		if err := cmp.Or(target.checkPrecondition(precondition), e.checkRoot(kind.Write)); err != nil {
			return err
		}
		if err := e.verifyBase(target, kind.Write); err != nil {
			return err
		}
		kind.Write.Root.ProtoReflect().SetUnknown(nil)
		// Only a write adds blocks to a family. Every other new version repeats the root of a version that is not purged,
		// whose own write has already made a cycle mark those blocks (R10).
		putDirtyRow(e.tx, block.FamilyID(kind.Write.Root.Family), HasNewBlocks)
		editCount := e.countEdits(target.file, kind.Write)
		err := e.writeContent(target, &protocol.FileInfo{
			Root: kind.Write.Root, Mode: defaultModes[fileType], IsContended: kind.Write.IsContended,
		}, measureSharedBytes(kind.Write, target.file.GetVersion()))
		if err == nil {
			target.file.EditCount = editCount
		}
		return err
	case *protocol.Operation_Clone:
		return e.cloneFile(target, source, precondition, kind.Clone)
	case *protocol.Operation_Rename:
		return e.renameEntry(target, source, precondition, kind.Rename)
	case *protocol.Operation_MakeDirectory:
		if err := target.checkPrecondition(precondition); err != nil || target.file.GetType() == directoryType {
			return err
		}
		return e.createEntry(target, defaultDirectory)
	case *protocol.Operation_MakeSymlink:
		if err := target.checkPrecondition(precondition); err != nil {
			return err
		}
		return e.writeContent(target, &protocol.FileInfo{
			Type: symlinkType, SymlinkTarget: kind.MakeSymlink.Target, Mode: defaultModes[symlinkType],
		}, 0)
	case *protocol.Operation_Remove:
		if err := target.checkExists(precondition.GetVersion()); err != nil {
			return err
		}
		return e.removeEntry(target, kind.Remove)
	case *protocol.Operation_SetAttributes:
		return target.checkExists(precondition.GetVersion())
	case *protocol.Operation_Restore:
		if err := target.checkVersion(precondition.GetVersion()); err != nil {
			return err
		}
		return e.restoreEntry(target, kind.Restore)
	}
	return errcode.InvalidArgument.Errorf("operation on %q has no kind that this catalog supports", target)
}

// countEdits returns the FileInfo.EditCount of the version that write adds to file, which may be nil.
func (e *editor) countEdits(file *protocol.FileInfo, write *protocol.WriteFile) uint32 {
	if e.level < feature.Level3 || write.BaseVersion == 0 || write.BaseVersion != file.GetVersion() {
		return 0
	}
	return min(file.EditCount+1, protocol.MaxEditCount)
}

// checkRoot requires that a new root references only protected blocks of one family (R2, R6), as far as the root's own
// pointer shows. A client that misreports the rest of the tree can damage only that version.
func (e *editor) checkRoot(write *protocol.WriteFile) error {
	pointer, err := block.DecodePointer(write.Root.Pointer)
	if err != nil {
		return err
	}
	if transaction := pointer.ID.Transaction; !pointer.IsHole() && !e.closesTransaction(uint64(transaction)) {
		// The root is then a block of the base, whose transactions are all closed.
		if write.BaseVersion == 0 || !isTransactionClosed(e.tx, transaction) {
			return errcode.InvalidArgument.Errorf("root block %s belongs neither to the commit's transactions nor to its base",
				pointer.ID)
		}
	}
	if write.BaseVersion != 0 {
		return checkBase(e.tx, write.Root, write.BaseVersion)
	}
	if !e.closesTransaction(write.Root.Family) {
		return errcode.InvalidArgument.Errorf("root without a base has family=%d, which is not a transaction of the commit",
			write.Root.Family)
	}
	return nil
}

// verifyBase requires that the client has derived its root from the true root of the base, which checkRoot has found.
func (e *editor) verifyBase(target *resolvedPath, write *protocol.WriteFile) error {
	if write.BaseVersion == 0 || e.level < feature.Level2 {
		return nil
	}
	base := target.file.GetRoot()
	if write.BaseVersion != target.file.GetVersion() {
		base = GetVersionRoot(e.tx, write.BaseVersion)
	}
	return base.VerifyChecksum(write.BaseVersion, write.BaseChecksum)
}

func (e *editor) closesTransaction(transaction uint64) bool {
	_, found := slices.BinarySearch(e.transactions, transaction)
	return found
}

// writeContent gives target the content of source. An existing file keeps its inode, history and attributes.
func (e *editor) writeContent(target *resolvedPath, source *protocol.FileInfo, sharedBytes uint64) error {
	if !areFiles(source, target.file) {
		return e.createEntry(target, source)
	}
	e.addVersion(target, target.String(), source.Root, sharedBytes)
	target.file.IsContended, target.file.EditCount = source.IsContended, 0
	return nil
}

func (e *editor) cloneFile(
	target, sourcePath *resolvedPath, precondition *protocol.Precondition, clone *protocol.CloneFile,
) error {
	source, err := e.newHistory().findVersion(sourcePath, clone.SourceVersion)
	if err := cmp.Or(err, target.checkPrecondition(precondition)); err != nil {
		return err
	}
	if source.Type == directoryType {
		return errcode.IsDirectory.Errorf("%q is a directory: clone it recursively", sourcePath)
	}
	e.clonedVersion = source.Version
	return e.writeContent(target, source, 0)
}

func (e *editor) renameEntry(
	target, source *resolvedPath, precondition *protocol.Precondition, rename *protocol.Rename,
) error {
	if err := cmp.Or(source.checkExists(rename.SourceVersion), target.checkPrecondition(precondition)); err != nil {
		return err
	}
	moved := source.file
	switch {
	case moved.Inode == target.file.GetInode():
		return nil
	case slices.Contains(target.ancestors, moved.Inode):
		return errcode.InvalidArgument.Errorf("cannot move directory %q to %q, which is inside it", source, target)
	}
	e.updateAncestors(source, getUsage(e.tx, moved), usage{})
	if areFiles(moved, target.file) {
		// Applications save by renaming a temporary file, so the destination's history continues.
		e.addVersion(target, target.String(), moved.Root, 0)
		target.file.Mode, target.file.Ownership = moved.Mode, cmp.Or(moved.Ownership, target.file.Ownership)
		target.file.ModifiedTime = moved.ModifiedTime
		e.setExtendedAttributes(target.file, moved.ExtendedAttributes)
		e.setIdentity(target.file, moved.ResolveIdentity())
		e.touchParent(target)
		e.moveToTrash(source, nil, target.file.Inode)
		e.logRename(source, target)
		return nil
	}
	// The source is unlinked last: a target that is its parent must not look empty.
	if err := e.replaceEntry(target, moved); err != nil {
		return err
	}
	e.deleteEntry(source.getEntryKey())
	e.touchParent(source)
	e.logRename(source, target)
	return nil
}

func (e *editor) setIdentity(file *protocol.FileInfo, identity uint64) {
	if e.level >= feature.Level2 {
		file.Identity = identity
	}
}

// areFiles reports whether source and destination, which may be nil, are both regular files.
func areFiles(source, destination *protocol.FileInfo) bool {
	return destination != nil && destination.Type == fileType && source.Type == fileType
}

// summarizeFile turns a row, in place, into an element of a listing or of a commit result.
func summarizeFile(path string, file *protocol.FileInfo) *protocol.FileInfo {
	file.Path, file.ExtendedAttributes, file.StartRevision = path, nil, 0
	return file
}
