package store

import (
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// These assertions repeat the rules of docs/internals/rules.md where bytes are freed. A violation takes the store
// offline, after which no edit becomes durable and so nothing is deallocated.

func (d *disk) failInvariant(format string, arguments ...any) error {
	return d.index.Fail(fmt.Errorf("invariant violated: "+format, arguments...))
}

// assertSweepable checks a row that the sweep of plan deletes. next is the replica's sweep state afterwards.
func (d *disk) assertSweepable(key block.Key, plan *SweepPlan, next frontier.SweepState) {
	_, isSkipped := slices.BinarySearch(plan.Skipped, key.Family)
	_, isMarked := slices.BinarySearch(plan.Marked, key.Family)
	isUnexamined := plan.SinceCycle != 0 && !isMarked && plan.SinceClosed.Contains(key.Transaction)
	if isSkipped || isUnexamined || !plan.Closed.Contains(key.Transaction) {
		_ = d.failInvariant("R10: cycle=%d frees block %s with is_skipped=%t is_marked=%t is_closed=%t",
			plan.Cycle, key, isSkipped, isMarked, plan.Closed.Contains(key.Transaction))
	} else if !next.Covers(key) {
		_ = d.failInvariant("R11: cycle=%d frees block %s, which its sweep state does not cover", plan.Cycle, key)
	}
}

// assertReplaceable checks a write that frees the record of oldRow, if it has one. The caller holds tables.mutex.
func (t *tables) assertReplaceable(kind writeKind, b Block, oldRow index.Row) {
	if kind == writeFill && !t.needsFill(b.Key(), oldRow) {
		_ = t.disk.failInvariant("R12: repair fills block %s, which has no missing row", b.Key())
	} else if oldRow.Status == index.Present && oldRow.Pointer != b.Pointer {
		_ = t.disk.failInvariant("R1: block %s is replaced with another content", b.Key())
	}
}

// assertDroppable checks the deletion of a whole replica. The caller holds tables.mutex.
func (m *replicaMaintainer) assertDroppable(partition block.PartitionID) {
	if role := m.tables.roles[partition]; role.isMember {
		_ = m.disk.failInvariant("R13: a member drops partition=%d at generation=%d", partition, role.generation)
	}
}

// checkPunchable checks that the dead extents of a segment leave room for the records that rows reference.
func (d *disk) checkPunchable(id segment.ID, space segment.Space) error {
	var liveBytes int64
	for _, extent := range space.ListLiveExtents() {
		liveBytes += extent.Length()
	}
	if liveBytes < space.UsedBytes {
		return d.failInvariant("segment=%d has live_bytes=%d, below used_bytes=%d", id, liveBytes, space.UsedBytes)
	}
	return nil
}
