package cowstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Clone makes path a copy of what source is in the view, without copying file data. By default path must not exist. A
// directory needs Recursive, and with Force replaces the one at path as Restore does. It has the same three outcomes as
// Transaction.Commit.
func (v *View) Clone(ctx context.Context, source, path string, options ...OperationOption) (FileInfo, error) {
	transaction, err := v.client.Begin(ctx)
	if err != nil {
		return FileInfo{}, err
	}
	defer transaction.Abort()
	result, err := transaction.CommitViewClone(ctx, v, source, path, options...)
	if err != nil {
		return FileInfo{}, err
	}
	return result.Files[0], nil
}

// Restore makes path what it is in the view, in one commit. A file gets a new version, with its attributes of then.
//
// A directory needs Recursive. It is replaced by a clone whose entries have new inodes, and moves to the trash. That is
// refused for "/", and with ErrLocked while a file in it has an exclusive lock. To undo it, restore the directory from
// OpenAt of a nanosecond before the result's ChangedTime.
func (v *View) Restore(ctx context.Context, path string, options ...OperationOption) (FileInfo, error) {
	return v.Clone(ctx, path, path, append(options[:len(options):len(options)], Force())...)
}

// CommitViewClone is View.Clone for a program that records ID first, to learn the outcome after a crash. The
// transaction must have no operation.
func (t *Transaction) CommitViewClone(
	ctx context.Context, view *View, source, path string, options ...OperationOption,
) (CommitResult, error) {
	parsed, err := parseOperationOptions("Clone", path, kindPrecondition|kindRecursive, options)
	if err != nil {
		return CommitResult{}, err
	}
	past, err := view.Stat(ctx, source)
	switch {
	case err != nil:
		return CommitResult{}, err
	case past.Type != TypeDirectory:
		if err := t.addPastFile(ctx, view, past, parsed); err != nil {
			return CommitResult{}, err
		}
		return t.Commit(ctx)
	case !parsed.has(kindRecursive):
		return CommitResult{}, errcode.IsDirectory.Errorf("%q was a directory: clone or restore it recursively", past.Path)
	case parsed.expectedVersion != 0:
		return CommitResult{}, errcode.InvalidArgument.Errorf("%q was a directory, so IfVersion does not apply", past.Path)
	}
	return t.commitDirectoryClone(ctx, &protocol.CloneDirectoryRequest{
		SourcePath: past.Path, Path: path, View: view.encoded, ReplacesDirectory: parsed.force,
	})
}

// addPastFile adds the operation that clones a file or a symlink of view.
func (t *Transaction) addPastFile(ctx context.Context, view *View, past FileInfo, parsed operationOptions) error {
	options := []OperationOption{IfVersion(parsed.expectedVersion)}
	if parsed.force {
		options = []OperationOption{Force()}
	}
	if parsed.path == past.Path {
		current, err := t.client.Stat(ctx, past.Path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(current.ExtendedAttributes)) {
			options = append(options, WithoutExtendedAttribute(name))
		}
		for _, name := range slices.Sorted(maps.Keys(past.ExtendedAttributes)) {
			options = append(options, WithExtendedAttribute(name, past.ExtendedAttributes[name]))
		}
		options = append(options, WithMode(past.Mode), WithOwnership(past.Ownership), WithModifiedTime(past.ModifiedTime))
	}
	if past.Type == TypeSymlink {
		return t.Symlink(past.SymlinkTarget, parsed.path, options...)
	}
	reader, err := view.Open(ctx, past.Path)
	if err != nil {
		return err
	}
	_, err = t.CloneReader(reader, parsed.path, options...)
	return cmp.Or(err, reader.Close())
}
