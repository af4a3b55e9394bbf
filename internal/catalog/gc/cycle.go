package gc

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	fullPassInterval = 24 * time.Hour
	// maxPendingCycles bounds the spooled results when grace_period is much longer than cycle_interval.
	maxPendingCycles = 16
	// retainedCycleCount is how far a replica may trail the newest released cycle before it needs a full pass.
	retainedCycleCount = 32
)

// isCycleDue reports whether a cycle should begin. Only one marks at a time, because the catalog keeps purged rows for
// one revision, and because a family that a cycle skips must be dirty in the very next one.
func isCycleDue(reader state.Reader, control *gcpb.Control) bool {
	if control.LastCycle != control.MarkedCycle {
		return false
	}
	if control.Request.GetDryRun() {
		return true
	}
	if control.Paused || len(listPendingCycles(reader, control)) >= maxPendingCycles {
		return false
	}
	settings := namespace.GetSettings(reader)
	return control.Request != nil ||
		namespace.GetEpoch(reader) >= control.BeginEpoch+settings.CountEpochs(settings.CycleInterval)
}

// beginCycle fixes the roots, the frontier and the dirty rows in one log entry, so all three describe one revision.
func beginCycle(tx *state.Tx, control *gcpb.Control, request *gcpb.BeginCycle) error {
	if !isCycleDue(tx, control) || request.Id.GetNumber() != namespace.GetNextCycle(tx) {
		return errcode.Conflict.Errorf("cycle=%d is not due", request.Id.GetNumber())
	}
	cycle := &gcpb.Cycle{
		Id:         request.Id,
		Revision:   tx.Revision(),
		Epoch:      namespace.GetEpoch(tx),
		SinceCycle: chooseSinceCycle(tx, control, request.OldestSweptCycle),
		DryRun:     control.Request.GetDryRun(),
	}
	if state.GetLevel(tx) >= feature.Level3 {
		cycle.LastVersion, cycle.BeginTime = namespace.GetLastVersion(tx), request.Time
		control.CompleteTime = cmp.Or(control.CompleteTime, request.Time)
		if cycle.MayDefer = !request.IsSpaceLow && mayDeferMarks(tx, control, cycle); !cycle.MayDefer {
			endDeferrals(tx, control)
		}
	}
	putCycle(tx, cycle)
	frontierTable.Put(tx, state.NewKey(cycle.Id.Number), &gcpb.Encoded{Content: namespace.GetFrontier(tx).Encode()})
	namespace.SetMarkingRevision(tx, cycle.Revision)
	control.LastCycle = namespace.FreezeDirty(tx)
	control.Request = nil
	if !cycle.DryRun {
		control.BeginEpoch = cycle.Epoch
		if cycle.SinceCycle == 0 {
			control.FullPassEpoch = cycle.Epoch
		}
	}
	return nil
}

// chooseSinceCycle returns S. Any released cycle that is still in the table is safe: a replica that swept an older one
// ignores the new cycle.
func chooseSinceCycle(reader state.Reader, control *gcpb.Control, oldestSweptCycle uint64) uint64 {
	since := min(oldestSweptCycle, control.ReleasedCycle)
	isAuditDue := namespace.GetEpoch(reader) >= control.FullPassEpoch+namespace.GetSettings(reader).CountEpochs(
		fullPassInterval)
	if !isUsableSinceCycle(reader, control, since) || isAuditDue || control.Request.GetFull() {
		return 0
	}
	return since
}

func isUsableSinceCycle(reader state.Reader, control *gcpb.Control, since uint64) bool {
	row := getCycle(reader, since)
	return row != nil && !row.DryRun && since+retainedCycleCount >= control.ReleasedCycle
}

// planCycle stores the shard plan. It is set once, so results of different attempts always tile the same ranges.
func planCycle(tx *state.Tx, control *gcpb.Control, request *gcpb.PlanCycle) error {
	cycle := getMarkingCycle(tx, control)
	if cycle == nil || !proto.Equal(cycle.Id, request.Id) || cycle.ShardCount != 0 {
		return errcode.Conflict.Errorf("cycle=%d needs no shard plan", request.Id.GetNumber())
	}
	for _, family := range request.DeferredFamilies {
		deferredTable.Put(tx, state.NewKey(family), &protocol.Empty{})
		control.DeferredFamilyCount++
	}
	var start *protocol.VersionKey
	for _, end := range append(request.Boundaries, nil) {
		shardTable.Put(tx, state.NewKey(cycle.Id.Number, uint64(cycle.ShardCount)), &gcpb.Shard{Start: start, End: end})
		cycle.ShardCount++
		start = end
	}
	putCycle(tx, cycle)
	return nil
}

// recordShard stores a worker's outcome. The skipped set is final once the last shard has finished.
func recordShard(tx *state.Tx, control *gcpb.Control, request *gcpb.RecordShard) error {
	cycle, _, err := getUnfinishedShard(tx, request.Shard)
	if err != nil {
		return err
	}
	for _, skipped := range request.Skipped {
		if key := state.NewKey(cycle.Id.Number, skipped.Family); !skippedTable.Has(tx, key) {
			skippedTable.Put(tx, key, skipped)
			namespace.MarkDirty(tx, block.FamilyID(skipped.Family))
			cycle.SkippedFamilyCount++
		}
	}
	if request.Finished {
		shardTable.Delete(tx, makeShardKey(request.Shard))
		cycle.FinishedShardCount++
	}
	putCycle(tx, cycle)
	if cycle.FinishedShardCount == cycle.ShardCount {
		namespace.SetMarkingRevision(tx, 0)
		control.MarkedCycle = cycle.Id.Number
		if cycle.DryRun {
			control.DryRunCycle = cycle.Id.Number
		}
	}
	return nil
}

// abandonCycle ends the marking cycle without a result, and requests another. With its row deleted, the cycle can
// neither be swept nor serve as S. Its dirty rows stay, so every later cycle that follows an older S marks those
// families (R10).
func abandonCycle(tx *state.Tx, control *gcpb.Control, id *protocol.CycleID) error {
	cycle := getMarkingCycle(tx, control)
	if cycle == nil || !proto.Equal(cycle.Id, id) {
		return errcode.Conflict.Errorf("cycle=%d is not being marked", id.GetNumber())
	}
	for _, shard := range listUnfinishedShards(tx) {
		shardTable.Delete(tx, makeShardKey(shard))
	}
	deleteCycle(tx, id.Number)
	namespace.SetMarkingRevision(tx, 0)
	control.MarkedCycle = id.Number
	if control.Request == nil && (cycle.DryRun || !control.Paused) {
		return requestCycle(tx, control, &protocol.RunGCRequest{DryRun: cycle.DryRun, Full: cycle.SinceCycle == 0})
	}
	return nil
}

// listReleasableCycles returns the cycles that have finished marking, whose grace period has passed and that wait for
// no backup, oldest first.
func listReleasableCycles(reader state.Reader, control *gcpb.Control) []*gcpb.Cycle {
	if control.Paused {
		return nil
	}
	settings, epoch := namespace.GetSettings(reader), namespace.GetEpoch(reader)
	pending := listPendingCycles(reader, control)
	for index, cycle := range pending {
		if cycle.Id.Number > control.MarkedCycle || !settings.HasElapsed(settings.GracePeriod, cycle.Epoch, epoch) ||
			exceedsReleaseLimit(reader, cycle) {
			return pending[:index]
		}
	}
	return pending
}

func releaseCycles(tx *state.Tx, control *gcpb.Control, _ *protocol.Empty) error {
	for _, cycle := range listReleasableCycles(tx, control) {
		number := cycle.Id.Number
		closed, err := frontier.Decode(frontierTable.Get(tx, state.NewKey(number)).Content)
		if err != nil {
			return err
		}
		sweepState := GetReleasedSweepState(tx).Advance(number, closed, listSkippedFamilies(tx, number))
		sweepStateTable.Put(tx, singletonKey, &gcpb.Encoded{Content: sweepState.Encode()})
		control.ReleasedCycle = number
		control.ReleaseEpoch = namespace.GetEpoch(tx)
		control.CompletedCycles++
		if !cycle.MayDefer {
			control.CompleteTime = cmp.Or(cycle.BeginTime, control.CompleteTime)
		}
	}
	trimCycles(tx, control)
	return nil
}

// trimCycles deletes old cycles and their dirty rows. It keeps S of the newest released cycle and of all later ones:
// their sweeps need its frontier, and a marking cycle needs the dirty rows after it.
func trimCycles(tx *state.Tx, control *gcpb.Control) {
	firstKept := control.ReleasedCycle - min(control.ReleasedCycle, retainedCycleCount)
	for _, cycle := range cycleTable.Scan(tx, state.NewKey(control.ReleasedCycle), nil) {
		if cycle.SinceCycle != 0 {
			firstKept = min(firstKept, cycle.SinceCycle)
		}
	}
	if firstKept <= control.TrimmedCycle+1 {
		return
	}
	for _, cycle := range cycleTable.Scan(tx, state.NewKey(control.TrimmedCycle+1), state.NewKey(firstKept)) {
		deleteCycle(tx, cycle.Id.Number)
	}
	namespace.TrimDirty(tx, firstKept)
	control.TrimmedCycle = firstKept - 1
}

// buildSweepPlan authorizes a sweep of the cycle, or its dry run.
func buildSweepPlan(reader state.Reader, request *protocol.GetSweepPlanRequest) (*protocol.SweepPlan, error) {
	control, cycle := getControl(reader), getCycle(reader, request.Cycle)
	switch {
	case cycle == nil:
		return nil, errcode.NotFound.Errorf("cycle=%d is not in the cycles table", request.Cycle)
	case request.Cycle > control.MarkedCycle, !cycle.DryRun && request.Cycle > control.ReleasedCycle:
		return nil, errcode.Conflict.Errorf("cycle=%d is not released", request.Cycle)
	case !cycle.DryRun && control.Paused:
		return nil, errcode.Conflict.Errorf("garbage collection is paused")
	}
	sinceClosed := frontierTable.Get(reader, state.NewKey(cycle.SinceCycle))
	if sinceClosed == nil && cycle.SinceCycle != 0 {
		// An empty frontier in its place would free every family that was not marked.
		return nil, errcode.NotFound.Errorf("since_cycle=%d of cycle=%d is not in the cycles table",
			cycle.SinceCycle, request.Cycle)
	}
	plan := &protocol.SweepPlan{
		Cycle:           cycle.Id,
		CatalogRevision: reader.Revision(),
		SinceCycle:      cycle.SinceCycle,
		Closed:          frontierTable.Get(reader, state.NewKey(request.Cycle)).Content,
		SinceClosed:     sinceClosed.GetContent(),
		ShardCount:      cycle.ShardCount,
		DryRun:          cycle.DryRun,
	}
	for _, family := range listSkippedFamilies(reader, request.Cycle) {
		plan.SkippedFamilies = append(plan.SkippedFamilies, uint64(family))
	}
	return plan, nil
}
