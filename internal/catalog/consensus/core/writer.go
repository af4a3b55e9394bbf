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
	engine *Engine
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

func (w *writer) enqueueWrite(pending *write) {
	pending.state = w.engine.state
	w.queued = append(w.queued, pending)
}

// enqueueAppend queues a MsgStorageAppend. A change of only the commit index is stored with the next record.
func (w *writer) enqueueAppend(message *raftpb.Message, mustSync bool) {
	n := w.engine
	pending := &write{mustSync: mustSync, entries: message.Entries, messages: n.router.holdMessages(message.Responses)}
	if snapshot := message.Snapshot; snapshot != nil {
		metadata, err := consensuspb.DecodeMetadata(snapshot.Data)
		assertNoError(err)
		pending.mustSync, pending.snapshot = true, metadata
		pending.base = &position{metadata.AppliedTerm, snapshot.Metadata.GetIndex()}
		n.lastIndex = pending.base.index
		n.applier.restart(*pending.base, metadata.Membership)
	}
	for _, entry := range pending.entries {
		n.lastIndex = entry.GetIndex()
		if entry.GetType() == raftpb.EntryNormal {
			n.config.Machine.Prefetch(entry.Data)
		}
	}
	if pending.mustSync || len(pending.messages) > 0 {
		w.enqueueWrite(pending)
	}
}

// flushWrites starts the next group of writes. It returns true if that group needed no I/O and has completed.
func (w *writer) flushWrites() bool {
	n := w.engine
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
		w.submitWriteStep(LogQueue, "invalidate the restart marker", n.config.Log.Invalidate, w.releaseWrites)
	case first.localState != nil:
		store := func() error { return n.config.Log.WriteLocalState(first.localState) }
		w.submitWriteStep(LogQueue, "store the generations", store, w.releaseWrites)
	case first.snapshot != nil:
		w.submitWriteStep(ApplyQueue, "install a snapshot", n.config.Machine.InstallSnapshot, w.submitBatch)
	case first.mustSync:
		w.submitBatch()
	default:
		w.releaseWrites()
		return true
	}
	return false
}

func (w *writer) submitBatch() {
	batch := mergeWrites(w.active)
	w.submitWriteStep(LogQueue, "write the Raft log", func() error { return w.engine.config.Log.Write(batch) }, func() {
		w.recordBatch(w.active[0], batch)
		w.releaseWrites()
	})
}

// submitWriteStep runs one operation of the active group. A full disk stalls the group instead of ending the process.
func (w *writer) submitWriteStep(queue Queue, operation string, run func() error, onSuccess func()) {
	n := w.engine
	n.env.Submit(queue, Task{Run: run, Complete: func(err error, elapsed time.Duration) {
		switch {
		case err == nil:
			n.monitor.writeLatencies = append(n.monitor.writeLatencies, elapsed)
			onSuccess()
		case queue == LogQueue && fulldisk.IsNoSpace(err):
			w.retry = func() { w.submitWriteStep(queue, operation, run, onSuccess) }
		default:
			n.recordFailure(operation, err)
		}
	}})
}

func (w *writer) retryWrite() {
	if retry := w.retry; retry != nil {
		w.retry = nil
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
func (w *writer) recordBatch(first *write, batch raftlog.Batch) {
	n := w.engine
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
		n.election.observeDurableVote(batch.State.Vote, n.env.Now()-w.startTime)
	}
	s.state = batch.State
	n.statistics.SyncCount++
}

func (w *writer) releaseWrites() {
	writes := w.active
	w.active = nil
	for _, pending := range writes {
		w.engine.router.releaseMessages(pending.messages)
		if pending.onDurable != nil {
			pending.onDurable()
		}
	}
}
