package store

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// SweepPlan holds the catalog's inputs to the sweep of one released cycle.
type SweepPlan struct {
	// Cycle marked the families that changed after SinceCycle. SinceCycle 0 is a full pass, which ignores Marked and
	// SinceClosed.
	Cycle, SinceCycle uint64
	// Closed and SinceClosed are the frontiers of the two cycles.
	Closed, SinceClosed frontier.Set
	// Marked and Skipped are in ascending order.
	Marked, Skipped []block.FamilyID
	// DryRun computes the result and changes nothing.
	DryRun bool
	// LastLease is the highest lease that had been issued at some time after Open, or 0 if that is unknown.
	LastLease block.LeaseID
}

// SweepResult counts the effects of a sweep.
type SweepResult struct {
	// FreedCount and FreedBytes count the deleted blocks, without the deleted missing rows.
	FreedCount, FreedBytes int64
	// AddedMissingCount counts the live blocks that had no row.
	AddedMissingCount int64
}

// isDeadUnlessLive is the test of R10, apart from its last term.
func (p *SweepPlan) isDeadUnlessLive(key block.Key) bool {
	if _, isSkipped := slices.BinarySearch(p.Skipped, key.Family); isSkipped || !p.Closed.Contains(key.Transaction) {
		return false
	}
	_, isMarked := slices.BinarySearch(p.Marked, key.Family)
	return isMarked || p.SinceCycle == 0 || !p.SinceClosed.Contains(key.Transaction)
}

// Sweep deletes a replica's dead rows, adds a missing row for each live key that has none, and advances its sweep state
// (R10). These changes are atomic and visible on return, and durable after Flush. Reclaim frees the space.
//
// live yields the partition's live keys in ascending order, possibly with duplicates. If it yields an error, nothing
// changes. Sweep returns errcode.Conflict unless the swept cycle is at least plan.SinceCycle and below plan.Cycle.
func (m *replicaMaintainer) Sweep(
	partition block.PartitionID, plan SweepPlan, live iter.Seq2[block.Key, error],
) (result SweepResult, err error) {
	err = m.runMaintenance(func() error {
		sweep, err := m.prepareSweep(partition, plan)
		if err != nil {
			return err
		}
		return m.scanThenEdit(partition,
			func(cursor *index.Cursor) error { return sweep.mergeLiveKeys(cursor, live) },
			func(e *edit, scan *partitionScan) {
				result = sweep.includeConcurrentWrites(scan)
				if !plan.DryRun {
					sweep.apply(e)
					m.disk.counters.sweptBlocks.Add(result.FreedCount)
					m.disk.counters.sweptBytes.Add(result.FreedBytes)
				}
			})
	})
	return result, err
}

// replicaSweep is the sweep of one replica in progress.
type replicaSweep struct {
	disk    *disk
	plan    SweepPlan
	replica *replica
	// isIncremental means that only the families in plan.Marked and recentFamilies, both sorted, can have dead rows.
	isIncremental  bool
	recentFamilies []block.FamilyID

	deadRows []keyedRow
	// absentKeys are the live keys with no row, in ascending order.
	absentKeys []block.Key
	// nextRecentFamilies have a surviving row whose transaction is not in nextSinceClosed, the frontier of nextSinceCycle.
	nextRecentFamilies map[block.FamilyID]struct{}
	nextSinceCycle     uint64
	nextSinceClosed    frontier.Set
}

func (m *replicaMaintainer) prepareSweep(partition block.PartitionID, plan SweepPlan) (*replicaSweep, error) {
	if !slices.IsSorted(plan.Marked) || !slices.IsSorted(plan.Skipped) {
		return nil, errcode.InvalidArgument.Errorf("the marked or skipped families of cycle=%d are not sorted", plan.Cycle)
	}
	m.tables.mutex.Lock()
	defer m.tables.mutex.Unlock()
	r := m.tables.replicas[partition]
	if r == nil {
		return nil, m.disk.newNoReplicaError(errcode.NotFound, partition)
	}
	if swept := r.state.Cycle; swept < plan.SinceCycle || swept >= plan.Cycle {
		return nil, errcode.Conflict.Errorf("partition %d has swept_cycle=%d and cannot sweep cycle=%d with since_cycle=%d",
			partition, swept, plan.Cycle, plan.SinceCycle)
	}
	sweep := &replicaSweep{
		disk:               m.disk,
		plan:               plan,
		replica:            r,
		isIncremental:      r.recentFamilies != nil && plan.SinceCycle >= r.recentSinceCycle,
		recentFamilies:     slices.Sorted(maps.Keys(r.recentFamilies)),
		nextRecentFamilies: map[block.FamilyID]struct{}{},
		nextSinceCycle:     plan.SinceCycle,
		nextSinceClosed:    plan.SinceClosed,
	}
	if plan.SinceCycle == 0 {
		// Relative to cycle 0, every family would be recent.
		sweep.nextSinceCycle, sweep.nextSinceClosed = plan.Cycle, plan.Closed
	}
	return sweep, nil
}

// mergeLiveKeys finds the dead rows and the absent keys of a snapshot.
func (w *replicaSweep) mergeLiveKeys(cursor *index.Cursor, live iter.Seq2[block.Key, error]) error {
	cursor.Seek(block.Key{})
	var previous block.Key
	for key, err := range live {
		if err != nil {
			return err
		}
		if key.Partition != w.replica.partition || key.Compare(previous) < 0 {
			return errcode.InvalidArgument.Errorf("live block %s after %s is out of order or not in partition %d",
				key, previous, w.replica.partition)
		}
		if key == previous {
			continue
		}
		previous = key
		w.testRowsBefore(cursor, &key)
		if count := len(w.deadRows); count > 0 && w.deadRows[count-1].key.Compare(key) >= 0 {
			return w.disk.failInvariant("R10: cycle=%d frees a block at or after live block %s", w.plan.Cycle, key)
		}
		if cursor.IsValid && cursor.Key == key {
			w.keepRow(key)
			cursor.Next()
		} else {
			w.absentKeys = append(w.absentKeys, key)
		}
	}
	w.testRowsBefore(cursor, nil)
	return nil
}

// testRowsBefore tests the rows up to the next live key, or all remaining rows if nextLive is nil.
func (w *replicaSweep) testRowsBefore(cursor *index.Cursor, nextLive *block.Key) {
	for cursor.IsValid && (nextLive == nil || cursor.Key.Compare(*nextLive) < 0) {
		if family := w.findFamilyToTest(cursor.Key.Family); family != cursor.Key.Family {
			target := block.Key{Family: family, ID: block.ID{Partition: w.replica.partition}}
			if nextLive != nil && nextLive.Family < family {
				target = *nextLive
			}
			cursor.Seek(target)
			continue
		}
		if w.plan.isDeadUnlessLive(cursor.Key) {
			w.deadRows = append(w.deadRows, keyedRow{cursor.Key, cursor.Row})
		} else {
			w.keepRow(cursor.Key)
		}
		cursor.Next()
	}
}

// findFamilyToTest returns the lowest family from first on that may have dead rows, or the highest possible ID.
func (w *replicaSweep) findFamilyToTest(first block.FamilyID) block.FamilyID {
	if !w.isIncremental {
		return first
	}
	lowest := block.FamilyID(math.MaxUint64)
	for _, families := range [][]block.FamilyID{w.plan.Marked, w.recentFamilies} {
		if position, _ := slices.BinarySearch(families, first); position < len(families) {
			lowest = min(lowest, families[position])
		}
	}
	return lowest
}

func (w *replicaSweep) keepRow(key block.Key) {
	if !w.nextSinceClosed.Contains(key.Transaction) {
		w.nextRecentFamilies[key.Family] = struct{}{}
	}
}

// includeConcurrentWrites updates the findings to what a scan of the current rows would give, and counts them.
func (w *replicaSweep) includeConcurrentWrites(scan *partitionScan) SweepResult {
	for _, inserted := range scan.insertedRows {
		// The snapshot lacks this row, so it is live exactly if it was found absent.
		_, isLive := slices.BinarySearchFunc(w.absentKeys, inserted.key, block.Key.Compare)
		if !isLive && w.plan.isDeadUnlessLive(inserted.key) {
			w.deadRows = append(w.deadRows, inserted)
		} else {
			w.keepRow(inserted.key)
		}
	}
	w.absentKeys = scan.removeInsertedKeys(w.absentKeys)
	result := SweepResult{AddedMissingCount: int64(len(w.absentKeys))}
	for position := range w.deadRows {
		dead := &w.deadRows[position]
		dead.row = scan.getCurrentRow(*dead)
		if dead.row.Status == index.Present && !w.replica.suspects[dead.key] {
			result.FreedCount++
			result.FreedBytes += int64(dead.row.Pointer.Length)
		}
	}
	return result
}

func (w *replicaSweep) apply(e *edit) {
	r := w.replica
	r.recentFamilies, r.recentSinceCycle = w.nextRecentFamilies, w.nextSinceCycle
	previous := r.state.DiscardBeforeEra(block.GetCycleEra(w.plan.Cycle))
	next := previous.Advance(w.plan.Cycle, w.plan.Closed, w.plan.Skipped).LimitSize()
	for _, dead := range w.deadRows {
		w.disk.assertSweepable(dead.key, &w.plan, next)
		e.replaceRow(dead.key, dead.row, index.Row{})
	}
	e.addMissingRows(w.absentKeys)
	r.IsUnaudited = false
	e.tables.lastEarlierLease = cmp.Or(e.tables.lastEarlierLease, w.plan.LastLease)
	e.setSweepState(r, next)
}
