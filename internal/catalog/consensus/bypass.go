package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const (
	// minBacklogBytes of entries can delay a heartbeat for a noticeable part of the election timeout.
	minBacklogBytes = 256 << 10
	// backlogTimeout covers the part of a backlog that is in the kernel's queue or on the network.
	backlogTimeout = 2 * time.Second
	// progressTimeout ends the bypass of a connection that has stalled, so that its leader is replaced.
	progressTimeout = time.Second
	// keepAliveInterval keeps the bypass connected, because a handshake on a saturated link outlasts the election timeout.
	keepAliveInterval = 5 * time.Second
	// minHeartbeatInterval separates two duplicates. A busy leader has a heartbeat in each round, for its reads, and the
	// response to one also confirms all earlier ones.
	minHeartbeatInterval = 40 * time.Millisecond
)

// bypass duplicates heartbeats and pings on a second connection while they wait behind entries on the first. Only the
// goroutine that runs the core uses it.
type bypass struct {
	envelopes                                        chan core.Envelope
	backlogDeadline, progressDeadline, keepAliveTime time.Duration
	getTransferTime                                  func() time.Duration
	transferTime, nextHeartbeatTime                  time.Duration
}

func (e *environment) startBypass(address string) *bypass {
	b := &bypass{envelopes: make(chan core.Envelope, maxQueuedPackets)}
	e.workers.Go(func() {
		for {
			select {
			case <-e.ctx.Done():
				return
			case envelope := <-b.envelopes:
				var duplicate packet
				duplicate.addEnvelope(envelope)
				_ = duplicate.transmit(e.ctx, e.bypassCaller, address) // The first connection has it too.
			}
		}
	})
	return b
}

func (e *environment) duplicateIfDelayed(address string, s *sender, envelope core.Envelope) {
	b, now := s.bypass, e.Now()
	if s.queuedBytes.Load()+int64(envelope.MeasureEntries()) >= minBacklogBytes {
		if now >= b.backlogDeadline {
			b.getTransferTime, b.transferTime = rpc.StartTransferTimer(e.caller, address), -1
		}
		b.backlogDeadline = now + backlogTimeout
	}
	isPing := envelope.Header.GetPing() != nil || envelope.Header.GetPingReply() != nil
	if !isPing && (envelope.Message.GetType() != raftpb.MsgHeartbeat || now < b.nextHeartbeatTime) {
		return
	}
	if isPing && now >= b.keepAliveTime || now < b.backlogDeadline && b.hasRecentProgress(now) {
		if b.keepAliveTime = now + keepAliveInterval; !isPing {
			b.nextHeartbeatTime = now + minHeartbeatInterval
		}
		select {
		case b.envelopes <- envelope:
		default:
		}
	}
}

func (b *bypass) hasRecentProgress(now time.Duration) bool {
	if transferTime := b.getTransferTime(); transferTime > b.transferTime {
		b.transferTime, b.progressDeadline = transferTime, now+progressTimeout
	}
	return now < b.progressDeadline
}
