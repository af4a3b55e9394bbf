package transport

import (
	"context"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// The top two bits of a request ID are its flow.Priority in two's complement. v0.3.0 only repeats the ID.
const (
	priorityShift = 30
	maxSequence   = 1<<priorityShift - 1
)

// originHeaderSize covers the role, the credential ID, the supported level and the rpc.Delegation. The name, the
// release and the host follow, each after its length as a varint.
const originHeaderSize = 1 + 8 + 4 + 4 + rpc.DelegationDigestSize

func encodeRequestID(sequence uint32, priority flow.Priority) uint32 {
	return uint32(priority)<<priorityShift | sequence
}

func decodePriority(requestID uint32) flow.Priority {
	return max(flow.Priority(int32(requestID)>>priorityShift), flow.PriorityRetry)
}

// prependOrigin returns the body of a frame of kindForwarded.
func prependOrigin(origin rpc.Peer, caller feature.Caller, body []byte) []byte {
	const typicalOriginSize = 96
	encoded := append(make([]byte, 0, typicalOriginSize+len(body)), byte(origin.Role))
	encoded = binary.LittleEndian.AppendUint64(encoded, origin.CredentialID)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(caller.SupportedLevel))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(origin.Delegation.Issuer))
	encoded = append(encoded, origin.Delegation.Digest[:]...)
	for _, text := range [...]string{origin.Name, caller.Release, caller.Host} {
		encoded = protowire.AppendString(encoded, text)
	}
	return append(encoded, body...)
}

// openEnvelope returns the context and the message of a request. The Peer of ctx is the connection's.
func openEnvelope(ctx context.Context, header frameHeader, body []byte) (context.Context, []byte, error) {
	envelope := rpc.Envelope{Priority: decodePriority(header.requestID)}
	if header.kind != kindForwarded {
		return envelope.Open(ctx), body, nil
	}
	if len(body) < originHeaderSize || rpc.Role(body[0]) > rpc.RoleServer {
		return nil, nil, errcode.InvalidArgument.Errorf("forwarded request of %d bytes has no valid origin", len(body))
	}
	envelope.Origin = &rpc.Peer{Role: rpc.Role(body[0]), CredentialID: binary.LittleEndian.Uint64(body[1:])}
	caller := feature.Caller{Program: feature.Program{SupportedLevel: feature.Level(binary.LittleEndian.Uint32(body[9:]))}}
	envelope.Origin.Delegation = rpc.Delegation{
		Issuer: rpc.ReplicaID(binary.LittleEndian.Uint32(body[13:])), Digest: [rpc.DelegationDigestSize]byte(body[17:]),
	}
	body = body[originHeaderSize:]
	for _, text := range [...]*string{&envelope.Origin.Name, &caller.Release, &caller.Host} {
		var length int
		if *text, length = protowire.ConsumeString(body); length < 0 {
			return nil, nil, errcode.InvalidArgument.Errorf("decode origin: %w", protowire.ParseError(length))
		}
		body = body[length:]
	}
	return feature.WithCaller(envelope.Open(ctx), caller), body, nil
}
