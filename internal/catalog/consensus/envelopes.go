package consensus

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const (
	maxQueuedPackets = 2048
	maxQueuedBytes   = 32 << 20
	// redialInterval is the pause after a failed send.
	redialInterval = 50 * time.Millisecond
)

// sender is the bounded queue of one peer, so that a peer that does not read its socket delays no other.
type sender struct {
	packets     chan packet
	queuedBytes atomic.Int64
	bypass      *bypass
	// largeAppend is the latest queued message with minBacklogBytes of entries, or nil.
	largeAppend atomic.Pointer[raftpb.Message]
	// open is the packet that later envelopes may join, or zero. Only the goroutine that runs the core uses it.
	open packet
}

// isRepeatedAppend reports whether message is Raft's repetition of a probe that is still being sent.
func (s *sender) isRepeatedAppend(message *raftpb.Message) bool {
	queued := s.largeAppend.Load()
	return queued != nil && len(message.GetEntries()) > 0 &&
		queued.GetTerm() == message.GetTerm() && queued.GetIndex() == message.GetIndex()
}

// Send implements core.Environment. The envelope waits for flushPackets, and is dropped if the peer's queue is full.
func (e *environment) Send(address string, envelope core.Envelope) {
	s, found := e.senders[address]
	if !found {
		s = &sender{packets: make(chan packet, maxQueuedPackets), bypass: e.startBypass(address)}
		e.senders[address] = s
		e.workers.Go(func() { e.runSender(address, s) })
	}
	if e.bypassCaller != nil {
		e.duplicateIfDelayed(address, s, envelope)
	}
	if s.isRepeatedAppend(envelope.Message) {
		return
	}
	if !s.open.canAdd(envelope) {
		s.queueOpenPacket()
	}
	if len(s.packets) < maxQueuedPackets && s.queuedBytes.Load() < maxQueuedBytes {
		if envelope.MeasureEntries() >= minBacklogBytes {
			s.largeAppend.Store(envelope.Message)
		}
		s.queuedBytes.Add(int64(envelope.MeasureEntries()))
		s.open.addEnvelope(envelope)
	}
}

// flushPackets follows each Flush of the core.
func (e *environment) flushPackets() {
	for _, s := range e.senders {
		s.queueOpenPacket()
	}
}

// queueOpenPacket does not block, because Send opens a packet only if the queue has room for it.
func (s *sender) queueOpenPacket() {
	if s.open.header != nil {
		s.packets <- s.open
		s.open = packet{}
	}
}

func (e *environment) runSender(address string, s *sender) {
	var redialTime time.Duration
	for {
		select {
		case <-e.ctx.Done():
			return
		case next := <-s.packets:
			if e.Now() >= redialTime && next.transmit(e.ctx, e.caller, address) != nil {
				redialTime = e.Now() + redialInterval
				e.executeInput(func() { e.reportUnreachable(address) })
			}
			for _, message := range next.messages {
				s.largeAppend.CompareAndSwap(message, nil)
			}
			s.queuedBytes.Add(-int64(next.entriesSize))
		}
	}
}
