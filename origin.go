package cowstore

import (
	"context"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// origin tells which committed entry a path has after some operations of a transaction. It is a prediction: operations
// that name one entry by an absolute path and by an inode path are taken as unrelated.
type origin struct {
	// path is the entry's committed path. It is empty if an operation has removed the entry or given it a new version.
	path string
	// isWritten means that an operation has put an entry at the path.
	isWritten bool
	// isRestored means that a deleted entry at path may have been brought back with one of its parents.
	isRestored bool
	// firstRename is the earliest operation that has the entry itself, not a parent, as its source.
	firstRename *protocol.Rename
}

// findOrigin follows the canonical path back through operations.
func findOrigin(operations []operation, path string) origin {
	result := origin{path: path}
	for _, earlier := range slices.Backward(operations) {
		target, rename := earlier.getPath(), earlier.encoded.GetRename()
		remainder, isAtOrBelow := strings.TrimPrefix(result.path, target), limits.ContainsPath(target, result.path)
		switch {
		case isAtOrBelow && rename != nil:
			if result.path = rename.SourcePath + remainder; remainder == "" {
				result.isWritten, result.firstRename = true, rename
			}
		case isAtOrBelow && earlier.encoded.GetRemove() != nil,
			rename != nil && limits.ContainsPath(rename.SourcePath, result.path):
			result.path, result.firstRename = "", nil
			return result
		case !isAtOrBelow || earlier.encoded.GetSetAttributes() != nil:
		case remainder == "":
			return origin{isWritten: true}
		case earlier.encoded.GetRestore() != nil:
			result.isRestored = true
		}
	}
	return result
}

// lookUpOrigin returns the committed entry at source, or nil if that is absent or unreadable.
func (c *Client) lookUpOrigin(ctx context.Context, source origin) (*protocol.FileInfo, error) {
	if source.path == "" {
		return nil, nil
	}
	response, err := c.sendLookup(ctx, &protocol.LookupRequest{Path: source.path})
	if errcode.IsTransient(err) {
		return nil, err
	}
	return response.GetFile(), nil
}

// RequireRenamedVersion applies to a file that replaces an entry which an earlier Rename of the transaction moves to
// its path. Commit then fails with ErrConflict if that entry changes after this call. SaveAs and Discard cancel that.
func (f *File) RequireRenamedVersion(ctx context.Context) error {
	t := f.transaction
	var source origin
	err := f.modify(func() {
		index := slices.IndexFunc(t.operations, func(o operation) bool { return o.file == f })
		source = findOrigin(t.operations[:index], f.options.path)
	})
	if err != nil || source.firstRename == nil {
		return err
	}
	entry, err := t.client.lookUpOrigin(ctx, source)
	if entry == nil {
		return err
	}
	return f.modify(func() {
		if rename := source.firstRename; rename.SourceVersion == 0 {
			rename.SourceVersion, f.guardedRename = entry.Version, rename
		}
	})
}

// cancelRenameGuard undoes RequireRenamedVersion. It requires the transaction's mutex.
func (f *File) cancelRenameGuard() {
	if f.guardedRename != nil {
		f.guardedRename.SourceVersion, f.guardedRename = 0, nil
	}
}
