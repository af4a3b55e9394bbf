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

	// contactDeadline is 0 from a failed send or a restart until the next Raft message.
	upDeadline, contactDeadline time.Duration

	// outbox has the messages of the next round, all of which are for processID.
	outbox []*raftpb.Message
	// Until holdDeadline, the outbox waits for the next packet of a stream of reads.
	holdDeadline time.Duration
	// lastAppend is the last MsgApp that was sent.
	lastAppend struct {
		term, index, tick uint64
		hasEntries        bool
	}
	// awaitedCommit is the commit index that the peer's reads need and that it has not been sent, or 0.
	awaitedCommit uint64
	// imageIndex is the end of the last image that the peer fetched, until it has caught up.
	imageIndex uint64
	// appliedIndex is the highest that any process at the address has reported. Its log normally extends that far.
	appliedIndex uint64
	health       peerHealth
}

// peerTable tracks the latest process at each other address, and exchanges envelopes with it.
type peerTable struct {
	engine *Engine
	// processID distinguishes this Engine from earlier and later ones at its address.
	processID uint64
	// known is a slice so that iteration is deterministic.
	known []*peer
}

func (t *peerTable) getPeer(address string) *peer {
	for _, p := range t.known {
		if p.address == address {
			return p
		}
	}
	p := &peer{address: address, challenge: t.engine.drawID()}
	t.known = append(t.known, p)
	return p
}

// findPeer returns the peer with the given Raft ID, or nil.
func (t *peerTable) findPeer(raftID uint64) *peer {
	n := t.engine
	if member := n.storage.membership.FindByRaftID(raftID); member != nil && !n.isSelf(member) {
		return t.getPeer(member.Address)
	}
	for _, p := range t.known {
		if p.raftID == raftID && raftID != 0 {
			return p
		}
	}
	return nil
}

func (n *Engine) isSelf(member *consensuspb.Member) bool { return member.Address == n.config.Address }

func (t *peerTable) hasContact(member *consensuspb.Member) bool {
	n := t.engine
	return n.isSelf(member) || n.env.Now() < t.getPeer(member.Address).contactDeadline
}

// sendHeader sends an envelope without a Raft message.
func (t *peerTable) sendHeader(p *peer, header *consensuspb.Header) {
	t.sendEnvelopes(p, header, []*raftpb.Message{nil})
}

// sendEnvelopes addresses header to the peer's latest process, and sends it with each message.
func (t *peerTable) sendEnvelopes(p *peer, header *consensuspb.Header, messages []*raftpb.Message) {
	n := t.engine
	header.FromAddress = n.config.Address
	header.FromProcess = t.processID
	header.ToProcess = p.processID
	header.Challenge, header.ChallengeResponse = p.challenge, p.challengeResponse
	header.FeatureLevel, header.Generations = new(n.fence.level.Encode()), n.fence.generations
	for _, message := range messages {
		n.fence.sendEnvelope(p.address, Envelope{header, message})
	}
}

// Receive handles an envelope from another replica.
func (n *Engine) Receive(envelope Envelope) {
	p := n.peers.getPeer(envelope.Header.FromAddress)
	if !n.peers.admitEnvelope(p, envelope.Header) {
		return
	}
	if !n.fence.admitHeader(envelope.Header) {
		n.peers.sendHeader(p, &consensuspb.Header{}) // It carries the higher generation.
		return
	}
	p.upDeadline = n.env.Now() + upTimeout
	switch content := envelope.Header.Content.(type) {
	case *consensuspb.Header_Poll:
		n.polls.handlePoll(p, content.Poll)
	case *consensuspb.Header_PollReply:
		n.polls.handlePollReply(p, content.PollReply)
	case *consensuspb.Header_Ping:
		n.monitor.handlePing(p, content.Ping)
	case *consensuspb.Header_PingReply:
		n.monitor.handlePingReply(p, content.PingReply)
	}
	if envelope.Message != nil {
		n.router.handleRaftMessage(p, envelope.Message)
	}
}

// admitEnvelope rejects an envelope that is addressed to an earlier process, or whose sender is not known to be the
// latest process at its address (R14). It answers such an envelope with the challenge.
func (t *peerTable) admitEnvelope(p *peer, header *consensuspb.Header) bool {
	n := t.engine
	isKnown := header.FromProcess == p.processID
	if header.ToProcess != t.processID || !isKnown && header.ChallengeResponse != p.challenge {
		sender := peer{
			address: p.address, processID: header.FromProcess, challenge: p.challenge, challengeResponse: header.Challenge,
		}
		t.sendHeader(&sender, &consensuspb.Header{})
		return false
	}
	p.challengeResponse = header.Challenge
	if !isKnown {
		p.processID, p.challenge, p.contactDeadline, p.health.report = header.FromProcess, n.drawID(), 0, nil
		p.outbox = nil
		n.election.observeRestart()
		n.monitor.sendPing(p) // It completes the handshake in the other direction.
	}
	return true
}

// ReportUnreachable tells the Engine that an envelope to address could not be sent.
func (n *Engine) ReportUnreachable(address string) {
	p := n.peers.getPeer(address)
	p.upDeadline, p.contactDeadline = 0, 0
	if n.raft != nil {
		n.raft.ReportUnreachable(p.raftID)
	}
}
