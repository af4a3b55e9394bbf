package namespace

import (
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func applyCommit(tx *state.Tx, command *catalogpb.Commit) (*protocol.CommitResult, error) {
	request := command.Request
	return decideAttempt(tx, command.Caller.User, request.Attempt, request.AdditionalTransactions,
		func() *protocol.CommitResult {
			result := executeCommit(tx, command.Caller, request, nil)
			for index, file := range result.Files {
				recordRename(tx, request.Operations[index], file)
			}
			return result
		})
}

// executeCommit executes all of request's operations or none. Its roots may also use blocks of foldedPatches.
func executeCommit(
	tx *state.Tx, caller *catalogpb.Caller, request *protocol.CommitRequest, foldedPatches []*catalogpb.Patch,
) *protocol.CommitResult {
	editor := newCommitEditor(tx, caller, request, foldedPatches)
	var files []*protocol.FileInfo
	err := tx.Try(func() (err error) {
		if files, err = editor.executeOperations(request, len(foldedPatches) == 0); err != nil {
			return err
		}
		return editor.finishCommand()
	})
	return newCommitResult(tx, request, files, err)
}

func newCommitEditor(
	tx *state.Tx, caller *catalogpb.Caller, request *protocol.CommitRequest, foldedPatches []*catalogpb.Patch,
) *editor {
	editor := newEditor(tx, caller)
	editor.transactions = append([]uint64{request.Attempt.Transaction}, request.AdditionalTransactions...)
	for _, patch := range foldedPatches {
		editor.transactions = append(editor.transactions, patch.Attempt.Transaction)
		if patch.User != caller.User {
			editor.coauthors = append(editor.coauthors, patch.User)
		}
	}
	slices.Sort(editor.transactions)
	slices.Sort(editor.coauthors)
	editor.coauthors = slices.Compact(editor.coauthors)
	editor.quotas.measuresRemovals = editor.level >= feature.Level3 &&
		slices.ContainsFunc(request.Operations, hasInodePath)
	return editor
}

// executeOperations returns the entry of each operation that has succeeded.
func (e *editor) executeOperations(request *protocol.CommitRequest, isAudited bool) ([]*protocol.FileInfo, error) {
	if err := e.beginMirrorCommit(request.Mirror); err != nil {
		return nil, commitError{err}
	}
	files := make([]*protocol.FileInfo, 0, len(request.Operations))
	for _, operation := range request.Operations {
		e.quotas.addOperation(e.tx, operation)
	}
	for _, operation := range request.Operations {
		file, err := e.executeOperation(operation)
		if err != nil {
			return files, err
		}
		if files = append(files, file); isAudited {
			e.auditOperation(operation, file)
		}
	}
	return files, nil
}

// commitError is a failure that no operation has caused.
type commitError struct{ error }

func (e commitError) Unwrap() error { return e.error }

// newCommitResult takes the results of executeOperations, or the error of finishCommand, after any rollback.
func newCommitResult(
	tx *state.Tx, request *protocol.CommitRequest, files []*protocol.FileInfo, err error,
) *protocol.CommitResult {
	if _, isOfCommit := errors.AsType[commitError](err); isOfCommit || errors.Is(err, errcode.QuotaExceeded) {
		return newRefusal(err)
	}
	if err != nil {
		// The current entry is read after the rollback: a version that an earlier operation wrote no longer exists.
		refusal := newPathRefusal(tx, request.Operations[len(files)].Path, err)
		refusal.FailedOperation = uint32(len(files))
		return refusal
	}
	return &protocol.CommitResult{Files: files}
}

// newPathRefusal is newRefusal that adds the current entry at path to a conflict.
func newPathRefusal(reader state.Reader, path string, cause error) *protocol.CommitResult {
	refusal := newRefusal(cause)
	if errcode.Classify(cause) != errcode.Conflict {
		return refusal
	}
	if current, err := resolvePath(reader, path); err == nil && current.file != nil {
		refusal.Current = summarizeFile(current.String(), current.file)
	}
	return refusal
}
