package gc

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	// releaseLimit is the highest revision of a cycle that may be released, or 0 if there is no limit.
	releaseLimit = state.NewCounter(71)
	// restorePhase is nonzero from a restore until the operator resumes garbage collection.
	restorePhase = state.NewCounter(72)
)

// The values of restorePhase.
const (
	notRestored = iota
	awaitingVerification
	awaitingResume
)

// SetReleaseLimit holds back the cycles that began after revision, so that a backup of that revision references no
// swept block. 0 removes the limit.
func SetReleaseLimit(tx *state.Tx, revision uint64) { releaseLimit.Set(tx, revision) }

func exceedsReleaseLimit(reader state.Reader, cycle *gcpb.Cycle) bool {
	limit := releaseLimit.Get(reader)
	return limit != 0 && cycle.Revision > limit
}

// IsWaitingForBackup reports whether a cycle has begun that the release limit holds back.
func IsWaitingForBackup(reader state.Reader) bool {
	return slices.ContainsFunc(listPendingCycles(reader, getControl(reader)), func(cycle *gcpb.Cycle) bool {
		return !cycle.DryRun && exceedsReleaseLimit(reader, cycle)
	})
}

// ResetAfterRestore pauses the collector of a catalog that was loaded from a backup. It deletes every cycle, so that
// none can be swept or serve as S, and the next one is a full pass.
func ResetAfterRestore(tx *state.Tx) {
	cycleTable.DeleteAll(tx)
	frontierTable.DeleteAll(tx)
	shardTable.DeleteAll(tx)
	skippedTable.DeleteAll(tx)
	namespace.SetMarkingRevision(tx, 0)
	control := getControl(tx)
	control.Paused = true
	control.Request = nil
	control.DryRunCycle = 0
	control.MarkedCycle = control.LastCycle
	controlTable.Put(tx, singletonKey, control)
	restorePhase.Set(tx, awaitingVerification)
}

func recordVerification(tx *state.Tx, _ *gcpb.Control, _ *protocol.Empty) error {
	if restorePhase.Get(tx) == awaitingVerification {
		restorePhase.Set(tx, awaitingResume)
	}
	return nil
}

func (s *Service) handleRecordVerification(ctx context.Context, request *protocol.Empty) (*protocol.Empty, error) {
	_, err := recordVerificationCommand.Propose(ctx, s.options.Database, request)
	return nil, err
}

// finishRestore is part of resuming.
func finishRestore(tx *state.Tx) error {
	if restorePhase.Get(tx) == awaitingVerification {
		return errcode.Conflict.Errorf(
			"the catalog was restored from a backup: run `cowstore verify` before resuming garbage collection")
	}
	restorePhase.Set(tx, notRestored)
	return nil
}

func listRestoreAlerts(reader state.Reader) []*protocol.Alert {
	alert := &protocol.Alert{
		Name: "catalog_restored",
		Message: "the catalog was restored from a backup or by trust-disk, so garbage collection is paused " +
			"and no surplus copy is dropped",
		Remedy: "cowstore gc resume",
	}
	switch restorePhase.Get(reader) {
	case notRestored:
		return nil
	case awaitingVerification:
		alert.Remedy = "start every block server; run `cowstore verify --start`, then `cowstore gc resume`"
	}
	return []*protocol.Alert{alert}
}

// IsRestorePending reports whether the catalog began an era that the operator has not yet accepted with `gc resume`.
func IsRestorePending(reader state.Reader) bool { return restorePhase.Get(reader) != notRestored }
