package namespace

import (
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// changeFilter turns stored changes into those of one view: the readable paths at and below root. A reader who applies
// them to an earlier copy of the view, and lists what a recursive addition brings, gets the current view.
type changeFilter struct {
	paths           *inodePaths
	permissions     access.Permissions
	root            string
	readsEverything bool
}

// newChangeFilter requires that root is readable, or is above a readable path.
func newChangeFilter(paths *inodePaths, permissions access.Permissions, root string) (*changeFilter, error) {
	if !permissions.IsVisible(root) {
		return nil, permissions.CheckPath(readLevel, root)
	}
	return &changeFilter{
		paths: paths, permissions: permissions, root: root, readsEverything: readsTree(permissions, "/"),
	}, nil
}

func (f *changeFilter) isInView(path string) bool {
	return limits.ContainsPath(f.root, path) && f.permissions.Allows(readLevel, path)
}

// appendVisible appends what change means for the view. isFirst tells that no change precedes it in its commit.
func (f *changeFilter) appendVisible(
	visible []*protocol.Change, change *protocol.Change, isFirst bool,
) []*protocol.Change {
	switch {
	case change.Kind == protocol.Change_RENAMED:
		if !f.overlapsRoot(change.Path) && !f.overlapsRoot(change.OldPath) {
			return visible
		}
		removal, addition := splitRename(change)
		isSameTree := !change.IsRecursive ||
			readsTree(f.permissions, change.Path) && readsTree(f.permissions, change.OldPath)
		if isSameTree && f.isVisible(removal) && f.isVisible(addition) {
			return append(visible, change)
		}
		return f.appendVisible(f.appendVisible(visible, removal, isFirst), addition, isFirst)
	case f.isVisible(change):
		return append(visible, change)
	case change.IsRecursive && !f.isInView(change.Path) && f.overlapsRoot(change.Path):
		// The longer of the two paths is below the other.
		for _, root := range f.permissions.ListReadableRoots(max(change.Path, f.root)) {
			if projected := f.projectChange(change, root, isFirst); projected != nil {
				visible = append(visible, projected)
			}
		}
	}
	return visible
}

func (f *changeFilter) overlapsRoot(path string) bool {
	return limits.ContainsPath(f.root, path) || path != "" && limits.ContainsPath(path, f.root)
}

// isVisible requires a grant for the path of a change that is not a rename, both then and now. A removal is a fact
// about the directory that had the entry, so it stays visible wherever the entry has gone.
func (f *changeFilter) isVisible(change *protocol.Change) bool {
	switch {
	case !f.isInView(change.Path):
		return false
	case change.Kind != protocol.Change_REMOVED:
		return f.isReadableNow(change.Inode, "")
	}
	return !f.isInView(path.Dir(change.Path)) || f.isReadableNow(change.Parent, path.Base(change.Path))
}

// isReadableNow checks the current or last path of inode, or that of its entry name if that is not empty.
func (f *changeFilter) isReadableNow(inode uint64, name string) bool {
	if f.readsEverything {
		return true
	}
	current := f.paths.findPath(inode)
	return current != "" && f.permissions.Allows(readLevel, path.Join(current, name))
}

// projectChange returns what a recursive addition or removal has done to root, which is below its path, or nil.
func (f *changeFilter) projectChange(change *protocol.Change, root string, isFirst bool) *protocol.Change {
	names := strings.Split(strings.TrimPrefix(root, change.Path+"/"), "/")
	revision := change.Revision
	if change.Kind == protocol.Change_REMOVED {
		revision--
	}
	parent, file := findPastDescendant(f.paths.reader, change.Inode, names, revision)
	switch {
	case file == nil && change.Kind == protocol.Change_REMOVED && !isFirst:
		// The commit may have created root before, and no row has such an intermediate state.
		file = &protocol.FileInfo{Type: directoryType}
	case file == nil, change.Kind == protocol.Change_ADDED && !f.isReadableNow(file.Inode, ""):
		return nil
	}
	projected := &protocol.Change{
		IsRecursive: file.Type == directoryType, User: change.User, Revision: change.Revision, Time: change.Time,
	}
	describeEntry(projected, change.Kind, root, parent, file)
	return projected
}

// splitRename returns a rename's effect on its source and on its destination.
func splitRename(rename *protocol.Change) (removal, addition *protocol.Change) {
	addition = proto.CloneOf(rename)
	addition.Kind, addition.OldPath, addition.OldParent = protocol.Change_ADDED, "", 0
	addition.OldInode, addition.OldVersion = 0, 0
	removal = proto.CloneOf(addition)
	removal.Kind, removal.Path, removal.Parent = protocol.Change_REMOVED, rename.OldPath, rename.OldParent
	if rename.OldInode != 0 {
		addition.Kind, removal.Inode, removal.Version = protocol.Change_MODIFIED, rename.OldInode, rename.OldVersion
		addition.BaseVersion = rename.OldVersion
	}
	return removal, addition
}

// inodePaths caches the current or last paths of inodes at one revision.
type inodePaths struct {
	reader state.Reader
	paths  map[uint64]string
}

func newInodePaths(reader state.Reader) *inodePaths {
	return &inodePaths{reader: reader, paths: map[uint64]string{}}
}

// findPath follows a file that was renamed over another. It returns "" for an inode that is purged.
func (p *inodePaths) findPath(inode uint64) string {
	current, isCached := p.paths[inode]
	if !isCached {
		if found, ok := findInodePath(p.reader, findSuccessor(p.reader, inode)); ok {
			current = found
		}
		p.paths[inode] = current
	}
	return current
}
