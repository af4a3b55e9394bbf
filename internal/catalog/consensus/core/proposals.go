package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	// MaxCommandSize bounds one command.
	MaxCommandSize = 16 << 20
	// maxPendingSize bounds the memory of the proposals that have no result yet.
	maxPendingSize = 64 << 20
	// proposalExpiryTicks is how long a former leader waits for its appended proposals to be applied. After a leadership
	// transfer most are, which spares their clients an unknown outcome.
	proposalExpiryTicks = 5
	// maxPaddingEntryCount bounds the empty entries before a reserved index.
	maxPaddingEntryCount = 1 << 16
)

// Proposal is a command and the recipient of its outcome.
type Proposal struct {
	Command []byte
	// Complete is called once, and must not block. Its error is errcode.OutcomeUnknown if the command was appended.
	Complete func(result any, err error)
}

type appendedProposal struct {
	Proposal
	position position
}

type proposalQueue struct {
	engine  *Engine
	waiting []Proposal
	// appended is ordered by index, and all of it has one term.
	appended    []appendedProposal
	pendingSize int
	// membershipIndex is the index of the last membership change that this leader proposed.
	membershipIndex uint64
	expiryTick      uint64
}

func (q *proposalQueue) complete(proposal Proposal, result any, err error) {
	q.pendingSize -= entryOverhead + len(proposal.Command)
	proposal.Complete(result, err)
}

// Propose queues a command for the next batch.
func (n *Engine) Propose(proposal Proposal) {
	q, size := &n.proposals, len(proposal.Command)
	switch {
	case size > MaxCommandSize:
		proposal.Complete(nil,
			errcode.LimitExceeded.Errorf("catalog command has %d bytes, the limit is %d", size, MaxCommandSize))
	case q.pendingSize+size > maxPendingSize:
		proposal.Complete(nil,
			errcode.Overloaded.Errorf("catalog replica %s has %d bytes of pending commands", n.config.Name, q.pendingSize))
	default:
		q.pendingSize += entryOverhead + size
		q.waiting = append(q.waiting, proposal)
	}
}

// flushProposals refuses the waiting proposals at once, or appends them if mayStart.
func (q *proposalQueue) flushProposals(mayStart bool) {
	n := q.engine
	if len(q.waiting) == 0 {
		return
	}
	if err := n.election.checkLeadership(); err != nil {
		for _, proposal := range q.waiting {
			q.complete(proposal, nil, err)
		}
		q.waiting = nil
		return
	}
	// No entry is applied before the leader's next fsync, so smaller batches would only add messages and system calls.
	if mayStart && !n.writer.hasChanges() && q.canAppend() {
		q.appendWaitingProposals()
	}
}

// appendWaitingProposals puts empty entries before a command whose reserved index is still ahead.
func (q *proposalQueue) appendWaitingProposals() {
	n, batchStart := q.engine, 0
	for offset, proposal := range q.waiting {
		nextIndex := n.lastIndex + uint64(offset-batchStart) + 1
		reservedIndex := n.config.Machine.GetReservedIndex(proposal.Command)
		if reservedIndex > nextIndex && reservedIndex-nextIndex <= maxPaddingEntryCount {
			q.appendProposals(nil, slices.Concat(q.waiting[batchStart:offset], make([]Proposal, reservedIndex-nextIndex)))
			batchStart = offset
		}
	}
	q.appendProposals(nil, q.waiting[batchStart:])
	q.waiting = slices.Delete(q.waiting, 0, len(q.waiting))
}

// canAppend is false during a leadership transfer, when the library would drop a proposal.
func (q *proposalQueue) canAppend() bool {
	n := q.engine
	return n.GetServingTerm() != 0 && n.raft.BasicStatus().LeadTransferee == raft.None
}

// appendProposals appends one batch. It requires canAppend. A nil entryType means normal entries, and a zero
// Proposal an empty one.
func (q *proposalQueue) appendProposals(entryType *raftpb.EntryType, proposals []Proposal) {
	n := q.engine
	values, entries := make([]raftpb.Entry, len(proposals)), make([]*raftpb.Entry, len(proposals))
	for index, proposal := range proposals {
		entries[index] = &values[index]
		entries[index].Type, entries[index].Data = entryType, proposal.Command
		n.lastIndex++
		if proposal.Complete != nil {
			q.appended = append(q.appended, appendedProposal{proposal, position{n.state.Term, n.lastIndex}})
		}
	}
	assertNoError(n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(n.state.RaftID), Entries: entries}))
}

// completeProposals delivers the results of applied entries.
func (q *proposalQueue) completeProposals(entries []*raftpb.Entry, results []any) {
	count := 0
	for index, entry := range entries {
		if count < len(q.appended) && q.appended[count].position == getPosition(entry) {
			q.complete(q.appended[count].Proposal, results[index], nil)
			count++
		}
	}
	q.appended = slices.Delete(q.appended, 0, count)
}

func (q *proposalQueue) expireProposals() {
	if !q.engine.election.isLeader() && q.engine.tickCount >= q.expiryTick {
		q.abandonProposals()
	}
}

// abandonProposals fails the appended proposals of a term that has ended.
func (q *proposalQueue) abandonProposals() {
	for _, proposal := range q.appended {
		q.complete(proposal.Proposal, nil, errcode.OutcomeUnknown.Errorf(
			"catalog replica %s stopped leading after it appended the command at index=%d",
			q.engine.config.Name, proposal.position.index))
	}
	q.appended, q.membershipIndex = nil, 0
}
