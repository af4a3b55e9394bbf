package core

import (
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
)

// maxCheckpointCount bounds the log at 48 times Config.MaxLogSize while a follower catches up from an image. That must
// hold the entries of peak load during the transfer of the largest catalog (journal/metadata-scale.md).
const maxCheckpointCount = 96

// truncation bounds the log. A checkpoint is an index up to which the state machine is durable; there is one for each
// half of Config.MaxLogSize. The log begins at the checkpoint before the last, so a follower can lag by that half.
type truncation struct {
	engine *Engine
	// checkpoints is ascending, and holds those to which the log has not been truncated.
	checkpoints []checkpoint
	// appliedSize is the size of the entries that were applied since the last checkpoint.
	appliedSize int
	// recycledPaddingSize is the log's padding size when segments were last recycled for their padding.
	recycledPaddingSize int64
	isRunning           bool
	// isLowOnSpace is true if the last task failed for lack of space.
	isLowOnSpace bool
}

type checkpoint struct {
	index uint64
	// size is that of the entries since the previous checkpoint.
	size int
}

// maintainLog starts a checkpoint or the recycling of segments, if one is due.
func (t *truncation) maintainLog() {
	n := t.engine
	baseIndex := n.storage.getBaseIndex()
	switch {
	case t.isRunning || n.raft == nil:
	case t.appliedSize >= n.config.MaxLogSize/2:
		index, size := n.storage.applied.index, t.appliedSize
		t.submitMaintenance("sync the state machine", n.config.Machine.Sync, func() {
			t.checkpoints, t.appliedSize = append(t.checkpoints, checkpoint{index, size}), t.appliedSize-size
			t.truncateLog()
			t.recycleSegments(n.storage.getBaseIndex())
		})
	case n.config.Log.GetPaddingSize()-t.recycledPaddingSize >= int64(n.config.MaxLogSize/2):
		t.recyclePaddedSegments()
	case n.config.Log.NeedsMaintenance(baseIndex):
		t.recycleSegments(baseIndex)
	}
}

// recyclePaddedSegments bounds the disk space of small records. Their entries stay in memory for the followers.
func (t *truncation) recyclePaddedSegments() {
	n := t.engine
	index, paddingSize := n.storage.applied.index, n.config.Log.GetPaddingSize()
	t.submitMaintenance("sync the state machine", n.config.Machine.Sync, func() {
		t.recycledPaddingSize = paddingSize
		t.recycleSegments(min(index, n.storage.applied.index))
	})
}

func (t *truncation) recycleSegments(baseIndex uint64) {
	t.submitMaintenance("recycle log segments", func() error { return t.engine.config.Log.Maintain(baseIndex) }, func() {})
}

func (t *truncation) submitMaintenance(operation string, run func() error, onSuccess func()) {
	t.isRunning = true
	t.engine.env.Submit(MaintenanceQueue, Task{Run: run, Complete: func(err error, _ time.Duration) {
		t.isRunning, t.isLowOnSpace = false, fulldisk.IsNoSpace(err)
		if err == nil {
			onSuccess()
		} else if !t.isLowOnSpace {
			t.engine.recordFailure(operation, err)
		}
	}})
}

func (t *truncation) truncateLog() {
	retainedIndex := min(t.findRetainedIndex(), t.findLaggingIndex())
	for len(t.checkpoints) > maxCheckpointCount || len(t.checkpoints) > 1 && t.checkpoints[0].index <= retainedIndex {
		if index := t.checkpoints[0].index; index > t.engine.storage.getBaseIndex() {
			t.engine.storage.compactEntries(index)
		}
		t.checkpoints = t.checkpoints[1:]
	}
}

// findRetainedIndex returns the lowest log end of the followers that are catching up from an image. Without their
// entries, a transfer that outlasts one truncation would be followed by another transfer, indefinitely.
func (t *truncation) findRetainedIndex() uint64 {
	n := t.engine
	retainedIndex := uint64(math.MaxUint64)
	if !n.election.isLeader() {
		return retainedIndex
	}
	for _, p := range n.peers.known {
		match := n.getProgress(p.raftID).Match
		index := max(p.imageIndex, match)
		if match >= max(p.imageIndex, n.monitor.getEarlierCommit()) || index < n.storage.getBaseIndex() {
			p.imageIndex = 0
		}
		if p.imageIndex != 0 && n.env.Now() < p.upDeadline {
			retainedIndex = min(retainedIndex, index)
		}
	}
	return retainedIndex
}

// findLaggingIndex returns the lowest applied index among the other members that can catch up from at most
// Config.GetCatchUpLogSize more bytes of this log. Followers keep those entries too, because the absent member is
// often the last leader.
func (t *truncation) findLaggingIndex() uint64 {
	n := t.engine
	laggingIndex := uint64(math.MaxUint64)
	if n.monitor.isDiskFull || n.config.GetCatchUpLogSize == nil {
		return laggingIndex
	}
	var lowestIndex uint64
	remainingSize := n.config.GetCatchUpLogSize()
	for _, earlier := range slices.Backward(t.checkpoints[:len(t.checkpoints)-1]) {
		if remainingSize -= earlier.size; remainingSize < 0 {
			lowestIndex = earlier.index
			break
		}
	}
	lowestIndex = max(lowestIndex, n.storage.getBaseIndex())
	for _, p := range n.peers.known {
		if p.appliedIndex >= lowestIndex && n.storage.membership.FindByAddress(p.address) != nil {
			laggingIndex = min(laggingIndex, p.appliedIndex)
		}
	}
	return laggingIndex
}
