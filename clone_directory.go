package cowstore

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// CloneDirectory makes path, which must not exist, a copy of the directory source as of one instant. It copies no file
// data, and the copy appears all at once. It has the same three outcomes as Transaction.Commit.
func (c *Client) CloneDirectory(ctx context.Context, source, path string) (FileInfo, error) {
	source, sourceError := limits.CleanEntryPath(source)
	path, pathError := limits.CleanEntryPath(path)
	if err := cmp.Or(sourceError, pathError); err != nil {
		return FileInfo{}, err
	}
	transaction, err := c.session.Begin(ctx)
	if err != nil {
		return FileInfo{}, err
	}
	defer transaction.Abandon()
	result, err := transaction.SubmitAttempt(func(attempt *protocol.CommitRequest) (*protocol.CommitResult, error) {
		request := &protocol.CloneDirectoryRequest{Attempt: attempt.Attempt, SourcePath: source, Path: path}
		return catalogclient.CallMutation(ctx, c.catalog, protocol.CloneDirectory, request)
	})
	decoded, err := decodeOutcome(TransactionID(transaction.ID), path, result, err)
	if err != nil {
		return FileInfo{}, markAbsenceRequired(err)
	}
	return decoded.Files[0], nil
}
