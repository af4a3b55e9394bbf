package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// executeRequest decodes encoded into call, and dispatches it by the type of its object.
func (s *server) executeRequest(ctx context.Context, encoded []byte, call *request) (any, error) {
	if err := json.Unmarshal(encoded, call); err != nil {
		return nil, errcode.InvalidArgument.Errorf("invalid argument: %w", err)
	}
	if call.Handle == 0 {
		return s.callClient(ctx, call)
	}
	object, _ := s.objects.Load(call.Handle)
	switch object := object.(type) {
	case *cowstore.Transaction:
		return s.callTransaction(ctx, object, call)
	case openFile:
		return s.callFile(ctx, object, call)
	case *cowstore.Reader:
		return callReader(object, call)
	case *cowstore.View:
		return s.callView(ctx, object, call)
	case *cowstore.Lock:
		if call.Method != "unlock" {
			return nil, newMethodError(call)
		}
		return nil, object.Close()
	}
	return nil, errcode.InvalidArgument.Errorf("handle=%d is not open", call.Handle)
}

func (s *server) callClient(ctx context.Context, call *request) (any, error) {
	switch call.Method {
	case "stat":
		info, err := s.client.StatVersion(ctx, call.Path, call.Version)
		return encodeFileInfo(info), err
	case "list_directory_with_deleted":
		return collectEntries(s.client.ReadDirWithDeleted(ctx, call.Path), encodeFileInfo)
	case "list_history":
		return collectEntries(s.client.History(ctx, call.Path), encodeFileInfo)
	case "read_changes":
		return s.readChanges(ctx, call)
	case "get_cursor":
		return s.client.GetCursor(ctx, call.Path)
	case "lock":
		return nil, s.acquireLock(ctx, call)
	case "list_locks":
		return collectEntries(s.client.ListLocks(ctx, call.Path), keepEncoding)
	case "clone_directory":
		info, err := s.client.CloneDirectory(ctx, call.Source, call.Path)
		return encodeFileInfo(info), err
	case "resolve":
		return encodeCommitResult(s.resolveTransaction(ctx, call.Transaction))
	case "open":
		reader, err := s.client.OpenVersion(ctx, call.Path, call.Version)
		return s.storeReader(call, reader, err)
	case "begin":
		transaction, err := s.client.Begin(ctx)
		if err != nil {
			return nil, err
		}
		s.objects.Store(call.NewHandle, transaction)
		return transaction.ID(), nil
	}
	return s.callSnapshotMethod(ctx, call)
}

// callTree serves the methods that the client and a view share.
func (s *server) callTree(ctx context.Context, tree cowstore.Tree, call *request) (any, error) {
	switch call.Method {
	case "get_extended_attributes":
		info, err := tree.Stat(ctx, call.Path)
		return info.ExtendedAttributes, err
	case "resolve_symlinks":
		return tree.EvalSymlinks(ctx, call.Path, call.FollowLast)
	case "trim_mount_point":
		return s.client.TrimMountPoint(call.Source), nil
	case "list_directory":
		return collectEntries(tree.ReadDir(ctx, call.Path), encodeFileInfo)
	}
	return nil, newMethodError(call)
}

// storeReader takes the results of an Open.
func (s *server) storeReader(call *request, reader *cowstore.Reader, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	s.objects.Store(call.NewHandle, reader)
	return encodeFileInfo(reader.Info()), nil
}

func (s *server) callTransaction(ctx context.Context, transaction *cowstore.Transaction, call *request) (any, error) {
	storeFile := func(file *cowstore.File, err error) (any, error) {
		if err != nil {
			return nil, err
		}
		s.objects.Store(call.NewHandle, openFile{file, transaction})
		return file.Size(), nil
	}
	switch options := call.listOptions(); call.Method {
	case "create":
		// Unlike Create, this reports an existing path at once, as Python's mode "x" does.
		return storeFile(transaction.Replace(ctx, call.Path, append(options, cowstore.IfAbsent())...))
	case "replace":
		return storeFile(transaction.Replace(ctx, call.Path, options...))
	case "edit":
		return storeFile(transaction.Edit(ctx, call.Path, options...))
	case "clone":
		return storeFile(transaction.Clone(ctx, call.Source, call.Path, options...))
	case "copy":
		return nil, transaction.Copy(call.Source, call.Path, options...)
	case "rename":
		return nil, transaction.Rename(call.Source, call.Path, options...)
	case "symlink":
		return nil, transaction.Symlink(call.Source, call.Path, options...)
	case "mkdir":
		return nil, transaction.Mkdir(call.Path, options...)
	case "remove":
		return nil, transaction.Remove(call.Path, options...)
	case "restore":
		return nil, transaction.Restore(call.Path, options...)
	case "require_locks":
		return nil, s.requireLocks(transaction, call.Locks)
	case "set_attributes":
		return nil, transaction.SetAttributes(call.Path, options...)
	case "commit":
		return s.commitTransaction(ctx, transaction, transaction.Commit, call)
	case "commit_view_clone":
		return s.commitViewClone(ctx, transaction, call)
	case "commit_directory_clone":
		return s.commitTransaction(ctx, transaction, func(ctx context.Context) (cowstore.CommitResult, error) {
			return transaction.CommitDirectoryClone(ctx, call.Source, call.Path)
		}, call)
	}
	return nil, newMethodError(call)
}

type openFile struct {
	*cowstore.File
	transaction *cowstore.Transaction
}

func (s *server) callFile(ctx context.Context, file openFile, call *request) (any, error) {
	switch call.Method {
	case "check_write_access":
		base, _ := file.Base()
		return nil, s.client.CheckWriteAccess(s.client.NewTransferContext(ctx), call.Path, call.Size-base.Size)
	case "commit":
		return s.commitTransaction(ctx, file.transaction, file.CommitOrKeep, call)
	case "write":
		return transferData(file.WriteAt, call)
	case "truncate":
		return nil, file.Truncate(call.Size)
	case "require_renamed_version":
		return nil, file.RequireRenamedVersion(ctx)
	case "save_as":
		return nil, file.SaveAs(call.Path, call.listOptions()...)
	}
	return callReader(file, call)
}

func callReader(reader io.ReaderAt, call *request) (any, error) {
	if call.Method != "read" {
		return nil, newMethodError(call)
	}
	return transferData(reader.ReadAt, call)
}

// transferData applies a ReadAt or WriteAt method to the shared memory. The parent knows each file's size and never
// reads past it, so a short read is an error.
func transferData(transfer func([]byte, int64) (int, error), call *request) (any, error) {
	if call.Size < 0 || call.Size > int64(len(call.buffer)) {
		return nil, errcode.InvalidArgument.Errorf("size=%d is outside buffer_size=%d", call.Size, len(call.buffer))
	}
	count, err := transfer(call.buffer[:call.Size], call.Offset)
	if int64(count) == call.Size && errors.Is(err, io.EOF) && call.Method == "read" {
		err = nil
	}
	return count, err
}

func collectEntries[Entry, Encoded any](entries iter.Seq2[Entry, error], encode func(Entry) Encoded) (any, error) {
	encoded := []Encoded{}
	for info, err := range entries {
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, encode(info))
	}
	return encoded, nil
}

func encodeCommitResult(result cowstore.CommitResult, err error) (any, error) {
	encoded := make([]*fileInfo, len(result.Files))
	for index, info := range result.Files {
		encoded[index] = encodeFileInfo(info)
	}
	return map[string]any{"files": encoded, "omitted_deletion_count": result.OmittedDeletionCount}, err
}

func newMethodError(call *request) error {
	return errcode.InvalidArgument.Errorf("handle=%d has no method %q", call.Handle, call.Method)
}
