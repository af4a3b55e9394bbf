package mirror

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var anyState = &protocol.Precondition{Force: true}

// operationBuilder turns the pairs of a treeDiff into the operations that change the old tree into the new one.
type operationBuilder struct {
	// newWrite returns the operation's kind that gives the destination the content of pair.new.
	newWrite func(pair entryPair) *protocol.WriteFile
	// temporaryPath is an unused directory in the staging directory.
	temporaryPath string
	// stagesDirectories builds each added directory below temporaryPath, so that final only renames it.
	stagesDirectories bool

	// staged may be divided among several commits, which final follows in one.
	staged, final []*protocol.Operation
	// stagedPaths has the path at which each staged directory is built.
	stagedPaths    map[string]string
	temporaryCount int
}

func (b *operationBuilder) allocateTemporaryPath() string {
	b.temporaryCount++
	return path.Join(b.temporaryPath, strconv.Itoa(b.temporaryCount))
}

// addPairs may be called once.
func (b *operationBuilder) addPairs(pairs []entryPair) {
	b.stagedPaths = map[string]string{}
	currentPaths := b.unlinkEntries(pairs)
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair entryPair) bool { return pair.new == nil })
	slices.SortFunc(pairs, func(a, b entryPair) int { return strings.Compare(a.new.Path, b.new.Path) })
	hasFinalLink := map[string]bool{}
	for _, pair := range pairs {
		if pair.old == nil {
			b.addEntry(pair, hasFinalLink)
			continue
		}
		if currentPath, isMoved := currentPaths[pair.old.Path]; isMoved {
			b.final, hasFinalLink[path.Dir(pair.new.Path)] = append(b.final, newRename(currentPath, pair.new.Path)), true
		}
		switch {
		case pair.needsContent():
			b.final = append(b.final, &protocol.Operation{
				Path: pair.new.Path, Precondition: anyState, Attributes: describeAttributes(pair),
				Kind: &protocol.Operation_Write{Write: b.newWrite(pair)},
			})
		case !isDirectory(pair.new) && !pair.isUnchanged():
			b.final = append(b.final, newAttributeChange(pair.new.Path, pair))
		}
	}
	// Each link and unlink has advanced its directory's time.
	for _, pair := range pairs {
		if stagedPath, isStaged := b.stagedPaths[pair.new.Path]; isStaged && !hasFinalLink[pair.new.Path] {
			b.staged = append(b.staged, newAttributeChange(stagedPath, pair))
		} else if isDirectory(pair.new) {
			b.final = append(b.final, newAttributeChange(pair.new.Path, pair))
		}
	}
}

// unlinkEntries removes the entries that are gone, and sets aside the moved ones that would be in the way or go with
// their directory. It returns the path that each moved entry then has, by its old one.
func (b *operationBuilder) unlinkEntries(pairs []entryPair) (currentPaths map[string]string) {
	isLinkedPath := map[string]bool{}
	var olds []entryPair
	for _, pair := range pairs {
		if pair.old != nil {
			olds = append(olds, pair)
		} else {
			isLinkedPath[pair.new.Path] = true
		}
	}
	slices.SortFunc(olds, func(a, b entryPair) int { return strings.Compare(a.old.Path, b.old.Path) })
	// unlinked has the moved and the removed entries, parents first.
	var unlinked []entryPair
	byOldPath := map[string]entryPair{}
	findAncestor := func(pair entryPair) (ancestor entryPair, exists bool) {
		for parent := path.Dir(pair.old.Path); parent != "/" && !exists; parent = path.Dir(parent) {
			ancestor, exists = byOldPath[parent]
		}
		return ancestor, exists
	}
	for _, pair := range olds {
		// expectedPath is where the entry ends up without an operation, or empty if it is then deleted.
		expectedPath := pair.old.Path
		if ancestor, exists := findAncestor(pair); exists && ancestor.new == nil {
			expectedPath = ""
		} else if exists {
			expectedPath = limits.ReplacePathPrefix(expectedPath, ancestor.old.Path, ancestor.new.Path)
		}
		if expectedPath != pair.new.GetPath() {
			byOldPath[pair.old.Path], unlinked = pair, append(unlinked, pair)
			isLinkedPath[pair.new.GetPath()] = true
		}
	}
	currentPaths = map[string]string{}
	for _, pair := range slices.Backward(unlinked) {
		oldPath := pair.old.Path
		switch _, hasAncestor := findAncestor(pair); {
		case pair.new == nil:
			b.final = append(b.final, newRemoval(oldPath))
		case hasAncestor || isLinkedPath[oldPath]:
			currentPaths[oldPath] = b.allocateTemporaryPath()
			b.final = append(b.final, newRename(oldPath, currentPaths[oldPath]))
		default:
			currentPaths[oldPath] = oldPath
		}
	}
	return currentPaths
}

// addEntry creates pair.new, after its parent. It adds the directories that final changes to hasFinalLink.
func (b *operationBuilder) addEntry(pair entryPair, hasFinalLink map[string]bool) {
	added := pair.new
	operation, list := &protocol.Operation{Path: added.Path}, &b.staged
	switch stagedParent, isStaged := b.stagedPaths[path.Dir(added.Path)]; {
	case isStaged:
		operation.Path = path.Join(stagedParent, path.Base(added.Path))
	case b.stagesDirectories && isDirectory(added):
		operation.Path = b.allocateTemporaryPath()
		b.final, hasFinalLink[path.Dir(added.Path)] = append(b.final, newRename(operation.Path, added.Path)), true
	default:
		list = &b.final
	}
	switch added.Type {
	case directoryType:
		if operation.Kind = newMakeDirectory(); list == &b.staged {
			b.stagedPaths[added.Path] = operation.Path
		}
	case fileType:
		operation.Attributes, operation.Kind = describeAttributes(pair), &protocol.Operation_Write{Write: b.newWrite(pair)}
	default:
		operation.Attributes = describeAttributes(pair)
		operation.Kind = &protocol.Operation_MakeSymlink{MakeSymlink: &protocol.MakeSymlink{Target: added.SymlinkTarget}}
	}
	*list = append(*list, operation)
}

// describeAttributes returns the changes that give an entry exactly the attributes of pair.new.
func describeAttributes(pair entryPair) *protocol.AttributeChanges {
	changes := &protocol.AttributeChanges{
		Mode: &pair.new.Mode, ModifiedTime: &pair.new.ModifiedTime, SetExtendedAttributes: pair.new.ExtendedAttributes,
		Ownership: cmp.Or(pair.new.Ownership, &protocol.Ownership{}),
	}
	// The catalog removes before it sets.
	for _, attribute := range pair.old.GetExtendedAttributes() {
		changes.RemoveExtendedAttributes = append(changes.RemoveExtendedAttributes, attribute.Name)
	}
	return changes
}

func newAttributeChange(entryPath string, pair entryPair) *protocol.Operation {
	return &protocol.Operation{
		Path: entryPath, Attributes: describeAttributes(pair),
		Kind: &protocol.Operation_SetAttributes{SetAttributes: &protocol.Empty{}},
	}
}

func newRename(source, destination string) *protocol.Operation {
	return &protocol.Operation{
		Path: destination, Kind: &protocol.Operation_Rename{Rename: &protocol.Rename{SourcePath: source}},
	}
}

func newRemoval(entryPath string) *protocol.Operation {
	return &protocol.Operation{
		Path: entryPath, Kind: &protocol.Operation_Remove{Remove: &protocol.Remove{Recursive: true}},
	}
}

func newMakeDirectory() *protocol.Operation_MakeDirectory {
	return &protocol.Operation_MakeDirectory{MakeDirectory: &protocol.Empty{}}
}

// newDirectoryRemoval returns operations that remove a directory which may be absent.
func newDirectoryRemoval(directory string) []*protocol.Operation {
	return []*protocol.Operation{
		{Path: directory, Precondition: anyState, Kind: newMakeDirectory()}, newRemoval(directory),
	}
}
