package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// journal/paced-consensus.md has the measurements behind these values.
const (
	// The mean time between the rounds of a busy replica is its round trip to a majority, within these bounds.
	minRoundInterval, maxRoundInterval = time.Millisecond, 2 * time.Millisecond
	// roundBurstCount rounds may follow each other at once, so that requests that overlap by chance do not wait.
	roundBurstCount = 8
	// A follower's overlapping read requests are three quarters of their latency apart, up to maxRequestInterval.
	maxRequestInterval = 3 * time.Millisecond
)

// pacer sends Raft's messages in rounds, each of which is one packet for each peer. A replica that awaits nothing
// starts a round at once, so sequential requests are never delayed. A busy one starts one each getRoundInterval.
type pacer struct {
	engine *Engine
	// dueTime is the earliest start of a busy replica's next round.
	dueTime time.Duration
	// hasMessages is true if any peer's outbox may have a message.
	hasMessages bool
}

func (p *pacer) getRoundInterval() time.Duration {
	return min(max(time.Duration(p.engine.monitor.report.GetRoundTripTime()), minRoundInterval), maxRoundInterval)
}

// queueMessage adds message to the next round.
func (p *pacer) queueMessage(recipient *peer, message *raftpb.Message) {
	recipient.outbox, p.hasMessages = append(recipient.outbox, message), true
}

// isBusy reports whether an input is outstanding that will cause a round by itself.
func (p *pacer) isBusy() bool {
	n := p.engine
	if n.election.isLeader() {
		return n.state.Commit < n.lastIndex || len(n.reads.requested) > 0
	}
	return n.writer.hasChanges()
}

func (p *pacer) isRoundDue() bool { return p.engine.env.Now() >= p.dueTime || !p.isBusy() }

// sendRound sends the messages of each peer for which no read is due to carry them.
func (p *pacer) sendRound() {
	n := p.engine
	if !p.hasMessages {
		return
	}
	now, roundInterval := n.env.Now(), p.getRoundInterval()
	hasSent := false
	p.hasMessages = false
	for _, recipient := range n.peers.known {
		switch {
		case len(recipient.outbox) == 0:
		case now < recipient.holdDeadline:
			p.hasMessages = true
		default:
			p.sendOutbox(recipient)
			hasSent = true
		}
	}
	if hasSent {
		p.dueTime = min(max(p.dueTime, now-(roundBurstCount-1)*roundInterval), now) + roundInterval
	}
}

// sendOutbox gives the envelopes the same header, which lets an Environment join them.
func (p *pacer) sendOutbox(recipient *peer) {
	p.engine.peers.sendEnvelopes(recipient, &consensuspb.Header{}, recipient.outbox)
	recipient.clearOutbox()
}

// followRead is called after a read request or response has been queued for recipient. Overlapping requests form a
// stream with streamInterval between them, which is 0 for any other. Their messages do not wait for a round, and the
// others wait for the next of them. So each direction has one packet for each request.
func (p *pacer) followRead(recipient *peer, streamInterval time.Duration) {
	n := p.engine
	recipient.holdDeadline = n.env.Now()
	if streamInterval == 0 {
		return
	}
	p.sendOutbox(recipient)
	// Two followers exchange no other messages.
	if n.election.isLeader() || recipient.raftID == n.election.leaderID {
		recipient.holdDeadline += streamInterval * 3 / 2
	}
}

func (p *peer) clearOutbox() {
	clear(p.outbox)
	p.outbox = p.outbox[:0]
}

func (p *pacer) discardMessages() {
	for _, recipient := range p.engine.peers.known {
		recipient.clearOutbox()
	}
	p.hasMessages = false
}

// GetFlushDelay returns the time after which the caller calls Flush even without an input, or 0 if it need not.
// A caller that ignores it delays requests until the next tick.
func (n *Engine) GetFlushDelay() time.Duration {
	now := n.env.Now()
	var delay time.Duration
	addDueTime := func(dueTime time.Duration) {
		if dueTime > now && (delay == 0 || dueTime-now < delay) {
			delay = dueTime - now
		}
	}
	for _, recipient := range n.peers.known {
		if len(recipient.outbox) > 0 {
			addDueTime(max(n.pacer.dueTime, recipient.holdDeadline))
		}
	}
	if len(n.proposals.waiting) > 0 || len(n.reads.waiting) > 0 {
		addDueTime(n.pacer.dueTime)
	}
	if len(n.reads.waiting) > 0 && !n.election.isLeader() {
		addDueTime(n.reads.getNextRequestTime())
	}
	return delay
}
