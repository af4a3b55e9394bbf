package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// slowReadWait is the wait from which ReadWaits counts a batch as slow.
const slowReadWait = 25 * time.Millisecond

// ReadWaits describes one kind of wait of the batches of reads.
type ReadWaits struct {
	Count, SlowCount uint64
	TotalTime        time.Duration
}

func (w *ReadWaits) addWait(duration time.Duration) {
	w.Count, w.TotalTime = w.Count+1, w.TotalTime+duration
	if duration >= slowReadWait {
		w.SlowCount++
	}
}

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

type requestedBatch struct {
	reads           readBatch
	requestID       uint64
	requestTick     uint64
	requestTime     time.Duration
	membershipIndex uint64
	confirmation    directConfirmation
}

type confirmedBatch struct {
	reads            readBatch
	index            uint64
	requestTick      uint64
	confirmationTime time.Duration
}

// readQueue batches reads into ReadIndex requests. A read never joins a request that was sent before it arrived.
type readQueue struct {
	engine  *Engine
	waiting readBatch
	// requested is ordered by age, and waits for responses.
	requested []requestedBatch
	// requestID and requestTime are those of the last request. IDs start at the random process ID, because a leader may
	// send this process the response to an earlier one.
	requestID            uint64
	requestTime          time.Duration
	meanConfirmationTime time.Duration
	// preferredVoterIDs are the followers that confirmed the last direct read.
	preferredVoterIDs []uint64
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
	if q.engine.election.isLeader() {
		q.waiting = append(q.waiting, read) // Stepping down aborts it.
	} else {
		read.complete(q.engine.election.newNotLeaderError())
	}
}

// flushReads refuses the waiting reads at once, or requests their index if mayStart.
func (q *readQueue) flushReads(mayStart bool) {
	n := q.engine
	if len(q.waiting) == 0 {
		return
	}
	isFollowing := !n.election.isLeader() && n.election.leaderID != raft.None
	n.monitor.updateCatchUp()
	if isFollowing && n.monitor.isCatchingUp {
		q.abortReads()
		return
	}
	if !isFollowing {
		if err := n.election.checkLeadership(); err != nil {
			q.waiting.complete(err)
			q.waiting = nil
			return
		}
	}
	isFollowerDue := len(q.requested) == 0 || n.env.Now() >= q.getNextRequestTime()
	// A request that overlaps another waits for no round.
	mayStart = mayStart || q.canReadDirectly() && len(q.requested) > 0
	if mayStart && (isFollowing && isFollowerDue || n.GetServingTerm() != 0) {
		if notify := n.config.BeforeReadRequest; notify != nil {
			notify()
		}
		q.requestID++
		q.requested = append(q.requested, requestedBatch{
			reads: q.waiting, requestID: q.requestID, requestTick: n.tickCount, requestTime: n.env.Now(),
			membershipIndex: n.storage.membership.GetIndex(),
		})
		q.waiting, q.requestTime = nil, n.env.Now()
		if q.canReadDirectly() {
			q.sendDirectRequests()
		} else {
			n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.requestID))
		}
	}
}

// getRequestInterval separates two requests of a follower that are both in flight. A queue on the leader's link thus
// lowers the rate of packets that causes it.
func (q *readQueue) getRequestInterval() time.Duration {
	return min(max(q.meanConfirmationTime*3/4, minRoundInterval), maxRequestInterval)
}

func (q *readQueue) getNextRequestTime() time.Duration { return q.requestTime + q.getRequestInterval() }

// retryReads repeats a leader's request that the library may have dropped without notice.
func (q *readQueue) retryReads() {
	if len(q.requested) > 0 && q.isOverdue(q.requested[0].requestTick) {
		q.restartRequests()
	}
}

// restartRequests makes the reads without an index wait for the next request.
func (q *readQueue) restartRequests() {
	for _, batch := range q.requested {
		q.waiting = append(q.waiting, batch.reads...)
	}
	q.requested = nil
}

func (q *readQueue) isOverdue(requestTick uint64) bool {
	return q.engine.tickCount >= requestTick+checkQuorumTicks
}

// expireReads bounds the reads of a follower whose request was lost, or whose state machine is far behind.
func (q *readQueue) expireReads() {
	if q.engine.monitor.isCatchingUp || len(q.requested) > 0 && q.isOverdue(q.requested[0].requestTick) ||
		len(q.confirmed) > 0 && q.isOverdue(q.confirmed[0].requestTick) {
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
	if isDirectRead(request) && q.answerDirectRequest(p, request) {
		return
	}
	respond := func(err error) {
		if err != nil {
			return // The follower learns of the next leader, or its reads expire.
		}
		if !isIndexCurrent {
			index = n.storage.applied.index
		}
		n.router.sendRaftMessage(&raftpb.Message{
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

// confirmReads also applies each response to the earlier requests, whose own responses may be lost.
func (q *readQueue) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		q.confirmBatches(q.countRequestsUpTo(state.RequestCtx), state.Index)
	}
}

// countRequestsUpTo returns 0 if no request has encodedID.
func (q *readQueue) countRequestsUpTo(encodedID []byte) int {
	requestID := binary.LittleEndian.Uint64(encodedID)
	return 1 + slices.IndexFunc(q.requested, func(batch requestedBatch) bool { return batch.requestID == requestID })
}

// confirmBatches gives the oldest count requests their index.
func (q *readQueue) confirmBatches(count int, index uint64) {
	now := q.engine.env.Now()
	for _, batch := range q.requested[:count] {
		q.engine.statistics.ConfirmationWaits.addWait(now - batch.requestTime)
		q.meanConfirmationTime += (min(now-batch.requestTime, 2*maxRequestInterval) - q.meanConfirmationTime) / 8
		q.confirmed = append(q.confirmed, confirmedBatch{batch.reads.completeRemoteReads(), index, batch.requestTick, now})
	}
	q.requested = slices.Delete(q.requested, 0, count)
	q.completeReads()
}

func (q *readQueue) completeReads() {
	count := 0
	for ; count < len(q.confirmed) && q.confirmed[count].index <= q.engine.storage.applied.index; count++ {
		q.engine.statistics.ApplyWaits.addWait(q.engine.env.Now() - q.confirmed[count].confirmationTime)
		q.confirmed[count].reads.complete(nil)
	}
	q.confirmed = slices.Delete(q.confirmed, 0, count)
}

// abortReads redirects every pending read to the leader.
func (q *readQueue) abortReads() {
	err := q.engine.election.newNotLeaderError()
	q.waiting.complete(err)
	for _, batch := range q.requested {
		batch.reads.complete(err)
	}
	for _, batch := range q.confirmed {
		batch.reads.complete(err)
	}
	q.waiting, q.requested, q.confirmed = nil, nil, nil
}
