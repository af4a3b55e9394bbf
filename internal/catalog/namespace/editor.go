package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// editor changes the namespace for one commit. After an error, its user rolls back what it wrote.
type editor struct {
	entryWriter
	permissions access.Permissions
	// transactions are those that the commit closes, sorted.
	transactions       []uint64
	implicitEntryCount int
	measuredEntryCount int
	budget             *workBudget
	lastStampedVersion uint64
	// touchedKeys has the entries of the last directories whose times have been advanced, the newest first.
	touchedKeys       [2]state.Key
	touchedOwnerships [2]*protocol.Ownership
	// parentOwnership is that of the existing directory which the last createParents has touched.
	parentOwnership *protocol.Ownership
	quotas          affectedQuotas
	charges         []metadataCharge
	// coauthors are the users of a merge's patches, other than caller.
	coauthors []string
	// targets and sources resolve the operations' paths.
	targets, sources pathResolver
	usage            usageBuffer
}

func newEditor(tx *state.Tx, caller *catalogpb.Caller) *editor {
	e := &editor{entryWriter: newEntryWriter(tx, caller), permissions: loadCallerPermissions(tx, caller)}
	e.targets.writer = &e.entryWriter
	if e.level >= feature.Level2 {
		e.budget = &workBudget{}
		e.quotas.budget = e.budget
	}
	return e
}

// finishCommand ends each successful use of an editor.
func (e *editor) finishCommand() error {
	if err := e.finishMirrorCommit(); err != nil {
		return commitError{err}
	}
	e.usage.flushRows(e.tx)
	// Exceeding the quota itself is the better explanation.
	turnoverError := e.settleTurnover()
	e.storeRecord()
	return cmp.Or(e.settleUsage(), turnoverError)
}

func (e *editor) newHistory() history {
	return history{reader: e.tx, permissions: e.permissions, budget: e.budget}
}

// newInode returns an entry that is not linked yet. It has the type, content and attributes of template.
func (e *editor) newInode(template *protocol.FileInfo) *protocol.FileInfo {
	inode := lastID.Increment(e.tx)
	file := &protocol.FileInfo{
		Inode: inode, Version: inode, Owner: e.caller.User, Author: e.caller.User, ModifiedTime: e.caller.Time,
		Type: template.Type, Root: template.Root, SymlinkTarget: template.SymlinkTarget,
		Mode: template.Mode, ExtendedAttributes: template.ExtendedAttributes, Ownership: template.Ownership,
	}
	e.lastStampedVersion = inode
	if e.level >= feature.Level2 {
		file.ChangedTime = max(e.caller.Time, 1)
		file.CommitTime = file.ChangedTime
		e.findCharge(file.Owner).addedBytes += int64(measureMetadata(file))
	}
	if file.Type == fileType {
		insertVersion(e.tx, e.level, file, 0)
	}
	return file
}

// defaultDirectory is a template for newInode.
var defaultDirectory = &protocol.FileInfo{Type: directoryType, Mode: defaultModes[directoryType]}

// addVersion supersedes the version of target's file, which was last current at path, with a new one that has root.
// That is known to use sharedBytes of the superseded version.
func (e *editor) addVersion(target *resolvedPath, path string, root *protocol.Root, sharedBytes uint64) {
	file := target.file
	if bytes.Equal(root.Pointer, file.Root.Pointer) {
		sharedBytes = root.Size
	}
	e.supersedeVersion(target, path, sharedBytes)
	previousVersion := file.Version
	file.Version, file.Root = lastID.Increment(e.tx), root
	file.Author, file.ModifiedTime = e.caller.User, e.caller.Time
	e.stampVersion(file)
	insertVersion(e.tx, e.level, file, previousVersion)
}

// createParents prepares for a new entry at target: it creates missing ancestors and touches the last existing one.
// templates, unless it is nil, has the attributes for each name of target, or nil for the defaults.
func (e *editor) createParents(target *resolvedPath, templates []*protocol.FileInfo) error {
	existingCount := len(target.ancestors)
	e.parentOwnership = e.touchOwningDirectory(
		(&resolvedPath{names: target.names[:existingCount], ancestors: target.ancestors}).getParent().getEntryKey())
	var createdSizes []uint64
	for index := existingCount - 1; index < len(target.names)-1; index++ {
		location := &catalogpb.Location{Parent: target.ancestors[index], Name: target.names[index]}
		if entries.Has(e.tx, newEntryKey(location.Parent, location.Name)) {
			return errcode.NotDirectory.Errorf("cannot create %q: %q is not a directory",
				target, limits.JoinPath(target.names[:index+1]))
		}
		if err := e.countImplicitEntry(); err != nil {
			return err
		}
		template := defaultDirectory
		if templates != nil && templates[index] != nil {
			template = templates[index]
		}
		directory := e.newInode(template)
		directory.Ownership = cmp.Or(directory.Ownership, e.parentOwnership)
		e.budget.chargeAttributes(directory)
		createdSizes = append(createdSizes, measureMetadata(directory))
		e.linkEntry(location, directory)
		e.appendChange(protocol.Change_ADDED, limits.JoinPath(target.names[:index+1]), location.Parent, directory)
		target.ancestors = append(target.ancestors, directory.Inode)
	}
	if len(createdSizes) == 0 {
		return nil
	}
	var added usage
	e.changeUsage(target.ancestors, func(index int) usageChange {
		change := usageChange{added: added}
		if index >= existingCount {
			added.metadataBytes += createdSizes[index-existingCount]
		}
		return change
	})
	return nil
}

// replaceEntry links file at target, and moves the entry that was there to the trash.
func (e *editor) replaceEntry(target *resolvedPath, file *protocol.FileInfo) error {
	if existing := target.file; existing != nil {
		switch {
		case existing.Type == directoryType && file.Type != directoryType:
			return errcode.IsDirectory.Errorf("%q is a directory, which only a directory can replace", target)
		case existing.Type != directoryType && file.Type == directoryType:
			return errcode.NotDirectory.Errorf("%q is not a directory, so a directory cannot replace it", target)
		}
		if err := e.removeEntry(target, nil); err != nil {
			return err
		}
	}
	if err := e.createParents(target, nil); err != nil {
		return err
	}
	target.file = file
	e.putLocation(file, target.getLocation())
	return nil
}

// removeEntry moves the entry at target to the trash. remove is nil if another entry replaces it.
func (e *editor) removeEntry(target *resolvedPath, remove *protocol.Remove) error {
	if target.isRoot() {
		return errcode.InvalidArgument.Errorf("the root directory cannot be removed or replaced")
	}
	if !remove.GetRecursive() && hasChildren(e.tx, target.file) {
		return errcode.NotEmpty.Errorf("directory %q is not empty", target)
	}
	e.moveToTrash(target, remove, 0)
	change := e.logChange(protocol.Change_REMOVED, target)
	change.IsRecursive = change.Type == directoryType && remove.GetRecursive()
	return nil
}

func (e *editor) countImplicitEntry() error {
	e.implicitEntryCount++
	return limits.Check("number of parent directories created and entries merged by one commit",
		e.implicitEntryCount, limits.MaxImplicitEntriesPerCommit)
}

// changeAttributes applies changes, which may be nil, to file.
func (e *editor) changeAttributes(file *protocol.FileInfo, changes *protocol.AttributeChanges) error {
	if changes == nil {
		return nil
	}
	if changes.Mode != nil {
		file.Mode = *changes.Mode
	}
	e.changeOwnership(file, changes.Ownership)
	if changes.ModifiedTime != nil {
		file.ModifiedTime = *changes.ModifiedTime
	}
	if len(file.ExtendedAttributes)+len(changes.SetExtendedAttributes) == 0 {
		return nil
	}
	values := map[string][]byte{}
	for _, attribute := range file.ExtendedAttributes {
		values[attribute.Name] = attribute.Value
	}
	for _, name := range changes.RemoveExtendedAttributes {
		delete(values, name)
	}
	for _, attribute := range changes.SetExtendedAttributes {
		values[attribute.Name] = attribute.Value
	}
	var attributes []*protocol.ExtendedAttribute
	totalSize := 0
	for name, value := range values {
		attributes = append(attributes, &protocol.ExtendedAttribute{Name: name, Value: value})
		totalSize += len(name) + len(value)
	}
	slices.SortFunc(attributes, func(a, b *protocol.ExtendedAttribute) int { return cmp.Compare(a.Name, b.Name) })
	e.setExtendedAttributes(file, attributes)
	return limits.Check("size of a file's extended attributes in bytes", totalSize, limits.MaxExtendedAttributesSize)
}
