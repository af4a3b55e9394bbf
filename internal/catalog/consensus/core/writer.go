package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
)

// maxQueuedWrites bounds the memory of a replica whose disk has stalled.
const maxQueuedWrites = 4096

// write is one step of the ordered log pipeline. Without mustSync, it only waits for the writes before it.
type write struct {
	mustSync bool
	state    raftlog.State
	entries  []*raftpb.Entry
	// base, if set, discards the log, which then continues after that position.
	base *position
	// snapshot, if set, describes the staged snapshot, which is installed at base before the log is reset.
	snapshot *consensuspb.Metadata
	// invalidatesMarker replaces the log write with the invalidation of the restart marker.
	invalidatesMarker bool
	// localState, if set, replaces the log write with that of an encoded consensuspb.LocalState.
	localState []byte
	// isStale is that of raftlog.Batch.
	isStale bool

	// messages are released, and onDurable is called, once this write and all earlier ones are durable.
	messages  []heldMessage
	onDurable func()
}

func (w *write) isExclusive() bool {
	return w.base != nil || w.invalidatesMarker || w.localState != nil
}

// writer groups the writes that accumulate during one fsync into the next.
type writer struct {
	queued []*write
	// active is the group in progress, which began at startTime.
	active    []*write
	startTime time.Duration
	// retry is set while the active group waits for free space.
	retry func()
}

// hasChanges reports whether a write that is not complete changes the log.
func (w *writer) hasChanges() bool {
	mustSync := func(pending *write) bool { return pending.mustSync }
	return slices.ContainsFunc(w.active, mustSync) || slices.ContainsFunc(w.queued, mustSync)
}

func (n *Engine) enqueueWrite(w *write) {
	w.state = n.state
	n.writer.queued = append(n.writer.queued, w)
}

// enqueueAppend queues a MsgStorageAppend. A change of only the commit index is stored with the next record.
func (n *Engine) enqueueAppend(message *raftpb.Message, mustSync bool) {
	w := &write{mustSync: mustSync, entries: message.Entries, messages: n.holdMessages(message.Responses)}
	if snapshot := message.Snapshot; snapshot != nil {
		metadata, err := consensuspb.DecodeMetadata(snapshot.Data)
		assertNoError(err)
		w.mustSync, w.snapshot, w.base = true, metadata, &position{metadata.AppliedTerm, snapshot.Metadata.GetIndex()}
		n.lastIndex = w.base.index
		n.applier.restart(*w.base, metadata.Membership)
	}
	for _, entry := range w.entries {
		n.lastIndex = entry.GetIndex()
		if entry.GetType() == raftpb.EntryNormal {
			n.config.Machine.Prefetch(entry.Data)
		}
	}
	if w.mustSync || len(w.messages) > 0 {
		n.enqueueWrite(w)
	}
}

// flushWrites starts the next group of writes. It returns true if that group needed no I/O and has completed.
func (n *Engine) flushWrites() bool {
	w := &n.writer
	if len(w.active) > 0 || len(w.queued) == 0 {
		return false
	}
	first, count := w.queued[0], 1
	for first.mustSync && !first.isExclusive() && count < len(w.queued) && !w.queued[count].isExclusive() {
		count++
	}
	w.active = slices.Clone(w.queued[:count])
	w.queued = slices.Delete(w.queued, 0, count)
	w.startTime = n.env.Now()
	switch {
	case first.invalidatesMarker:
		n.submitWriteStep(LogQueue, "invalidate the restart marker", n.config.Log.Invalidate, n.releaseWrites)
	case first.localState != nil:
		store := func() error { return n.config.Log.WriteLocalState(first.localState) }
		n.submitWriteStep(LogQueue, "store the generations", store, n.releaseWrites)
	case first.snapshot != nil:
		n.submitWriteStep(ApplyQueue, "install a snapshot", n.config.Machine.InstallSnapshot, n.submitBatch)
	case first.mustSync:
		n.submitBatch()
	default:
		n.releaseWrites()
		return true
	}
	return false
}

func (n *Engine) submitBatch() {
	batch := mergeWrites(n.writer.active)
	n.submitWriteStep(LogQueue, "write the Raft log", func() error { return n.config.Log.Write(batch) }, func() {
		n.recordBatch(n.writer.active[0], batch)
		n.releaseWrites()
	})
}

// submitWriteStep runs one operation of the active group. A full disk stalls the group instead of ending the process.
func (n *Engine) submitWriteStep(queue Queue, operation string, run func() error, onSuccess func()) {
	n.env.Submit(queue, Task{Run: run, Complete: func(err error, elapsed time.Duration) {
		switch {
		case err == nil:
			n.monitor.writeLatencies = append(n.monitor.writeLatencies, elapsed)
			onSuccess()
		case queue == LogQueue && fulldisk.IsNoSpace(err):
			n.writer.retry = func() { n.submitWriteStep(queue, operation, run, onSuccess) }
		default:
			n.recordFailure(operation, err)
		}
	}})
}

func (n *Engine) retryWrite() {
	if retry := n.writer.retry; retry != nil {
		n.writer.retry = nil
		retry()
	}
}

func mergeWrites(writes []*write) raftlog.Batch {
	var batch raftlog.Batch
	for _, w := range writes {
		batch.State, batch.IsStale = w.state, w.isStale
		if w.base != nil {
			batch.ResetIndex = w.base.index + 1
		}
		if len(batch.Entries) > 0 && len(w.entries) > 0 {
			firstIndex := batch.Entries[0].GetIndex()
			batch.Entries = batch.Entries[:max(w.entries[0].GetIndex(), firstIndex)-firstIndex]
		}
		batch.Entries = append(batch.Entries, w.entries...)
	}
	return batch
}

// recordBatch mirrors a durable batch in memory.
func (n *Engine) recordBatch(first *write, batch raftlog.Batch) {
	s := n.storage
	if first.snapshot != nil {
		s.applied, s.membership = *first.base, first.snapshot.Membership
		n.statistics.SnapshotCount++
		n.config.Logger.Info("installed a snapshot", "index", s.applied.index)
	}
	if first.base != nil {
		s.resetEntries(*first.base)
	}
	s.appendEntries(batch.Entries)
	n.applier.backlogSize += measureEntries(batch.Entries)
	if batch.State.Term != s.state.Term || batch.State.Vote != s.state.Vote {
		n.election.observeDurableVote(batch.State.Vote, n.env.Now()-n.writer.startTime)
	}
	s.state = batch.State
	n.statistics.SyncCount++
}

func (n *Engine) releaseWrites() {
	writes := n.writer.active
	n.writer.active = nil
	for _, w := range writes {
		n.releaseMessages(w.messages)
		if w.onDurable != nil {
			w.onDurable()
		}
	}
}
