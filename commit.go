package cowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/sched"
)

// flushConcurrency bounds the files of one commit that upload their last blocks at once.
const flushConcurrency = 32

// Commit publishes every operation of the transaction, or none. It returns nil once the data has three durable replicas
// and a quorum of the catalog has persisted the change. If a response is lost, Commit resends the request, which the
// catalog deduplicates. It returns ErrOutcomeUnknown only if it has no answer when the timeout passes or ctx ends.
//
// After ErrConflict, ErrNoQuorum, ErrOverloaded or ErrQuotaExceeded the transaction stays open with its uploaded data:
// call Commit again, perhaps after File.SaveAs, or call Abort. Any other outcome finishes the transaction.
func (t *Transaction) Commit(ctx context.Context) (CommitResult, error) {
	err := t.modify(func() error {
		t.state = stateCommitting
		return nil
	})
	if err != nil {
		return CommitResult{}, err
	}
	result, err := t.commitOperations(ctx)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state == stateCommitting && isRetryable(err) {
		t.state = stateOpen
	} else {
		t.finish()
	}
	return result, err
}

func isRetryable(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Conflict, errcode.NoQuorum, errcode.Overloaded, errcode.QuotaExceeded:
		return true
	default:
		return false
	}
}

// commitOperations makes attempts until one ends in anything but a conflict that rebasing can overcome.
func (t *Transaction) commitOperations(ctx context.Context) (CommitResult, error) {
	if len(t.operations) == 0 {
		return CommitResult{}, nil
	}
	for mayRebase := true; ; {
		result, err := t.submitAttempt(ctx)
		failed := t.operations[min(int(result.GetFailedOperation()), len(t.operations)-1)]
		decoded, err := decodeOutcome(t.ID(), failed.getPath(), result, err)
		if !mayRebase || !errors.Is(err, ErrConflict) || failed.file == nil || !failed.file.options.has(kindRebase) {
			return decoded, err
		}
		// If the edit cannot be rebased, one more attempt reports the newest conflict and ends this writer's turn.
		if mayRebase, err = failed.file.rebase(ctx); err != nil {
			return CommitResult{}, fmt.Errorf("rebase %q: %w", failed.getPath(), err)
		}
	}
}

func (o operation) getPath() string {
	if o.file != nil {
		return o.file.options.path
	}
	return o.encoded.Path
}

// sendFunc completes a request that has only its attempt and transactions, and sends it.
type sendFunc func(*protocol.CommitRequest) (*protocol.CommitResult, error)

func (t *Transaction) submitAttempt(ctx context.Context) (*protocol.CommitResult, error) {
	prepare := t.prepareCommit
	if file := t.operations[0].file; len(t.operations) == 1 && file != nil && file.options.has(kindMerge) {
		prepare = file.prepareMerge
	}
	send, err := prepare(ctx)
	if err != nil {
		return nil, err
	}
	return t.lease.SubmitAttempt(func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		result, err := send(request)
		t.openCommittedVersions(result.GetFiles())
		return result, err
	})
}

// prepareCommit makes the content of every file durable.
func (t *Transaction) prepareCommit(ctx context.Context) (sendFunc, error) {
	encoded := make([]*protocol.Operation, len(t.operations))
	group := sched.NewGroup(t.client.options.scheduler, flushConcurrency)
	var err error
	for index, operation := range t.operations {
		switch {
		case operation.file == nil:
			encoded[index] = operation.encoded
		case group.Err() != nil:
		case index == len(t.operations)-1:
			// The common commit of one file starts no goroutine.
			encoded[index], err = operation.file.flushOperation(ctx)
		default:
			group.Go(func() (err error) {
				encoded[index], err = operation.file.flushOperation(ctx)
				return err
			})
		}
	}
	return func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		request.Operations = encoded
		return catalogclient.CallMutation(ctx, t.client.catalog, protocol.Commit, request)
	}, cmp.Or(group.Wait(), err)
}

func (f *File) flushOperation(ctx context.Context) (*protocol.Operation, error) {
	if f.options.has(kindMerge) {
		return nil, errcode.InvalidArgument.Errorf("%q uses Merge, so it must be the only operation of its transaction", f.options.path)
	}
	root, err := f.writer.Flush(ctx)
	if err != nil {
		return nil, f.describeFlushError(ctx, err)
	}
	write := &protocol.WriteFile{Root: root}
	var inherited *protocol.FileInfo
	if f.base != nil {
		write.BaseVersion = f.base.File.Version
		if f.options.requiresAbsence() {
			inherited = f.base.File
		}
	}
	encoded := f.options.encode(inherited)
	encoded.Kind = &protocol.Operation_Write{Write: write}
	return encoded, nil
}

// prepareMerge makes the file's data blocks durable. The combiner builds the tree.
func (f *File) prepareMerge(ctx context.Context) (sendFunc, error) {
	patch, err := f.writer.FlushPatch(ctx)
	if err != nil {
		return nil, f.describeFlushError(ctx, err)
	}
	return func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		patch.Attempt, patch.Path, patch.BaseVersion = request.Attempt, f.options.path, f.base.File.Version
		return catalogclient.CallMutation(ctx, f.transaction.client.catalog, protocol.Merge, patch)
	}, nil
}

func (f *File) describeFlushError(ctx context.Context, err error) error {
	return fmt.Errorf("upload %q: %w", f.options.path, f.base.ExplainError(ctx, err))
}

// openCommittedVersions serves KeepOpen. It runs while the commit still counts as in flight, which protects the new
// versions even if they have already been superseded.
func (t *Transaction) openCommittedVersions(committed []*protocol.FileInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, version := range committed {
		if file := t.operations[index].file; file != nil && file.options.has(kindKeepOpen) {
			// The catalog has validated the root, so newReader accepts it.
			file.committed, _ = t.client.newReader(t.ctx, t.client.session.PinVersion(version))
		}
	}
}
