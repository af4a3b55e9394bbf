package simulation

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const linkLatency = 100 * time.Microsecond

// packet is an envelope in transit. The request and the response of an image transfer have an empty envelope.
type packet struct {
	from, to *replica
	core.Envelope
	deliver func()
}

func (p packet) hasType(types ...raftpb.MessageType) bool {
	return p.Message != nil && slices.Contains(types, p.Message.GetType())
}

func (p packet) isImageTransfer() bool { return p.Header == nil }

func (p packet) isWithin(group ...*replica) bool {
	return slices.Contains(group, p.from) && slices.Contains(group, p.to)
}

type network struct {
	lossRate, duplicateRate, delayRate, voteDelayRate float64
	// reportsRefusals makes the sender of every packet to a stopped process notice it, as on a host that is running.
	reportsRefusals bool
	// isBlocked, if set, diverts packets to blocked.
	isBlocked func(packet) bool
	blocked   []packet
	// observe, if set, sees every packet that is sent.
	observe func(packet)
}

func (w *world) sendPacket(p packet) {
	n := &w.network
	if !p.from.hasAddress() {
		return
	}
	if n.observe != nil {
		n.observe(p)
	}
	if n.isBlocked != nil && n.isBlocked(p) {
		n.blocked = append(n.blocked, p)
		return
	}
	for isSent := !w.drawEvent(n.lossRate); isSent; isSent = w.drawEvent(n.duplicateRate) {
		delay := linkLatency + p.from.sendDelay + p.from.queueDelay + w.drawPacketDelay(n.delayRate)
		if p.hasType(raftpb.MsgVote, raftpb.MsgVoteResp) {
			delay += w.drawPacketDelay(n.voteDelayRate)
		}
		w.schedule(delay, p.deliver)
	}
}

func (w *world) drawPacketDelay(probability float64) time.Duration {
	if !w.drawEvent(probability) {
		return 0
	}
	return w.drawDuration(pickValue(w, 5*time.Millisecond, 100*time.Millisecond, 4*time.Second))
}

// blockPackets replaces the filter, and returns the packets that the previous one blocked.
func (w *world) blockPackets(isBlocked func(packet) bool) []packet {
	blocked := w.network.blocked
	w.network.isBlocked, w.network.blocked = isBlocked, nil
	return blocked
}

// connectOnly blocks every packet that is not between two replicas of group.
func (w *world) connectOnly(group ...*replica) []packet {
	return w.blockPackets(func(p packet) bool { return !p.isWithin(group...) })
}

func (w *world) deliverPackets(packets []packet) {
	for _, p := range packets {
		w.schedule(0, p.deliver)
	}
}
