package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

const (
	// contactTimeout is how long a Raft message counts as contact with its sender.
	contactTimeout = 500 * time.Millisecond
	// upTimeout is how long any envelope makes the status show its sender as up.
	upTimeout = 2 * time.Second
	// repeatedAppendTicks is the minimum interval between two transmissions of the same entries to one peer.
	repeatedAppendTicks = 5
)

// peer is what this process knows about another address.
type peer struct {
	address string
	// processID is the latest process that was heard at the address, or 0.
	processID uint64
	// challenge changes whenever processID does. Process IDs are random, so they have no order; but another process
	// that returns the challenge was running after processID was accepted, and is therefore a later one.
	challenge         uint64
	challengeResponse uint64
	// raftID is the sender of the last Raft message. It lets a replica answer a leader that its membership lacks.
	raftID uint64

	upDeadline, contactDeadline time.Duration

	// lastAppend is the last MsgApp that was sent.
	lastAppend struct {
		term, index, tick uint64
		hasEntries        bool
	}
	// awaitedCommit is the commit index that the peer's reads need and that it has not been sent, or 0.
	awaitedCommit uint64
	// imageIndex is the end of the last image that the peer fetched, until it has caught up.
	imageIndex uint64
	health     peerHealth
}

func (n *Engine) getPeer(address string) *peer {
	for _, p := range n.peers {
		if p.address == address {
			return p
		}
	}
	p := &peer{address: address, challenge: n.drawID()}
	n.peers = append(n.peers, p)
	return p
}

// findPeer returns the peer with the given Raft ID, or nil.
func (n *Engine) findPeer(raftID uint64) *peer {
	if member := n.storage.membership.FindByRaftID(raftID); member != nil && !n.isSelf(member) {
		return n.getPeer(member.Address)
	}
	for _, p := range n.peers {
		if p.raftID == raftID && raftID != 0 {
			return p
		}
	}
	return nil
}

func (n *Engine) isSelf(member *consensuspb.Member) bool { return member.Address == n.config.Address }

func (n *Engine) hasContact(member *consensuspb.Member) bool {
	return n.isSelf(member) || n.env.Now() < n.getPeer(member.Address).contactDeadline
}

// sendEnvelope addresses header to the peer's latest process.
func (n *Engine) sendEnvelope(p *peer, header *consensuspb.Header, message *raftpb.Message) {
	header.FromAddress = n.config.Address
	header.FromProcess = n.processID
	header.ToProcess = p.processID
	header.Challenge, header.ChallengeResponse = p.challenge, p.challengeResponse
	n.fence.sendEnvelope(p.address, Envelope{header, message})
}

// Receive handles an envelope from another replica.
func (n *Engine) Receive(envelope Envelope) {
	p := n.getPeer(envelope.Header.FromAddress)
	if !n.admitEnvelope(p, envelope.Header) {
		return
	}
	if !n.fence.admitHeader(envelope.Header) {
		n.sendEnvelope(p, &consensuspb.Header{}, nil) // It carries the higher generation.
		return
	}
	p.upDeadline = n.env.Now() + upTimeout
	switch content := envelope.Header.Content.(type) {
	case *consensuspb.Header_Poll:
		n.handlePoll(p, content.Poll)
	case *consensuspb.Header_PollReply:
		n.handlePollReply(p, content.PollReply)
	case *consensuspb.Header_Ping:
		n.monitor.handlePing(p, content.Ping)
	case *consensuspb.Header_PingReply:
		n.monitor.handlePingReply(p, content.PingReply)
	}
	if envelope.Message != nil {
		n.handleRaftMessage(p, envelope.Message)
	}
}

// admitEnvelope rejects an envelope that is addressed to an earlier process, or whose sender is not known to be the
// latest process at its address (R14). It answers such an envelope with the challenge.
func (n *Engine) admitEnvelope(p *peer, header *consensuspb.Header) bool {
	isKnown := header.FromProcess == p.processID
	if header.ToProcess != n.processID || !isKnown && header.ChallengeResponse != p.challenge {
		sender := peer{
			address: p.address, processID: header.FromProcess, challenge: p.challenge, challengeResponse: header.Challenge,
		}
		n.sendEnvelope(&sender, &consensuspb.Header{}, nil)
		return false
	}
	p.challengeResponse = header.Challenge
	if !isKnown {
		p.processID, p.challenge, p.contactDeadline, p.health.report = header.FromProcess, n.drawID(), 0, nil
		n.monitor.sendPing(p) // It completes the handshake in the other direction.
	}
	return true
}

func (n *Engine) handleRaftMessage(p *peer, message *raftpb.Message) {
	kind := message.GetType()
	if n.raft == nil || message.GetTo() != n.state.RaftID || !n.hasCapacityFor(kind) {
		return
	}
	p.raftID, p.contactDeadline = message.GetFrom(), n.env.Now()+contactTimeout
	if kind == raftpb.MsgSnap {
		n.fetchSnapshot(p, message)
		return
	}
	if kind == raftpb.MsgReadIndex {
		n.reads.handleReadRequest(p, message)
		return
	}
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() >= n.state.Term {
		n.election.hasHeardLeader = true
	}
	_ = n.raft.Step(message) // It fails only for a response from a replica that is no longer a member.
}

// hasCapacityFor bounds the memory of a follower whose log or state machine cannot keep up. Raft retransmits.
func (n *Engine) hasCapacityFor(kind raftpb.MessageType) bool {
	if n.isLeader() || kind == raftpb.MsgHeartbeat {
		return true
	}
	hasApplyBacklog := n.applier.taskCount > 0 && n.applier.backlogSize > n.config.MaxLogSize
	return len(n.writer.queued) <= maxQueuedWrites && (kind != raftpb.MsgApp || !hasApplyBacklog)
}

// ReportUnreachable tells the Engine that an envelope to address could not be sent.
func (n *Engine) ReportUnreachable(address string) {
	p := n.getPeer(address)
	p.upDeadline, p.contactDeadline = 0, 0
	if n.raft != nil {
		n.raft.ReportUnreachable(p.raftID)
	}
}

func (n *Engine) sendRaftMessage(message *raftpb.Message) {
	p := n.findPeer(message.GetTo())
	switch {
	case p == nil:
	case p.takeAwaitedCommit(message) || message.GetType() != raftpb.MsgApp:
		n.sendEnvelope(p, &consensuspb.Header{}, message)
	case p.admitAppend(message, n.tickCount):
		n.delayCommit(message)
		n.sendEnvelope(p, &consensuspb.Header{}, message)
	}
}

// delayCommit lowers the commit index that accompanies entries to that of the last tick. A follower then applies one
// batch per tick, which takes less CPU time than many small ones. Raft's elections require that a follower with a
// membership change in its log knows the previous one to be committed, so the commit of such a change is never delayed.
func (n *Engine) delayCommit(message *raftpb.Message) {
	if len(message.Entries) > 0 && n.GetServingTerm() != 0 && n.tickCommit >= n.storage.membership.GetIndex() {
		message.Commit = new(min(message.GetCommit(), n.tickCommit))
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

func (n *Engine) holdMessages(messages []*raftpb.Message) []heldMessage {
	held := make([]heldMessage, 0, len(messages))
	for _, message := range messages {
		if message.GetTo() == n.state.RaftID {
			held = append(held, heldMessage{message: message})
		} else if p := n.findPeer(message.GetTo()); p != nil {
			held = append(held, heldMessage{message, p, p.processID})
		}
	}
	return held
}

func (n *Engine) releaseMessages(messages []heldMessage) {
	if n.raft == nil {
		return
	}
	for _, held := range messages {
		if held.recipient == nil {
			_ = n.raft.Step(held.message) // It fails only if this replica is no longer a member.
		} else if held.recipient.processID == held.processID {
			n.sendEnvelope(held.recipient, &consensuspb.Header{}, held.message)
		}
	}
}
