package repair

import (
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// progress is what a replica's goroutine has established, for the heartbeat loop and the handlers to read.
type progress struct {
	// generation is the latest one that the store has adopted, in any role.
	generation uint64
	// sync is replaced and never modified.
	sync *protocol.SyncResult
	// isSyncRequested asks for a periodic sync.
	isSyncRequested bool

	// The latest sync found, at sweptCycle, deadCount missing rows that are dead on a peer and unavailableCount that no
	// peer has. A later sweep invalidates both.
	sweptCycle                  uint64
	deadCount, unavailableCount int64
	// inFlightCount is the number of rows that a current member is adding or fetching. By R5 it has every acknowledged
	// block, so they belong to puts in flight or to failed puts, and are not reported as missing.
	inFlightCount int64
}

// hasUnexplainedMissingRows reports whether stored has missing rows that the latest sync did not account for.
func (p *progress) hasUnexplainedMissingRows(stored *store.Replica) bool {
	return stored.MissingCount > 0 &&
		(stored.SweepState.Cycle != p.sweptCycle || stored.MissingCount != p.deadCount+p.unavailableCount)
}

// isOutdated reports whether stored needs a sync. The first sweep after a restore voids the earlier tombstones, and a
// release waits for confirmations of that swept cycle.
func (p *progress) isOutdated(stored *store.Replica) bool {
	return p.hasUnexplainedMissingRows(stored) || stored.SweepState.GetEra() != block.GetCycleEra(p.sweptCycle) ||
		len(p.sync.GetConfirmations()) > 0 && stored.SweepState.Cycle != p.sweptCycle
}

// report is the comparable form of a protocol.PartitionReport.
type report struct {
	condition
	blockCount, liveBytes, copiedBytes int64
}

// condition is the part of a report whose changes the leader needs at once.
type condition struct {
	hasCopy, isUnaudited, isEmpty  bool
	writableGeneration             uint64
	sync                           *protocol.SyncResult
	missingCount, unavailableCount int64
}

// pollReport returns the replica's state. It wakes the replica if a sweep, a scrub or a read has added missing rows.
func (r *replica) pollReport() report {
	// Progress is read first: a sync result must not be paired with a missing count from before that sync.
	known := r.getProgress()
	stored, hasCopy := r.store.GetReplica(r.partition)
	if !hasCopy {
		return report{copiedBytes: r.copiedBytes.Load()}
	}
	if stored.IsMember && known.isOutdated(&stored) {
		r.wakeup.Notify()
	}
	result := report{blockCount: stored.BlockCount, liveBytes: stored.LiveBytes, copiedBytes: r.copiedBytes.Load()}
	result.hasCopy, result.sync = true, known.sync
	result.isUnaudited, result.isEmpty = stored.IsUnaudited, stored.BlockCount == 0
	if stored.IsMember {
		result.writableGeneration = stored.Generation
	}
	result.missingCount = max(stored.MissingCount-known.inFlightCount, 0)
	if stored.SweepState.Cycle == known.sweptCycle {
		result.missingCount = max(result.missingCount-known.deadCount, 0)
		result.unavailableCount = min(known.unavailableCount, result.missingCount)
	}
	return result
}

func (r report) encode(subject *replica) *protocol.PartitionReport {
	return &protocol.PartitionReport{
		Store: uint64(subject.store.ID()), Partition: uint32(subject.partition),
		HasCopy: r.hasCopy, WritableGeneration: r.writableGeneration, Sync: r.sync,
		BlockCount: r.blockCount, LiveBytes: r.liveBytes, CopiedBytes: r.copiedBytes,
		MissingCount: r.missingCount, UnavailableCount: r.unavailableCount, IsUnaudited: r.isUnaudited,
	}
}
