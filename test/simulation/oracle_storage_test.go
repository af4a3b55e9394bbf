package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// storageOracle follows the index rows of every store, and checks each row that appears or disappears.
type storageOracle struct {
	*oracle
	views []*storeView
	// freedCycles holds the lowest cycle whose sweep freed each block on any store.
	freedCycles map[block.Key]uint64
	// putKeys holds the blocks that each store has acknowledged since its last inspection.
	putKeys map[block.StoreID][]block.Key
	// removals is indexed by server name.
	removals map[string]*removalRecord
	// damages are the faults that have destroyed data and have not been repaired.
	damages []*damageRecord
}

// storeView is the last known content of one disk. It outlives the processes that open the disk.
type storeView struct {
	server   string
	replicas map[block.PartitionID]*replicaView
	// hasTransientErrors means that reads of intact records fail.
	hasTransientErrors bool
}

type replicaView struct {
	summary replicaSummary
	// rows is false for a missing row.
	rows map[block.Key]bool
	// freedCycles holds the cycle in which this replica freed each block.
	freedCycles map[block.Key]uint64
}

// replicaSummary changes whenever the rows do.
type replicaSummary struct {
	incarnation, cycle       uint64
	blockCount, missingCount int64
}

func (s *storageOracle) addView(server string) *storeView {
	view := &storeView{server: server, replicas: map[block.PartitionID]*replicaView{}}
	s.views = append(s.views, view)
	return view
}

// inspectStores updates the views of one server's stores, and checks the blocks of which it has lost a copy.
func (s *storageOracle) inspectStores(views []*storeView, stores []*store.Store) {
	var lostKeys []block.Key
	for index, view := range views {
		if stores[index].Err() != nil {
			continue
		}
		// The view stays complete meanwhile, because inspectReplica may count copies.
		previous, current := view.replicas, map[block.PartitionID]*replicaView{}
		for _, replica := range stores[index].ListReplicas() {
			current[replica.Partition] = s.inspectReplica(view, stores[index], replica, previous[replica.Partition])
		}
		delete(s.putKeys, stores[index].ID())
		lostKeys = append(lostKeys, s.replaceReplicas(view, current)...)
	}
	slices.SortFunc(lostKeys, block.Key.Compare)
	for _, key := range lostKeys {
		s.protection.refresh()
		if record := s.protection.blocks[key]; record != nil && record.referenceCount > 0 {
			s.checkDurability(key)
		}
	}
}

// replaceReplicas sets view.replicas to current, and returns the blocks of which the store has lost its copy.
func (s *storageOracle) replaceReplicas(
	view *storeView, current map[block.PartitionID]*replicaView,
) (lostKeys []block.Key) {
	previous := view.replicas
	view.replicas = current
	for partition, old := range previous {
		if current[partition] == old {
			continue
		}
		s.countEventIf(current[partition] == nil && len(old.rows) > 0, eventReplicaDropped)
		for key, wasPresent := range old.rows {
			if wasPresent && !view.holdsBlock(key) {
				s.recordLostCopy(view.server, key)
				lostKeys = append(lostKeys, key)
			}
		}
	}
	return lostKeys
}

// inspectReplica returns old, which may be nil, if the replica has not changed.
func (s *storageOracle) inspectReplica(
	view *storeView, source *store.Store, replica store.Replica, old *replicaView,
) *replicaView {
	server := view.server
	areSuspectsIntact := view.hasTransientErrors &&
		!slices.ContainsFunc(s.damages, func(damage *damageRecord) bool { return damage.server == server })
	summary := summarizeReplica(replica)
	if old == nil {
		old = &replicaView{freedCycles: map[block.Key]uint64{}}
	} else if old.summary == summary || s.addPutRows(server, s.putKeys[source.ID()], replica, old) {
		return old
	}
	current := &replicaView{summary: summary, rows: make(map[block.Key]bool, len(old.rows)), freedCycles: old.freedCycles}
	if summary.cycle < old.summary.cycle {
		// A crash, an old disk or a rebuilt index has undone sweeps together with their tombstone.
		maps.DeleteFunc(current.freedCycles, func(_ block.Key, cycle uint64) bool { return cycle > summary.cycle })
		s.countEvent(eventSweepUndone)
	}
	if block.GetCycleEra(summary.cycle) > block.GetCycleEra(old.summary.cycle) {
		// The full pass of a new era replaces the tombstone (R11), and has none for a family that it skipped.
		maps.DeleteFunc(current.freedCycles, func(key block.Key, _ uint64) bool {
			_, isSkipped := replica.SweepState.Skipped[key.Family]
			return isSkipped
		})
	}
	for _, row := range mustSucceed(source.ListRows(replica.Partition, store.AllRows, block.Key{}, math.MaxInt)).Rows {
		current.rows[row.Key] = !row.IsMissing || row.IsSuspect && areSuspectsIntact
		s.checkNotSwept(server, row.Key, replica.SweepState, current)
		wasPresent, hadRow := old.rows[row.Key]
		s.countEventIf(hadRow && !wasPresent && !row.IsMissing, eventBlockRepaired)
	}
	// Rows that a restart loses without a sweep are damage, which checkDurability judges.
	if summary.incarnation == old.summary.incarnation || summary.cycle > old.summary.cycle && len(s.damages) == 0 {
		for key, wasPresent := range old.rows {
			if _, hasRow := current.rows[key]; !hasRow {
				s.recordFree(server, key, current)
				s.countEventIf(!wasPresent, eventMissingRowSwept)
				s.countEventIf(summary.cycle > old.summary.cycle+1, eventLateSweep)
			}
		}
	}
	return current
}

func summarizeReplica(replica store.Replica) replicaSummary {
	return replicaSummary{replica.Incarnation, replica.SweepState.Cycle, replica.BlockCount, replica.MissingCount}
}

// addPutRows updates view without a listing, and returns true, if putKeys explain the whole change of the summary.
func (s *storageOracle) addPutRows(server string, putKeys []block.Key, replica store.Replica, view *replicaView) bool {
	added := map[block.Key]bool{}
	for _, key := range putKeys {
		if _, hasRow := view.rows[key]; !hasRow && key.Partition == replica.Partition {
			added[key] = true
		}
	}
	expected := view.summary
	if expected.blockCount += int64(len(added)); expected != summarizeReplica(replica) {
		return false
	}
	view.summary = expected
	for key := range added {
		view.rows[key] = true
		s.checkNotSwept(server, key, replica.SweepState, view)
	}
	return true
}

func (s *storageOracle) recordFree(server string, key block.Key, replica *replicaView) {
	s.protection.refresh()
	cycle := replica.summary.cycle
	if record := s.protection.blocks[key]; record != nil && (record.referenceCount > 0 || s.Now() < record.retainUntil) {
		s.Failf("promises 3 and 4: %s freed block %s in cycle=%d, with reference_count=%d and a grace period until time=%s",
			server, key, cycle, record.referenceCount, record.retainUntil)
	}
	replica.freedCycles[key] = cycle
	s.freedCycles[key] = min(cycle, cmp.Or(s.freedCycles[key], cycle))
	s.countEvent(eventBlockFreed)
}

// checkNotSwept checks a row against the sweeps of its own replica, and of all others up to the same cycle.
func (s *storageOracle) checkNotSwept(
	server string, key block.Key, sweepState frontier.SweepState, replica *replicaView,
) {
	cycle, wasFreed := s.freedCycles[key]
	if !wasFreed {
		return
	}
	_, wasFreedHere := replica.freedCycles[key]
	_, isSkipped := sweepState.Skipped[key.Family]
	if wasFreedHere || cycle <= sweepState.Cycle && !isSkipped {
		s.Failf("R11: %s has a row at swept_cycle=%d for block %s, which cycle=%d freed",
			server, sweepState.Cycle, key, cycle)
	}
}

func (v *storeView) holdsBlock(key block.Key) bool {
	replica := v.replicas[key.Partition]
	return replica != nil && replica.rows[key]
}

// listHolders returns the distinct servers, up or down, that have a copy of a block.
func (s *storageOracle) listHolders(key block.Key) []string {
	var servers []string
	for _, view := range s.views {
		if view.holdsBlock(key) {
			servers = append(servers, view.server)
		}
	}
	return slices.Compact(servers)
}

func (s *storageOracle) listReachableKeys() map[block.Key]bool {
	reachable := map[block.Key]bool{}
	for _, file := range s.namespace.getCurrent() {
		for _, record := range s.protection.versions[file.version].blocks {
			reachable[record.key] = true
		}
	}
	return reachable
}

// findGarbage returns an error if a server other than exemptServer has a row that is not in reachable.
func (s *storageOracle) findGarbage(reachable map[block.Key]bool, exemptServer string) error {
	for _, view := range s.views {
		for _, replica := range view.replicas {
			for key := range replica.rows {
				if !reachable[key] && view.server != exemptServer {
					return fmt.Errorf("%s has a row for unreachable block %s at swept_cycle=%d",
						view.server, key, replica.summary.cycle)
				}
			}
		}
	}
	return nil
}

// compareWithNamespace returns an error unless the stores hold exactly three copies of each block of the current
// versions, and no other row.
func (s *storageOracle) compareWithNamespace() error {
	reachable, rowCount := s.listReachableKeys(), 0
	if err := s.findGarbage(reachable, ""); err != nil {
		return err
	}
	for _, view := range s.views {
		for _, replica := range view.replicas {
			rowCount += len(replica.rows)
		}
	}
	for key := range reachable {
		if holders := s.listHolders(key); len(holders) != block.ReplicaCount {
			return fmt.Errorf("reachable block %s is on %v", key, holders)
		}
	}
	if rowCount != block.ReplicaCount*len(reachable) {
		return fmt.Errorf("the stores have %d rows for %d reachable blocks", rowCount, len(reachable))
	}
	return nil
}
