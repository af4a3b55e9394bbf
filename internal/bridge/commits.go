package bridge

import (
	"context"
	"errors"
	"io/fs"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

// commitRecord is an outcome that the parent may not have read, because it was interrupted. The catalog forgets an
// outcome once this process has received it.
type commitRecord struct {
	transaction *cowstore.Transaction
	result      cowstore.CommitResult
	refusal     error
}

func (s *server) commitTransaction(
	ctx context.Context, transaction *cowstore.Transaction,
	commit func(context.Context) (cowstore.CommitResult, error), call *request,
) (any, error) {
	s.lastCommits.Delete(transaction.ID())
	result, err := commit(ctx)
	if !errors.Is(err, cowstore.ErrOutcomeUnknown) {
		record := &commitRecord{transaction, result, err}
		s.lastCommits.Store(transaction.ID(), record)
		s.objects.Store(call.NewHandle, record)
	}
	return encodeCommitResult(result, err)
}

func (s *server) resolveTransaction(ctx context.Context, id cowstore.TransactionID) (cowstore.CommitResult, error) {
	if stored, ok := s.lastCommits.Load(id); ok {
		record := stored.(*commitRecord)
		if record.refusal == nil {
			return record.result, nil
		}
		// Abort would not stop a further attempt that has begun, but that has replaced the record.
		record.transaction.Abort()
		if current, _ := s.lastCommits.Load(id); current == stored {
			return cowstore.CommitResult{}, errcode.Aborted.Errorf(
				"transaction %d did not commit: %s", id, record.refusal.Error())
		}
	}
	result, err := s.client.Resolve(ctx, id)
	switch {
	case errors.Is(err, fs.ErrPermission):
		// A refusal would say that the transaction did not commit.
		return result, &cowstore.OutcomeUnknownError{Transaction: id, Message: err.Error()}
	case isKeptUpload(result):
		return cowstore.CommitResult{}, errcode.Aborted.Errorf(
			"a quota refused transaction %d; the upload is kept as the deleted entry %q", id, result.Files[0].Path)
	}
	return result, err
}

// isKeptUpload reports whether result is that of the second commit of File.CommitOrKeep.
func isKeptUpload(result cowstore.CommitResult) bool {
	files := result.Files
	return len(files) == 2 && files[0].Path == files[1].Path && files[0].Version == files[1].Version &&
		filename.IsRecovered(files[0].Path)
}
