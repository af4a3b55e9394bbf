package cowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// flushConcurrency bounds the files of one commit that upload their last blocks at once.
	flushConcurrency = 32
	// maxMergeRequestSize leaves room in a message for the path and the attempt.
	maxMergeRequestSize = rpc.MaxMessageSize - 1<<20
)

// Commit publishes every operation of the transaction, or none. It returns nil once the data has three durable replicas
// and a quorum of the catalog has persisted the change. If a response is lost, Commit resends the request, which the
// catalog deduplicates. It returns ErrOutcomeUnknown only if it has no answer when the timeout passes or ctx ends.
//
// After ErrConflict, ErrNoQuorum, ErrOverloaded, ErrQuotaExceeded, ErrLockLost or ErrStale the transaction stays open
// with its uploaded data: call Commit again, perhaps after File.SaveAs, or call Abort. Any other outcome finishes it.
func (t *Transaction) Commit(ctx context.Context) (CommitResult, error) {
	err := t.modify(func() error {
		t.state = stateCommitting
		return nil
	})
	if err != nil {
		return CommitResult{}, err
	}
	ctx = t.joinOperation(ctx)
	permit := t.client.limiter.ForceAcquire()
	permit.ReleaseWhenShed(t.upload.Operation)
	t.turns.commitPermit = permit
	t.reservation.Release()
	result, err := t.commitOperations(ctx)
	if errors.Is(err, errcode.PermissionDenied) && slices.ContainsFunc(t.listFiles(), (*File).hasBase) {
		// A base that has left the user's grants is accepted once the catalog has its pin.
		if err = t.client.session.SendPins(ctx); err == nil {
			result, err = t.commitOperations(ctx)
		}
	}
	if t.turns.commitPermit != nil {
		t.client.finishPermit(permit, t.upload.GetOfferedBytes(), targetCommitLatency, err)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err == nil || t.state == stateAborting:
		t.finish()
	case t.staysOpenAfter(err):
		t.state = stateOpen
	case t.client.options.isResumable:
		t.state = stateFailed
	default:
		t.finish()
	}
	return result, err
}

func (t *Transaction) staysOpenAfter(err error) bool {
	return isRetryable(err) || t.client.options.isResumable && errcode.IsTransient(err)
}

func isRetryable(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Conflict, errcode.NoQuorum, errcode.Overloaded, errcode.QuotaExceeded, errcode.LockLost, errcode.Stale:
		return true
	default:
		return false
	}
}

func (t *Transaction) commitOperations(ctx context.Context) (CommitResult, error) {
	t.turns.expiredCount, t.turns.hasSlowRebase, t.lostRaceCount = 0, false, 0
	defer t.stopExtendingTurns()
	if slices.ContainsFunc(t.operations, func(o operation) bool { return o.file != nil }) {
		ctx = t.client.NewTransferContext(ctx)
	}
	for _, file := range t.listFiles() {
		file.destination = destinationState{}
	}
	mergeIndex := slices.IndexFunc(t.operations, func(o operation) bool { return o.hasOption(kindMerge) })
	switch {
	case len(t.operations) == 0:
		return CommitResult{}, nil
	case len(t.operations) == 1 && t.operations[0].file.isSerializable():
		return t.commitSerially(ctx, t.operations[0].file)
	case mergeIndex < 0:
		return t.commitStrict(ctx, kindRebase)
	case len(t.operations) == 1:
		return t.commitMerge(ctx, t.operations[0].file)
	default:
		return CommitResult{}, errcode.InvalidArgument.Errorf(
			"%q uses Merge, so it must be the only operation of its transaction", t.operations[mergeIndex].getPath())
	}
}

// commitMerge first tries a strict commit if that is likely to win, because it uploads the data and the tree in one
// round and costs the catalog leader no tree work.
func (t *Transaction) commitMerge(ctx context.Context, file *File) (CommitResult, error) {
	// The combiner would wait behind a turn that the transaction holds, which only a strict attempt ends.
	if file.base.IsUncontended || t.turns.stopExtending != nil {
		if result, err := t.commitStrict(ctx, kindNone); !errors.Is(err, ErrConflict) {
			return result, err
		}
	}
	if len(t.lease.UnlockedNames) > 0 && t.lease.Level < feature.Level3 {
		// The leader may ignore that condition of a merge request.
		return t.commitInTurn(ctx, file)
	}
	if t.hasAdditionalUploads && file.options.allowsGrowth && file.writer.IsMovableAppend(ctx) {
		if err := file.copyToMainUpload(ctx); err != nil {
			return CommitResult{}, file.describeFlushError(ctx, err)
		}
	}
	if t.hasAdditionalUploads {
		return t.commitInTurn(ctx, file)
	}
	patch, err := file.writer.FlushPatch(ctx)
	if err != nil {
		return CommitResult{}, file.describeFlushError(ctx, err)
	}
	if proto.Size(patch) > maxMergeRequestSize {
		return t.commitInTurn(ctx, file)
	}
	patch.AllowsGrowth = patch.AllowsGrowth && file.options.allowsGrowth
	result, err := t.submitPatch(ctx, file, patch)
	if errors.Is(result.GetRefusal().Decode(), errcode.StalePatch) {
		return t.commitInTurn(ctx, file)
	}
	return decodeOutcome(t.ID(), file.options.path, result, err)
}

func (t *Transaction) submitPatch(
	ctx context.Context, file *File, patch *protocol.MergeRequest,
) (*protocol.CommitResult, error) {
	patch.UploadedBytes = file.writer.GetUploadedBytes()
	return t.submitAttempt(ctx, func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		patch.Attempt, request.AdditionalTransactions = request.Attempt, nil
		patch.Path, patch.UnlockedNames = file.options.path, request.UnlockedNames
		patch.BaseVersion, patch.BaseChecksum = file.base.File.Version, file.base.File.Root.ComputeChecksum()
		return catalogclient.CallMutation(ctx, t.client.catalog, protocol.Merge, patch)
	})
}

// copyToMainUpload writes the patch again under the transaction's own ID, so that the combiner can take it.
func (f *File) copyToMainUpload(ctx context.Context) error {
	t := f.transaction
	writer, err := t.client.content.NewWriter(t.upload, f.base.File.Root)
	if err != nil {
		return err
	}
	if err := f.writer.CopyPatch(ctx, writer); err != nil {
		writer.Close()
		return err
	}
	writer.LimitGarbage(transactionPool{t})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.writer.Close()
	f.writer, t.hasAdditionalUploads = writer, false
	return nil
}

// commitInTurn rebases on the client what the combiner cannot, because it compares no content and copies no slice.
func (t *Transaction) commitInTurn(ctx context.Context, file *File) (CommitResult, error) {
	switch isRebased, err := file.rebase(ctx); {
	case err != nil:
		return CommitResult{}, err
	case isRebased:
		return t.commitStrict(ctx, kindMerge|kindRebase)
	}
	return t.commitStrict(ctx, kindNone)
}

// commitStrict makes attempts until one ends in anything but a conflict that can be overcome by rebasing a file with
// one of the options rebasedKinds.
func (t *Transaction) commitStrict(ctx context.Context, rebasedKinds optionKind) (CommitResult, error) {
	for {
		result, err := t.submitOperations(ctx)
		failedIndex := min(int(result.GetFailedOperation()), len(t.operations)-1)
		failed, current := t.operations[failedIndex], Version(result.GetCurrent().GetVersion())
		decoded, err := decodeOutcome(t.ID(), failed.getPath(), result, err)
		switch {
		case !errors.Is(err, ErrConflict):
			return decoded, err
		case failed.file != nil && failed.file.destination.isPredicted:
			failed.file.correctDestination(current)
			continue
		case !failed.hasOption(rebasedKinds) || t.turns.expiredCount >= maxExpiredTurnCount:
			return decoded, t.completeConflict(ctx, failedIndex, current, err)
		case failedIndex > 0 && current == failed.getExpectedVersion():
			// The edit conflicts with an earlier operation of this transaction, as it would after any rebase.
			return decoded, t.completeConflict(ctx, failedIndex, current, err)
		}
		refusedBase := failed.file.base
		if err := t.rebaseFiles(ctx, rebasedKinds); err != nil {
			return CommitResult{}, err
		}
		if failed.file.base == refusedBase {
			// The edit conflicts with another writer. One more attempt reports the newest conflict and ends this writer's
			// turn.
			rebasedKinds = kindNone
		}
	}
}

// completeConflict attributes the conflict of the operation at index to the source of a rename, or records that the
// path had to be absent. current is the version that the path had before the commit.
func (t *Transaction) completeConflict(ctx context.Context, index int, current Version, conflict error) error {
	failed, earlier := t.operations[index], t.operations[:index]
	if rename := failed.encoded.GetRename(); rename.GetSourceVersion() != 0 {
		// The catalog checks the source first, but describes only the destination. An absent source is not a conflict.
		source := findOrigin(earlier, rename.SourcePath)
		entry, err := t.client.lookUpOrigin(ctx, source)
		if err != nil {
			return err
		}
		hasSourceChanged := source == origin{isWritten: true} || entry != nil && entry.Version != rename.SourceVersion
		isDestinationAccepted := failed.encoded.Precondition.Force ||
			current == failed.getExpectedVersion() && findOrigin(earlier, failed.getPath()) == origin{path: failed.getPath()}
		if hasSourceChanged || isDestinationAccepted {
			return newConflictError(rename.SourcePath, entry, conflict.Error())
		}
	}
	if failed.getExpectedVersion() == 0 {
		if typed, ok := errors.AsType[*ConflictError](conflict); ok && current == 0 {
			// Only an entry violates this precondition, and the path had none before the commit.
			typed.isCreatedEarlier = index > 0
		}
		return markAbsenceRequired(conflict)
	}
	return conflict
}

func (t *Transaction) submitOperations(ctx context.Context) (*protocol.CommitResult, error) {
	encoded, err := t.flushOperations(ctx)
	var nodes []*protocol.TreeNode
	if err == nil {
		nodes = t.exportTreeNodes(ctx, encoded)
	}
	if t.stopExtendingTurns(); err != nil {
		return nil, err
	}
	return t.submitAttempt(ctx, func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		request.Operations, request.TreeNodes = encoded, nodes
		return t.client.sendCommit(ctx, request)
	})
}

// submitAttempt serves KeepOpen while the attempt still counts as in flight, which protects the new versions even if
// they have already been superseded.
func (t *Transaction) submitAttempt(ctx context.Context, send session.SendFunc) (*protocol.CommitResult, error) {
	kept := slices.DeleteFunc(t.listFiles(), func(f *File) bool { return !f.options.has(kindKeepOpen) })
	releaseReservation, err := t.client.session.ReservePins(len(kept))
	if err != nil {
		return nil, err
	}
	defer releaseReservation()
	if err := t.upload.ConfirmRoutes(ctx); err != nil {
		return nil, err
	}
	return t.lease.SubmitAttempt(func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		result, err := send(request)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for index, version := range result.GetFiles() {
			if operation := t.operations[index]; operation.hasOption(kindKeepOpen) {
				// The catalog has validated the root, so newReader accepts it.
				operation.file.committed, _ = t.client.newReader(t.ctx, t.client.session.PinReservedVersion(version))
			}
		}
		return result, err
	})
}

// flushOperations makes the content of every file durable, and encodes the operations.
func (t *Transaction) flushOperations(ctx context.Context) (encoded []*protocol.Operation, err error) {
	encoded = make([]*protocol.Operation, len(t.operations))
	group := sched.NewGroup(t.client.options.scheduler, flushConcurrency)
	for index, operation := range t.operations {
		if group.Err() != nil {
			break
		}
		switch {
		case operation.file == nil:
			encoded[index] = operation.encoded
		case index == len(t.operations)-1:
			// The common commit of one file starts no goroutine.
			encoded[index], err = operation.file.flushOperation(ctx, t.operations[:index])
		default:
			group.Go(func() (err error) {
				encoded[index], err = operation.file.flushOperation(ctx, t.operations[:index])
				return err
			})
		}
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	return encoded, checkOwnershipLevel(t.lease.Level, encoded)
}

func (f *File) flushOperation(ctx context.Context, earlier []operation) (*protocol.Operation, error) {
	root, err := f.writer.Flush(ctx)
	if err != nil {
		return nil, f.describeFlushError(ctx, err)
	}
	if err := f.predictDestination(ctx, earlier); err != nil {
		return nil, err
	}
	write, options, inherited := &protocol.WriteFile{Root: root}, f.options, f.purgedBase
	if f.base != nil {
		write.BaseVersion, write.BaseChecksum = f.base.File.Version, f.base.File.Root.ComputeChecksum()
		inherited = f.base.File
	}
	if f.transaction.lease.Level >= feature.Level3 {
		write.UploadedBytes = new(f.writer.GetUploadedBytes())
	}
	if err := f.awaitVerification(ctx, write); err != nil {
		return nil, err
	}
	if f.destination.isPredicted {
		options.force, options.expectedVersion = false, f.destination.expectedVersion
	}
	if !options.requiresAbsence() {
		inherited = nil
	}
	encoded := options.encode(inherited)
	encoded.Kind = &protocol.Operation_Write{Write: write}
	return encoded, nil
}

func (f *File) describeFlushError(ctx context.Context, err error) error {
	if f.writer.HasFailed() && f.transaction.staysOpenAfter(err) {
		err = errcode.Aborted.Errorf("an earlier write has failed: %s", err.Error())
	}
	return fmt.Errorf("upload %q: %w", f.options.path, f.transaction.lease.ExplainError(ctx, f.base, err))
}
