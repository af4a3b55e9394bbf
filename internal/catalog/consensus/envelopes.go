package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	maxQueuedEnvelopes = 2048
	maxQueuedBytes     = 32 << 20
	// redialInterval is the pause after a failed send.
	redialInterval = 50 * time.Millisecond
)

var deliverEnvelope = rpc.NewOneWayMethod[consensuspb.Header, protocol.Empty](130,
	"DeliverEnvelope", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)

// sender is the bounded queue of one peer, so that a peer that does not read its socket delays no other.
type sender struct {
	envelopes   chan core.Envelope
	queuedBytes atomic.Int64
	bypass      *bypass
	// largeAppend is the latest queued message with minBacklogBytes of entries, or nil.
	largeAppend atomic.Pointer[raftpb.Message]
}

// isRepeatedAppend reports whether message is Raft's repetition of a probe that is still being sent.
func (s *sender) isRepeatedAppend(message *raftpb.Message) bool {
	queued := s.largeAppend.Load()
	return queued != nil && len(message.GetEntries()) > 0 &&
		queued.GetTerm() == message.GetTerm() && queued.GetIndex() == message.GetIndex()
}

// Send implements core.Environment. It drops the envelope if the peer's queue is full.
func (e *environment) Send(address string, envelope core.Envelope) {
	s, found := e.senders[address]
	if !found {
		s = &sender{envelopes: make(chan core.Envelope, maxQueuedEnvelopes), bypass: e.startBypass(address)}
		e.senders[address] = s
		e.workers.Go(func() { e.runSender(address, s) })
	}
	if e.bypassCaller != nil {
		e.duplicateIfDelayed(address, s, envelope)
	}
	if s.isRepeatedAppend(envelope.Message) {
		return
	}
	if len(s.envelopes) < maxQueuedEnvelopes && s.queuedBytes.Load() < maxQueuedBytes {
		if envelope.MeasureEntries() >= minBacklogBytes {
			s.largeAppend.Store(envelope.Message)
		}
		s.queuedBytes.Add(int64(envelope.MeasureEntries()))
		s.envelopes <- envelope
	}
}

func (e *environment) runSender(address string, s *sender) {
	var redialTime time.Duration
	for {
		select {
		case <-e.ctx.Done():
			return
		case envelope := <-s.envelopes:
			if e.Now() >= redialTime && e.transmitEnvelope(e.caller, address, envelope) != nil {
				redialTime = e.Now() + redialInterval
				e.executeInput(func() { e.reportUnreachable(address) })
			}
			s.largeAppend.CompareAndSwap(envelope.Message, nil)
			s.queuedBytes.Add(-int64(envelope.MeasureEntries()))
		}
	}
}

func (e *environment) transmitEnvelope(caller rpc.Caller, address string, envelope core.Envelope) error {
	var payload [][]byte
	if envelope.Message != nil {
		pooled := buffer.Get(envelope.MeasureEntries())
		defer pooled.Release()
		encoded, err := proto.MarshalOptions{}.MarshalAppend(pooled.Bytes[:0], envelope.Message)
		if err != nil {
			return err
		}
		payload = [][]byte{encoded}
	}
	_, _, err := deliverEnvelope.CallWithPayload(e.ctx, caller, address, envelope.Header, payload)
	return err
}

func (r *Replica) handleEnvelope(
	_ context.Context, header *consensuspb.Header, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	envelope := core.Envelope{Header: header}
	if len(payload) > 0 {
		envelope.Message = &raftpb.Message{}
		if err := proto.Unmarshal(payload, envelope.Message); err != nil {
			return nil, nil, errcode.InvalidArgument.Errorf("decode Raft message from %q: %w", header.FromAddress, err)
		}
	}
	r.executeInput(func() { r.node.Receive(envelope) })
	return nil, nil, nil
}
