package namespace

import (
	"math"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxSuccessorCount bounds the reads for a file that has been renamed over one file after another.
const maxSuccessorCount = 256

// resolveCallerPath is resolvePath that also accepts an inode path. The result has the current absolute path, on which
// the caller still has to check the grants.
func resolveCallerPath(reader state.Reader, permissions access.Permissions, path string) (*resolvedPath, error) {
	inode, remainder := limits.CutInodePath(path)
	if inode == 0 {
		return resolvePath(reader, path)
	}
	resolved, err := resolveInodePath(reader, inode, remainder)
	if err == nil && !permissions.IsAdmin() && !permissions.IsVisible(resolved.String()) {
		// The errors of Permissions would reveal the absolute path.
		return nil, errcode.PermissionDenied.Errorf("no grant covers %q", path)
	}
	return resolved, err
}

func resolveInodePath(reader state.Reader, inode uint64, remainder string) (*resolvedPath, error) {
	if remainder == "/" {
		inode = findSuccessor(reader, inode)
	}
	relativeNames, err := limits.SplitPath(remainder)
	if err != nil {
		return nil, err
	}
	names, isComplete := findInodeNames(reader, inode, limits.MaxPathDepth+1)
	names = append(names, relativeNames...)
	if err := measurePath(names).checkLimits(); err != nil {
		return nil, err
	}
	// A deleted inode keeps its parent pointer, so only the way down shows that it is still linked.
	resolved := resolveNames(reader, names)
	if !isComplete || resolved.file.GetInode() != inode && !slices.Contains(resolved.ancestors, inode) {
		return nil, errcode.Stale.Errorf("inode %d has been deleted, or is not a directory", inode)
	}
	return resolved, nil
}

// findSuccessor returns the inode in which a file has ended up by renames over other files, or else its own.
func findSuccessor(reader state.Reader, inode uint64) uint64 {
	for range maxSuccessorCount {
		successor := locations.Get(reader, state.NewKey(inode)).GetSuccessor()
		if successor == 0 {
			break
		}
		inode = successor
	}
	return inode
}

// findInodeNames follows up to maxDepth parent pointers. The result is incomplete for an inode that is deeper, or in a
// directory that is purged or detached.
func findInodeNames(reader state.Reader, inode uint64, maxDepth int) (names []string, isComplete bool) {
	for inode != rootInode && len(names) < maxDepth {
		location := locations.Get(reader, state.NewKey(inode))
		if location == nil {
			break
		}
		names, inode = append(names, location.Name), location.Parent
	}
	slices.Reverse(names)
	return names, inode == rootInode
}

// findInodePath returns the current or last path of inode.
func findInodePath(reader state.Reader, inode uint64) (path string, ok bool) {
	maxDepth := limits.MaxPathDepth
	if state.GetLevel(reader) < feature.Level2 {
		maxDepth = math.MaxInt
	}
	names, ok := findInodeNames(reader, inode, maxDepth)
	return limits.JoinPath(names), ok
}

// expandPath returns the canonical absolute form of path.
func expandPath(reader state.Reader, permissions access.Permissions, path string) (string, error) {
	if !limits.IsInodePath(path) {
		return limits.CleanPath(path)
	}
	resolved, err := resolveCallerPath(reader, permissions, path)
	if err != nil {
		return "", err
	}
	return resolved.String(), nil
}

// NewPathExpander returns a function that converts an inode path to its absolute form in the local state, if it has
// one. It checks no grant.
func NewPathExpander(database *state.Database) func(path string) string {
	return func(path string) string {
		if inode, remainder := limits.CutInodePath(path); inode != 0 {
			_ = database.ReadLocal(func(reader state.Reader) error {
				resolved, err := resolveInodePath(reader, inode, remainder)
				if err == nil {
					path = resolved.String()
				}
				return err
			})
		}
		return path
	}
}

// resolveOperation returns operation's target, and replaces its inode paths with absolute ones. The earlier operations
// of the commit may have moved those inodes, so their quotas are known only now.
func (e *editor) resolveOperation(operation *protocol.Operation) (*resolvedPath, error) {
	if !hasInodePath(operation) {
		return e.targets.resolvePath(e.tx, operation.Path)
	}
	if !e.quotas.defersMeasurement {
		e.usage.flushRows(e.tx)
	}
	target, err := resolveCallerPath(e.tx, e.permissions, operation.Path)
	if err != nil {
		return target, err
	}
	operation.Path = target.String()
	e.quotas.addOperation(e.tx, operation)
	if clone := operation.GetClone(); clone != nil {
		clone.SourcePath, err = expandPath(e.tx, e.permissions, clone.SourcePath)
	}
	if rename := operation.GetRename(); rename != nil {
		rename.SourcePath, err = expandPath(e.tx, e.permissions, rename.SourcePath)
		e.quotas.addPath(e.tx, rename.SourcePath, e.quotas.measuresRemovals)
	}
	return target, err
}

// convertRenameSources replaces affectedQuotas.measuresRemovals below feature level 3.
// It gives each rename that precedes an inode path an equivalent source that starts at the root's
// inode. resolveOperation then measures the source's quotas before the rename lowers them, and not when the later
// operation first affects them.
func convertRenameSources(operations []*protocol.Operation) {
	precedesInodePath := false
	for _, operation := range slices.Backward(operations) {
		if hasInodePath(operation) {
			precedesInodePath = true
		} else if rename := operation.GetRename(); rename != nil && precedesInodePath {
			if relativePath, ok := strings.CutPrefix(rename.SourcePath, "/"); ok {
				rename.SourcePath = limits.JoinInodePath(rootInode, relativePath)
			}
		}
	}
}

func hasInodePath(operation *protocol.Operation) bool {
	return limits.IsInodePath(operation.Path) || limits.IsInodePath(operation.GetSourcePath())
}
