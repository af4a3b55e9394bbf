package cowstore

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// CommitResult describes a commit that took effect.
type CommitResult struct {
	// Files has, for each operation in order, the entry that it wrote or removed.
	Files []FileInfo
	// AppendShift is how far past their written offset the appended bytes of a MergeAppends edit were committed.
	AppendShift int64
	// OmittedDeletionCount is the number of earlier deletions that a recursive Restore has not undone.
	OmittedDeletionCount int
}

// Resolve settles a commit that ended in ErrOutcomeUnknown. Any client of the same user may call it, also after the
// original process has exited. It returns the result if the transaction committed. Otherwise it closes the transaction,
// so that it never will, and returns ErrAborted. It returns ErrOutcomeUnknown again if the catalog does not answer, or
// no longer has the result: that is kept until the committing client has received it, or for a day after its lease.
func (c *Client) Resolve(ctx context.Context, transaction TransactionID) (CommitResult, error) {
	request := &protocol.ResolveTransactionRequest{Transaction: uint64(transaction)}
	result, err := catalogclient.Call(ctx, c.catalog, protocol.ResolveTransaction, request)
	switch errcode.Classify(err) {
	case 0, errcode.NotFound, errcode.InvalidArgument, errcode.PermissionDenied:
		return decodeOutcome(transaction, "", result, err)
	default:
		// ErrNoQuorum, for one, would read as a refusal of the commit.
		return CommitResult{}, &OutcomeUnknownError{Transaction: transaction, Message: err.Error()}
	}
}

// decodeOutcome converts the catalog's answer into one of the three outcomes (R7). A conflict is attributed to path.
func decodeOutcome(
	transaction TransactionID, path string, result *protocol.CommitResult, err error,
) (CommitResult, error) {
	if err == nil {
		err = result.Refusal.Decode()
	}
	switch {
	case errors.Is(err, errcode.OutcomeUnknown):
		return CommitResult{}, &OutcomeUnknownError{Transaction: transaction, Message: err.Error()}
	case errors.Is(err, errcode.Conflict):
		return CommitResult{}, newConflictError(path, result.GetCurrent(), err.Error())
	case err != nil:
		return CommitResult{}, err
	}
	files := make([]FileInfo, len(result.Files))
	for index, file := range result.Files {
		files[index] = decodeFileInfo(file)
	}
	return CommitResult{
		Files: files, AppendShift: result.AppendShift, OmittedDeletionCount: int(result.OmittedDeletionCount),
	}, nil
}

func newConflictError(path string, current *protocol.FileInfo, message string) error {
	conflict := &ConflictError{Path: path, Message: message}
	if current != nil {
		conflict.Current = new(decodeFileInfo(current))
	}
	return conflict
}
