package cowstore

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// CloneDirectory makes path, which must not exist, a copy of the directory source as of one instant. It copies no file
// data, and the copy appears all at once. It has the same three outcomes as Transaction.Commit.
func (c *Client) CloneDirectory(ctx context.Context, source, path string) (FileInfo, error) {
	transaction, err := c.session.Begin(ctx)
	if err != nil {
		return FileInfo{}, err
	}
	defer transaction.Abandon()
	result, err := c.submitDirectoryClone(ctx, transaction,
		&protocol.CloneDirectoryRequest{SourcePath: source, Path: path})
	if err != nil {
		return FileInfo{}, err
	}
	return result.Files[0], nil
}

// CommitDirectoryClone is Client.CloneDirectory for a program that records ID first, to learn the outcome after a
// crash. The transaction must have no operation. Every outcome finishes it.
func (t *Transaction) CommitDirectoryClone(ctx context.Context, source, path string) (CommitResult, error) {
	return t.commitDirectoryClone(ctx, &protocol.CloneDirectoryRequest{SourcePath: source, Path: path})
}

func (t *Transaction) commitDirectoryClone(
	ctx context.Context, request *protocol.CloneDirectoryRequest,
) (CommitResult, error) {
	source := request.SourcePath
	err := t.modify(func() error {
		if len(t.operations) > 0 {
			return errcode.InvalidArgument.Errorf("the clone of directory %q must be alone in its transaction", source)
		}
		if len(t.lease.UnlockedNames) > 0 {
			return errcode.InvalidArgument.Errorf("the clone of directory %q does not support RequireUnlockedName", source)
		}
		t.state = stateCommitting
		return nil
	})
	if err != nil {
		return CommitResult{}, err
	}
	t.reservation.Release()
	result, err := t.client.submitDirectoryClone(ctx, t.lease, request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finish()
	return result, err
}

func (c *Client) submitDirectoryClone(
	ctx context.Context, transaction *session.Transaction, request *protocol.CloneDirectoryRequest,
) (CommitResult, error) {
	source, sourceError := limits.CleanEntryPath(request.SourcePath)
	path, pathError := limits.CleanEntryPath(request.Path)
	if err := cmp.Or(sourceError, pathError); err != nil {
		return CommitResult{}, err
	}
	result, err := transaction.SubmitAttempt(func(attempt *protocol.CommitRequest) (*protocol.CommitResult, error) {
		request.Attempt, request.SourcePath, request.Path = attempt.Attempt, source, path
		return catalogclient.CallMutation(ctx, c.catalog, protocol.CloneDirectory, request)
	})
	decoded, err := decodeOutcome(TransactionID(transaction.ID), path, result, err)
	if request.ReplacesDirectory {
		return decoded, err
	}
	return decoded, markAbsenceRequired(err)
}
