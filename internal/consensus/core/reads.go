package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// readBatch is the reads that share one ReadIndex request.
type readBatch []func(error)

func (b readBatch) complete(err error) {
	for _, complete := range b {
		complete(err)
	}
}

type confirmedBatch struct {
	reads readBatch
	index uint64
}

// readQueue keeps one ReadIndex request in flight. A read never joins a request that was sent before it arrived.
type readQueue struct {
	waiting readBatch
	// requested waits for the response to the request with requestID.
	requested   readBatch
	requestID   uint64
	requestTick uint64
	// confirmed is ordered by index, and waits for the state machine.
	confirmed []confirmedBatch
}

// Read calls complete with nil once the state machine has every command that was committed before this call.
// complete is called once, and must not block.
func (n *Node) Read(complete func(error)) { n.reads.waiting = append(n.reads.waiting, complete) }

func (n *Node) flushReads() {
	q := &n.reads
	if len(q.waiting) == 0 {
		return
	}
	if err := n.checkLeadership(); err != nil {
		q.waiting.complete(err)
		q.waiting = nil
	} else if len(q.requested) == 0 && n.GetServingTerm() != 0 {
		q.requested, q.waiting, q.requestTick = q.waiting, nil, n.tickCount
		q.requestID++
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.requestID))
	}
}

// retryReads repeats a request that the library may have dropped without notice.
func (n *Node) retryReads() {
	if q := &n.reads; n.tickCount >= q.requestTick+checkQuorumTicks {
		q.waiting, q.requested = append(q.requested, q.waiting...), nil
	}
}

func (n *Node) confirmReads(states []raft.ReadState) {
	q := &n.reads
	for _, state := range states {
		if binary.LittleEndian.Uint64(state.RequestCtx) == q.requestID {
			q.confirmed, q.requested = append(q.confirmed, confirmedBatch{q.requested, state.Index}), nil
			n.completeReads()
		}
	}
}

func (n *Node) completeReads() {
	q, count := &n.reads, 0
	for ; count < len(q.confirmed) && q.confirmed[count].index <= n.storage.applied.index; count++ {
		q.confirmed[count].reads.complete(nil)
	}
	q.confirmed = slices.Delete(q.confirmed, 0, count)
}

// abortReads redirects the reads of a former leader, whose state machine may have stalled.
func (n *Node) abortReads() {
	q, err := &n.reads, n.newNotLeaderError()
	q.requested.complete(err)
	for _, batch := range q.confirmed {
		batch.reads.complete(err)
	}
	q.requested, q.confirmed = nil, nil
}
