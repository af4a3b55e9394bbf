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

// sendRound gives the envelopes for one peer the same header, which lets an Environment join them.
func (p *pacer) sendRound() {
	n := p.engine
	if !p.hasMessages {
		return
	}
	now, roundInterval := n.env.Now(), p.getRoundInterval()
	p.dueTime = min(max(p.dueTime, now-(roundBurstCount-1)*roundInterval), now) + roundInterval
	for _, recipient := range n.peers.known {
		if len(recipient.outbox) > 0 {
			n.peers.sendEnvelopes(recipient, &consensuspb.Header{}, recipient.outbox)
		}
	}
	p.discardMessages()
}

func (p *pacer) discardMessages() {
	for _, recipient := range p.engine.peers.known {
		clear(recipient.outbox)
		recipient.outbox = recipient.outbox[:0]
	}
	p.hasMessages = false
}

// GetFlushDelay returns the time after which the caller calls Flush even without an input, or 0 if it need not.
// A caller that ignores it delays requests until the next tick.
func (n *Engine) GetFlushDelay() time.Duration {
	var dueTime time.Duration
	if n.pacer.hasMessages || len(n.proposals.waiting) > 0 || len(n.reads.waiting) > 0 {
		dueTime = n.pacer.dueTime
	}
	if len(n.reads.waiting) > 0 && !n.election.isLeader() && !n.pacer.hasMessages {
		dueTime = max(dueTime, n.reads.getNextRequestTime())
	}
	return max(dueTime-n.env.Now(), 0)
}
