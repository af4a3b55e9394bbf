package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

type pendingRead struct {
	complete func(error)
	// isRemote means that the read uses a follower's state machine, and so does not wait for this replica's.
	isRemote bool
}

// readBatch is the reads that share one ReadIndex request.
type readBatch []pendingRead

func (b readBatch) complete(err error) {
	for _, read := range b {
		read.complete(err)
	}
}

// completeRemoteReads returns the other reads.
func (b readBatch) completeRemoteReads() readBatch {
	local := b[:0]
	for _, read := range b {
		if read.isRemote {
			read.complete(nil)
		} else {
			local = append(local, read)
		}
	}
	return local
}

type confirmedBatch struct {
	reads       readBatch
	index       uint64
	requestTick uint64
}

// readQueue keeps one ReadIndex request in flight. A read never joins a request that was sent before it arrived.
type readQueue struct {
	engine  *Engine
	waiting readBatch
	// requested waits for the response to the request with requestID. IDs start at the random process ID, because a
	// leader may send this process the response to an earlier one.
	requested   readBatch
	requestID   uint64
	requestTick uint64
	// confirmed is ordered by index, and waits for the state machine.
	confirmed []confirmedBatch
}

// Read calls complete with nil once the state machine has every command that was committed before this call. A
// follower asks its leader for that commit index. complete is called once, and must not block.
func (n *Engine) Read(complete func(error)) {
	n.reads.waiting = append(n.reads.waiting, pendingRead{complete: complete})
}

// ReadAsLeader is Read, except that success also shows that this replica led after the call.
func (n *Engine) ReadAsLeader(complete func(error)) {
	n.reads.queueLeaderRead(pendingRead{complete: complete})
}

func (q *readQueue) queueLeaderRead(read pendingRead) {
	if q.engine.isLeader() {
		q.waiting = append(q.waiting, read) // Stepping down aborts it.
	} else {
		read.complete(q.engine.newNotLeaderError())
	}
}

func (q *readQueue) flushReads() {
	n := q.engine
	if len(q.waiting) == 0 {
		return
	}
	isFollowing := !n.isLeader() && n.election.leaderID != raft.None
	if !isFollowing {
		if err := n.checkLeadership(); err != nil {
			q.waiting.complete(err)
			q.waiting = nil
			return
		}
	}
	if len(q.requested) == 0 && (isFollowing || n.GetServingTerm() != 0) {
		q.requested = q.waiting
		q.waiting = nil
		q.requestTick = n.tickCount
		q.requestID++
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.requestID))
	}
}

// retryReads repeats a leader's request that the library may have dropped without notice.
func (q *readQueue) retryReads() {
	if q.engine.tickCount >= q.requestTick+checkQuorumTicks {
		q.waiting, q.requested = append(q.requested, q.waiting...), nil
	}
}

// expireReads bounds the reads of a follower whose request was lost, or whose state machine is far behind.
func (q *readQueue) expireReads() {
	oldestTick := q.requestTick
	if len(q.confirmed) > 0 {
		oldestTick = q.confirmed[0].requestTick
	}
	if len(q.requested)+len(q.confirmed) > 0 && q.engine.tickCount >= oldestTick+checkQuorumTicks {
		q.abortReads()
	}
}

// handleReadRequest answers a follower's MsgReadIndex as part of the leader's own batch of reads. The library would
// send a round of heartbeats for each request.
func (q *readQueue) handleReadRequest(p *peer, request *raftpb.Message) {
	n := q.engine
	n.processReady()
	// A new leader's commit index may be too low until it has applied an entry of its term.
	index, isIndexCurrent := n.state.Commit, n.GetServingTerm() != 0
	p.awaitedCommit = index
	respond := func(err error) {
		if err != nil {
			return // The follower learns of the next leader, or its reads expire.
		}
		if !isIndexCurrent {
			index = n.storage.applied.index
		}
		n.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgReadIndexResp.Enum(), From: request.To, To: request.From, Term: new(n.state.Term),
			Index: &index, Entries: request.Entries,
		})
	}
	q.queueLeaderRead(pendingRead{complete: respond, isRemote: isIndexCurrent})
}

// takeAwaitedCommit reports whether message is the first to carry the commit index that the peer's reads wait for.
func (p *peer) takeAwaitedCommit(message *raftpb.Message) bool {
	if p.awaitedCommit == 0 || message.GetCommit() < p.awaitedCommit {
		return false
	}
	p.awaitedCommit = 0
	return true
}

func (q *readQueue) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if binary.LittleEndian.Uint64(state.RequestCtx) == q.requestID {
			local := q.requested.completeRemoteReads()
			q.confirmed, q.requested = append(q.confirmed, confirmedBatch{local, state.Index, q.requestTick}), nil
			q.completeReads()
		}
	}
}

func (q *readQueue) completeReads() {
	count := 0
	for ; count < len(q.confirmed) && q.confirmed[count].index <= q.engine.storage.applied.index; count++ {
		q.confirmed[count].reads.complete(nil)
	}
	q.confirmed = slices.Delete(q.confirmed, 0, count)
}

// abortReads redirects every pending read to the leader.
func (q *readQueue) abortReads() {
	err := q.engine.newNotLeaderError()
	q.waiting.complete(err)
	q.requested.complete(err)
	for _, batch := range q.confirmed {
		batch.reads.complete(err)
	}
	q.waiting, q.requested, q.confirmed = nil, nil, nil
}
