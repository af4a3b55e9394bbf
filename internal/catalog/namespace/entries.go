package namespace

import (
	"encoding/binary"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// rootInode is the directory "/". Its entry has parent 0 and the empty name.
const rootInode = 1

const (
	fileType      = protocol.FileType_FILE_TYPE_FILE
	directoryType = protocol.FileType_FILE_TYPE_DIRECTORY
	symlinkType   = protocol.FileType_FILE_TYPE_SYMLINK
)

var defaultModes = [...]uint32{fileType: 0o644, directoryType: 0o755, symlinkType: 0o777}

// newEntryKey is inlined, so that a key of the usual length stays on the stack.
func newEntryKey(parent uint64, name string) state.Key {
	const usualLength = 48
	return append(binary.BigEndian.AppendUint64(make(state.Key, 0, usualLength), parent), name...)
}

// resolvedPath is the result of following a path through the entries that are not deleted.
type resolvedPath struct {
	names []string
	// ancestors are the inodes of the path's parent directories that exist, from the root down.
	// ancestors[i] holds names[i].
	ancestors []uint64
	// file is the entry at the path, or nil.
	file *protocol.FileInfo
	// text caches String.
	text string
	// readCost counts the attributes and KiB of the entries that were read to resolve the path.
	readCost int
}

// resolveDirectory is resolveVisiblePath for a path that must be a directory.
func resolveDirectory(reader state.Reader, permissions access.Permissions, path string) (*resolvedPath, error) {
	resolved, err := resolveVisiblePath(reader, permissions, path)
	switch {
	case err != nil:
		return nil, err
	case resolved.file == nil:
		return nil, resolved.newNotFoundError()
	case resolved.file.Type != directoryType:
		return nil, errcode.NotDirectory.Errorf("%q is not a directory", resolved)
	}
	return resolved, nil
}

func (p *resolvedPath) String() string {
	if p.text == "" {
		p.text = limits.JoinPath(p.names)
	}
	return p.text
}

func (p *resolvedPath) isRoot() bool { return len(p.names) == 0 }

// getLocation returns the parent and the name of the path's entry. Every ancestor must exist.
func (p *resolvedPath) getLocation() *catalogpb.Location {
	if p.isRoot() {
		return &catalogpb.Location{}
	}
	last := len(p.names) - 1
	return &catalogpb.Location{Parent: p.ancestors[last], Name: p.names[last]}
}

func (p *resolvedPath) getEntryKey() state.Key {
	if p.isRoot() {
		return newEntryKey(0, "")
	}
	return newEntryKey(p.getParentInode(), p.names[len(p.names)-1])
}

// getParentInode returns 0 for the root. Every ancestor must exist.
func (p *resolvedPath) getParentInode() uint64 {
	if p.isRoot() {
		return 0
	}
	return p.ancestors[len(p.names)-1]
}

// getParent returns the path's directory, without its entry. Every ancestor must exist.
func (p *resolvedPath) getParent() *resolvedPath {
	last := len(p.names) - 1
	return &resolvedPath{names: p.names[:last], ancestors: p.ancestors[:last]}
}

func (p *resolvedPath) newNotFoundError() error {
	return errcode.NotFound.Errorf("%q does not exist", p)
}

// checkVersion requires that the path is at expectedVersion, unless that is 0.
func (p *resolvedPath) checkVersion(expectedVersion uint64) error {
	switch {
	case expectedVersion == 0 || p.file.GetVersion() == expectedVersion:
		return nil
	case p.file == nil:
		return errcode.Conflict.Errorf("%q does not exist, expected version %d", p, expectedVersion)
	}
	return errcode.Conflict.Errorf("%q is at version %d, expected version %d", p, p.file.Version, expectedVersion)
}

// checkExists is checkVersion for a path that must exist.
func (p *resolvedPath) checkExists(expectedVersion uint64) error {
	if p.file == nil {
		return p.newNotFoundError()
	}
	return p.checkVersion(expectedVersion)
}

// checkPrecondition evaluates the precondition of an operation that creates or replaces the entry.
func (p *resolvedPath) checkPrecondition(precondition *protocol.Precondition) error {
	if p.file != nil && precondition.GetVersion() == 0 && !precondition.GetForce() {
		return errcode.Conflict.Errorf("%q already exists, at version %d", p, p.file.Version)
	}
	return p.checkVersion(precondition.GetVersion())
}

// scanDirectory yields a directory's entries in name order, starting at firstName.
func scanDirectory(reader state.Reader, directory uint64, firstName string) iter.Seq2[string, *protocol.FileInfo] {
	return func(yield func(string, *protocol.FileInfo) bool) {
		for key, file := range entries.Scan(reader, newEntryKey(directory, firstName), state.NewKey(directory+1)) {
			if !yield(key.Text(1), file) {
				return
			}
		}
	}
}

func hasChildren(reader state.Reader, file *protocol.FileInfo) bool {
	if file.Type == directoryType {
		for range scanDirectory(reader, file.Inode, "") {
			return true
		}
	}
	return false
}
