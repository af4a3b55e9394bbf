package cowstore

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// isSerializable reports whether the combiner might rebase the edit of f, which may be nil.
func (f *File) isSerializable() bool {
	if f == nil || !f.options.has(kindRebase) || f.options.has(kindAttribute) || f.base == nil {
		return false
	}
	// The combiner would wait behind a turn that the transaction holds.
	t, base := f.transaction, f.base.File
	return t.lease.Level >= feature.Level3 && t.turns.stopExtending == nil &&
		f.options.expectedVersion == Version(base.Version)
}

// commitSerially commits the only operation of a transaction, an edit with the Rebase option. If that loses to another
// commit, the combiner rebases it, so that the file's other writers wait for no round trip of this client.
func (t *Transaction) commitSerially(ctx context.Context, file *File) (CommitResult, error) {
	if !file.base.File.IsContended {
		if result, err := t.commitStrict(ctx, kindNone); !errors.Is(err, ErrConflict) {
			return result, err
		}
	}
	if t.hasAdditionalUploads {
		return t.commitInTurn(ctx, file)
	}
	patch, err := file.writer.FlushPatch(ctx)
	if err != nil && !errors.Is(err, errcode.LimitExceeded) {
		return CommitResult{}, file.describeFlushError(ctx, err)
	}
	if err != nil || proto.Size(patch) > maxMergeRequestSize {
		return t.commitInTurn(ctx, file)
	}
	t.releaseCommitPermit()
	patch.AllowsGrowth, patch.Serial = false, &protocol.SerialPatch{PollInterval: int64(t.getPollInterval())}
	scheduler := t.client.options.scheduler
	for startTime := scheduler.Now(); ; patch.Serial.EarlierWait = int64(scheduler.Now() - startTime) {
		result, err := t.submitPatch(ctx, file, patch)
		switch errcode.Classify(result.GetRefusal().Decode()) {
		case errcode.Locked:
			if len(t.lease.UnlockedNames) > 0 {
				// A lock on one of those names may be the cause.
				return t.commitInTurn(ctx, file)
			}
		case errcode.Conflict, errcode.StalePatch:
			// Only a comparison of the content tells whether it is a conflict.
			return t.commitInTurn(ctx, file)
		default:
			return decodeOutcome(t.ID(), file.options.path, result, err)
		}
	}
}
