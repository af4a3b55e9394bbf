package gc

import (
	"cmp"
	"iter"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
)

// A purge frees blocks only once its family is marked whole. For a large family, that waits for the next complete
// cycle, which defers nothing. A deferral only keeps garbage, so the leader alone decides it
// (journal/deferred-marks.md).
const (
	// maxSmallFamilyVersions bounds the versions from before S that a purge makes the next cycle mark.
	maxSmallFamilyVersions = 1000
	// At most maxDeferringCycles cycles lie between two complete ones.
	maxDeferringCycles = 5
	// maxDeferredFamilies bounds the rows that one BeginCycle or PlanCycle writes.
	maxDeferredFamilies = 20_000
	// maxCompleteAge is the deadline of deleted space. No cycle defers once the last complete one is that old.
	maxCompleteAge = 24 * time.Hour
	// No cycle defers once the stores have grown by 1/maxGrowthDivisor of their free space since the last complete one.
	maxGrowthDivisor = 8
)

// Space is that of all stores.
type Space struct {
	UsedBytes, CapacityBytes int64
	IsNearlyFull             bool
}

// spaceGrowth bounds the garbage that deferrals keep by the space for it. Six cycles of it do not fit if the cycles are
// slow, or the uploads are fast for the cluster's size.
type spaceGrowth struct {
	// leastUsedBytes is the minimum at the start of completeCycle and of the later cycles, as far as this leader saw.
	leastUsedBytes int64
	completeCycle  uint64
	// previousUsedBytes is from the previous call, or 0.
	previousUsedBytes int64
}

// isSpaceLow is called before each cycle.
func (g *spaceGrowth) isSpaceLow(space Space, completeCycle uint64) bool {
	if g.completeCycle != completeCycle {
		g.leastUsedBytes, g.completeCycle = g.previousUsedBytes, completeCycle
	}
	g.leastUsedBytes = min(cmp.Or(g.leastUsedBytes, space.UsedBytes), space.UsedBytes)
	g.previousUsedBytes = space.UsedBytes
	return space.IsNearlyFull ||
		(space.UsedBytes-g.leastUsedBytes)*maxGrowthDivisor > max(space.CapacityBytes-space.UsedBytes, 0)
}

// mayDeferMarks is false for a cycle that was requested, and if a later cycle would free the space too late.
func mayDeferMarks(reader state.Reader, control *gcpb.Control, cycle *gcpb.Cycle) bool {
	current, complete := namespace.GetSettings(reader), getCycle(reader, control.CompleteCycle)
	// If slow marks delay the cycles, fewer of them defer.
	spareCount := min(current.CountSpareCycles(), maxDeferringCycles)
	epochCount := (spareCount + 1) * current.CountEpochs(current.GetCycleSpacing())
	return control.Request == nil && cycle.SinceCycle != 0 && complete != nil &&
		cycle.Id.Number <= control.CompleteCycle+spareCount &&
		cycle.Epoch < complete.Epoch+epochCount && measureCompleteAge(control, cycle.BeginTime) < maxCompleteAge
}

// measureCompleteAge returns the calendar time from control.CompleteTime to now, or 0. Unlike an age in epochs, it
// includes the outages of the catalog.
func measureCompleteAge(control *gcpb.Control, now int64) time.Duration {
	return time.Duration(now - cmp.Or(control.CompleteTime, now))
}

// endDeferrals makes the next cycle a complete one. As its dirty rows, the deferred families are also marked by each
// later cycle that follows an earlier S.
func endDeferrals(tx *state.Tx, control *gcpb.Control) {
	for key := range deferredTable.Scan(tx, nil, nil) {
		namespace.MarkDirty(tx, block.FamilyID(key.Uint64(0)))
		deferredTable.Delete(tx, key)
	}
	control.CompleteCycle, control.DeferredFamilyCount = namespace.GetNextCycle(tx), 0
}

// deferrals are those of a marking cycle. They do not change once it is planned.
type deferrals struct {
	reader state.Reader
	cycle  *gcpb.Cycle
	// While the cycle is being planned, up to maxAddedCount families with more than maxSmallVersions are added.
	maxAddedCount, maxSmallVersions int
	added                           []uint64
}

func (d *deferrals) allowAdditions(maxSmallVersions int) {
	d.maxAddedCount = maxDeferredFamilies - int(getControl(d.reader).DeferredFamilyCount)
	d.maxSmallVersions = maxSmallVersions
}

// isDeferred is called once for each family that has purged versions.
func (d *deferrals) isDeferred(
	family block.FamilyID, firstNewVersion uint64, scanFamily func(namespace.VersionKey) iter.Seq[namespace.VersionRoot],
) bool {
	if !d.cycle.MayDefer {
		return false
	}
	if deferredTable.Has(d.reader, state.NewKey(uint64(family))) {
		return true
	}
	if len(d.added) >= d.maxAddedCount {
		return false
	}
	oldCount := 0
	for version := range scanFamily(namespace.VersionKey{Family: family}) {
		if version.Version >= firstNewVersion {
			break
		}
		if oldCount++; oldCount > d.maxSmallVersions {
			d.added = append(d.added, uint64(family))
			return true
		}
	}
	return false
}
