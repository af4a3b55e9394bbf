package consensus

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// messageOverhead exceeds the encoding of a typical Raft message without its entries.
const messageOverhead = 96

var (
	// The payload of deliverEnvelope is one Raft message, or empty.
	deliverEnvelope = rpc.NewOneWayMethod[consensuspb.Header, protocol.Empty](130,
		"DeliverEnvelope", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
	// The payload of deliverEnvelopes is a sequence of Raft messages, each of which follows its size as a fixed32.
	deliverEnvelopes = rpc.NewOneWayMethod[consensuspb.Header, protocol.Empty](370,
		"DeliverEnvelopes", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
)

// packet is the envelopes of one RPC, which share a header.
type packet struct {
	header *consensuspb.Header
	// messages has one element for each envelope. Only a single one may be nil.
	messages    []*raftpb.Message
	entriesSize int
}

// canAdd requires feature level 3, from which every replica serves deliverEnvelopes.
func (p *packet) canAdd(envelope core.Envelope) bool {
	return p.header == envelope.Header && p.entriesSize+envelope.MeasureEntries() <= maxMessageSize &&
		feature.Decode(p.header.GetFeatureLevel()) >= feature.Level3
}

func (p *packet) addEnvelope(envelope core.Envelope) {
	p.header, p.messages = envelope.Header, append(p.messages, envelope.Message)
	p.entriesSize += envelope.MeasureEntries()
}

func (p *packet) transmit(ctx context.Context, caller rpc.Caller, address string) (err error) {
	pooled := buffer.Get(p.entriesSize + len(p.messages)*messageOverhead)
	defer pooled.Release()
	method, payload := deliverEnvelope, pooled.Bytes[:0]
	for _, message := range p.messages {
		options := proto.MarshalOptions{UseCachedSize: len(p.messages) > 1}
		if len(p.messages) > 1 {
			method, payload = deliverEnvelopes, protowire.AppendFixed32(payload, uint32(proto.Size(message)))
		}
		if payload, err = options.MarshalAppend(payload, message); err != nil {
			return err
		}
	}
	_, _, err = method.CallWithPayload(ctx, caller, address, p.header, [][]byte{payload})
	return err
}

func (r *Replica) handleEnvelope(
	_ context.Context, header *consensuspb.Header, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	return nil, nil, r.receiveMessages(header, payload)
}

func (r *Replica) handleEnvelopes(
	_ context.Context, header *consensuspb.Header, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	var encodedMessages [][]byte
	for len(payload) > 0 {
		size, prefixSize := protowire.ConsumeFixed32(payload)
		if prefixSize < 0 || int(size) > len(payload)-prefixSize {
			return nil, nil, errcode.InvalidArgument.Errorf("a Raft message from %q is truncated", header.FromAddress)
		}
		payload = payload[prefixSize:]
		encodedMessages, payload = append(encodedMessages, payload[:size]), payload[size:]
	}
	return nil, nil, r.receiveMessages(header, encodedMessages...)
}

// receiveMessages is one input of the core, so that the responses share a packet too.
func (r *Replica) receiveMessages(header *consensuspb.Header, encodedMessages ...[]byte) error {
	messages := make([]*raftpb.Message, len(encodedMessages))
	for index, encoded := range encodedMessages {
		if len(encoded) == 0 {
			continue
		}
		messages[index] = &raftpb.Message{}
		if err := proto.Unmarshal(encoded, messages[index]); err != nil {
			return errcode.InvalidArgument.Errorf("decode Raft message from %q: %w", header.FromAddress, err)
		}
	}
	r.executeInput(func() {
		for _, message := range messages {
			r.node.Receive(core.Envelope{Header: header, Message: message})
		}
	})
	return nil
}
