package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// applier describes the state machine as it will be after the tasks that have been submitted.
type applier struct {
	engine     *Engine
	term       uint64
	membership *consensuspb.Membership
	// baseIndex is the index from which Raft took its whole configuration: at its start, or from a snapshot.
	baseIndex uint64
	taskCount int
	// backlogSize is the growth of the unapplied entries, in bytes, since the state machine last reached the commit index.
	backlogSize int
	// progressTime is when the running task began.
	progressTime time.Duration
}

func (a *applier) restart(base position, membership *consensuspb.Membership) {
	a.term = base.term
	a.baseIndex = base.index
	a.membership = membership
}

// submitApply executes a MsgStorageApply.
func (a *applier) submitApply(message *raftpb.Message) {
	n := a.engine
	entries := message.Entries
	term := entries[len(entries)-1].GetTerm()
	commands, membership := splitEntries(entries, a.membership)
	var metadata []byte
	if term != a.term || membership != a.membership {
		a.term, a.membership = term, membership
		metadata = consensuspb.EncodeMetadata(term, membership)
	}
	a.taskCount++
	if a.taskCount == 1 {
		a.progressTime = n.env.Now()
	}
	var results []any
	n.env.Submit(ApplyQueue, Task{
		Run: func() error {
			results = n.config.Machine.Apply(entries[0].GetIndex(), commands, metadata)
			return nil
		},
		Complete: func(_ error, elapsed time.Duration) {
			n.statistics.ApplyTime += elapsed
			a.completeApply(message, membership, results)
		},
	})
}

// splitEntries returns the command of each entry, and the membership after the last, given the one before the first.
func splitEntries(entries []*raftpb.Entry, membership *consensuspb.Membership) ([][]byte, *consensuspb.Membership) {
	commands := make([][]byte, len(entries))
	for index, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership = decodeMembershipChange(entry)
		} else {
			commands[index] = entry.Data
		}
	}
	return commands, membership
}

func (a *applier) completeApply(message *raftpb.Message, membership *consensuspb.Membership, results []any) {
	n := a.engine
	entries, hasNewMembership := message.Entries, membership.GetIndex() != n.storage.membership.GetIndex()
	a.taskCount--
	a.progressTime = n.env.Now()
	n.storage.applied, n.storage.membership = getPosition(entries[len(entries)-1]), membership
	size := measureEntries(entries)
	n.truncation.appliedSize += size
	a.backlogSize -= size
	if n.storage.applied.index >= n.state.Commit {
		a.backlogSize = 0
	}
	if n.raft == nil {
		return
	}
	if hasNewMembership {
		n.members.applyMembershipChanges(entries)
	}
	for _, response := range message.Responses {
		assertNoError(n.raft.Step(response))
	}
	n.proposals.completeProposals(entries, results)
	n.reads.completeReads()
}
