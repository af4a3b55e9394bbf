package core

import "go.etcd.io/raft/v3/raftpb"

// repeatedAppendTicks is the minimum interval between two transmissions of the same entries to one peer.
const repeatedAppendTicks = 5

// raftRouter carries messages between the Raft library and the peers.
type raftRouter struct {
	engine *Engine
	// tickCommit is the commit index at the last tick.
	tickCommit uint64
}

func (r *raftRouter) handleRaftMessage(p *peer, message *raftpb.Message) {
	n := r.engine
	kind := message.GetType()
	if n.raft == nil || message.GetTo() != n.state.RaftID || !r.hasCapacityFor(kind) {
		return
	}
	p.raftID, p.contactDeadline = message.GetFrom(), n.env.Now()+contactTimeout
	if kind == raftpb.MsgSnap {
		n.images.fetchSnapshot(p, message)
		return
	}
	if (kind == raftpb.MsgPreVote || kind == raftpb.MsgVote) &&
		n.eraCheck.lacksWitnessedEntry(position{message.GetLogTerm(), message.GetIndex()}) {
		return
	}
	if kind == raftpb.MsgReadIndex {
		n.reads.handleReadRequest(p, message)
		return
	}
	if kind == raftpb.MsgReadIndexResp && isDirectRead(message) {
		n.reads.handleDirectResponse(message)
		return
	}
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() >= n.state.Term {
		n.election.hasHeardLeader = true
	}
	n.transfer.observeTransfer(message)
	_ = n.raft.Step(message) // It fails only for a response from a replica that is no longer a member.
}

// hasCapacityFor bounds the memory of a follower whose log or state machine cannot keep up. Raft retransmits.
func (r *raftRouter) hasCapacityFor(kind raftpb.MessageType) bool {
	n := r.engine
	if n.election.isLeader() || kind == raftpb.MsgHeartbeat {
		return true
	}
	hasApplyBacklog := n.applier.taskCount > 0 && n.applier.backlogSize > n.config.MaxLogSize
	return len(n.writer.queued) <= maxQueuedWrites && (kind != raftpb.MsgApp || !hasApplyBacklog)
}

func (r *raftRouter) sendRaftMessage(message *raftpb.Message) {
	n := r.engine
	p := n.peers.findPeer(message.GetTo())
	n.transfer.markTransfer(message)
	switch {
	case p == nil, message.GetType() == raftpb.MsgHeartbeatResp && isDirectRead(message):
	case p.takeAwaitedCommit(message) || message.GetType() != raftpb.MsgApp:
		n.pacer.queueMessage(p, message)
	case p.admitAppend(message, n.tickCount):
		if measureEntries(message.Entries) >= largeAppendSize {
			n.monitor.largeAppendIndex = message.GetIndex() + uint64(len(message.Entries))
		}
		r.delayCommit(message)
		n.pacer.queueMessage(p, message)
	}
}

// delayCommit lowers the commit index that accompanies entries to that of the last tick. A follower then applies one
// batch per tick, which takes less CPU time than many small ones. Raft's elections require that a follower with a
// membership change in its log knows the previous one to be committed, so the commit of such a change is never delayed.
func (r *raftRouter) delayCommit(message *raftpb.Message) {
	n := r.engine
	if len(message.Entries) > 0 && n.GetServingTerm() != 0 && r.tickCommit >= n.storage.membership.GetIndex() {
		message.Commit = new(min(message.GetCommit(), r.tickCommit))
	}
}

// admitAppend limits the rate of redundant MsgApp messages; to Raft, the others are lost. The library sends an empty
// one for each commit, and repeats its probe for each heartbeat response, of which every batch of reads causes one.
func (p *peer) admitAppend(message *raftpb.Message, tick uint64) bool {
	last, hasEntries := &p.lastAppend, len(message.Entries) > 0
	if last.term == message.GetTerm() {
		isRepeated := last.hasEntries && last.index == message.GetIndex() && tick < last.tick+repeatedAppendTicks
		if isRepeated || !hasEntries && tick == last.tick {
			return false
		}
	}
	last.term, last.index, last.tick, last.hasEntries = message.GetTerm(), message.GetIndex(), tick, hasEntries
	return true
}

// heldMessage is a Raft message that waits for a write.
type heldMessage struct {
	message *raftpb.Message
	// recipient is nil for a message to this replica. processID is its process when Raft created the message.
	recipient *peer
	processID uint64
}

func (r *raftRouter) holdMessages(messages []*raftpb.Message) []heldMessage {
	n := r.engine
	held := make([]heldMessage, 0, len(messages))
	for _, message := range messages {
		if message.GetTo() == n.state.RaftID {
			held = append(held, heldMessage{message: message})
		} else if p := n.peers.findPeer(message.GetTo()); p != nil {
			held = append(held, heldMessage{message, p, p.processID})
		}
	}
	return held
}

func (r *raftRouter) releaseMessages(messages []heldMessage) {
	n := r.engine
	if n.raft == nil {
		return
	}
	for _, held := range messages {
		if held.recipient == nil {
			_ = n.raft.Step(held.message) // It fails only if this replica is no longer a member.
		} else if held.recipient.processID == held.processID {
			n.pacer.queueMessage(held.recipient, held.message)
		}
	}
}
