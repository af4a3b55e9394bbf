// Package rpc defines typed remote calls independently of the network that carries them.
//
// A request and a response each consist of a protobuf message and an optional payload of raw bytes, which is never
// copied into a message. Package transport carries calls over TCP; the simulation carries them in memory.
package rpc

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
)

const (
	// MaxMessageSize bounds an encoded request or response message.
	MaxMessageSize = 16 << 20
	// MaxPayloadSize bounds the payload of a request or response.
	MaxPayloadSize = 32 << 20
)

// Descriptor identifies a method on the wire.
type Descriptor struct {
	ID   uint16
	Name string
	// Role is RoleUser if users and administrators may call the method, RoleAdmin if only administrators may, and
	// RoleServer if neither may.
	Role Role
	// NodeKinds are the kinds of node that may call the method. With RoleServer, an empty list means all but
	// KindProxy.
	NodeKinds []NodeKind
	// OneWay methods have no response. A connection's one-way requests are handled in order, and must not block.
	OneWay bool
	// IsForwardable lets a proxy call the method on behalf of a peer. Package protocol has the list.
	IsForwardable bool
	// UsesGeneratedCodec encodes requests with package protocodec, as all responses are. Otherwise they use package proto
	// on both sides, which refuses a string that is not UTF-8.
	UsesGeneratedCodec bool
	// RepeatsAfterReset marks a method without effects, whose call is repeated once after ErrStaleConnection.
	RepeatsAfterReset bool

	newRequest func() any
}

// AllowsNode reports whether a node of kind may call the method.
func (d *Descriptor) AllowsNode(kind NodeKind) bool {
	return slices.Contains(d.NodeKinds, kind) || d.Role == RoleServer && len(d.NodeKinds) == 0 && kind != KindProxy
}

// DecodeRequest decodes the body of a call to the method.
func (d *Descriptor) DecodeRequest(body []byte) (proto.Message, error) {
	request := d.newRequest().(proto.Message)
	var err error
	if d.UsesGeneratedCodec {
		err = protocodec.DecodeMessage(body, request)
	} else {
		err = proto.Unmarshal(body, request)
	}
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("decode %s request: %w", d.Name, err)
	}
	return request, nil
}

func (d *Descriptor) encodeRequest(request proto.Message) ([]byte, error) {
	if d.UsesGeneratedCodec {
		return protocodec.AppendMessage(nil, request)
	}
	return proto.Marshal(request)
}

// Message is an encoded request or response. Its receiver owns Payload, which is nil if there is none.
type Message struct {
	Body    []byte
	Payload *buffer.Buffer
}

// ErrHandshakeRefused is wrapped by the error of a call that was not sent because the caller and the node do not accept
// each other's credentials, cluster or release. Either may be at fault, so another node may accept the call.
var ErrHandshakeRefused = errors.New("handshake refused")

// ErrStaleConnection is wrapped by the errcode.NoResponse of a call whose connection had worked, and was reset. After a
// host has rebooted, that is the result of the first call on each earlier connection, and says nothing about the node.
var ErrStaleConnection = errors.New("the peer has reset the connection")

// Caller sends requests. It is safe for concurrent use.
type Caller interface {
	// Call sends one request, without retrying. It does not use body or payload after it returns. It fails with
	// errcode.Unreachable if nothing was sent, with errcode.NoResponse if the request may have been received, and
	// otherwise with the handler's error.
	Call(ctx context.Context, address string, method *Descriptor, body []byte, payload [][]byte) (Message, error)
}

// Method is a Descriptor with its protobuf message types.
type Method[Request, Response any] struct {
	*Descriptor

	payload [][]byte
}

// WithPayload returns a copy of m whose Call sends payload with each request.
func (m Method[Request, Response]) WithPayload(payload []byte) Method[Request, Response] {
	m.payload = [][]byte{payload}
	return m
}

// NewMethod declares a method. Pointers to Request and Response must implement proto.Message.
func NewMethod[Request, Response any](id uint16, name string, role Role, kinds ...NodeKind) Method[Request, Response] {
	return Method[Request, Response]{Descriptor: &Descriptor{
		ID: id, Name: name, Role: role, NodeKinds: kinds, newRequest: func() any { return new(Request) },
	}}
}

// NewOneWayMethod declares a method whose calls return an empty Response as soon as the request is sent.
func NewOneWayMethod[Request, Response any](
	id uint16, name string, role Role, kinds ...NodeKind,
) Method[Request, Response] {
	method := NewMethod[Request, Response](id, name, role, kinds...)
	method.OneWay = true
	return method
}

// Call calls a method whose response has no payload.
func (m Method[Request, Response]) Call(
	ctx context.Context, caller Caller, address string, request *Request,
) (*Response, error) {
	response, payload, err := m.CallWithPayload(ctx, caller, address, request, m.payload)
	payload.Release()
	return response, err
}

// CallWithPayload sends the concatenation of payload with the request. The caller owns the returned payload, which is
// nil if the response has none.
func (m Method[Request, Response]) CallWithPayload(
	ctx context.Context, caller Caller, address string, request *Request, payload [][]byte,
) (*Response, *buffer.Buffer, error) {
	body, err := m.encodeRequest(any(request).(proto.Message))
	if err := checkBody(m.Descriptor, body, err); err != nil {
		return nil, nil, err
	}
	ctx, endCall := BeginObservedCall(ctx, m.Name)
	reply, err := caller.Call(ctx, address, m.Descriptor, body, payload)
	if err != nil && m.RepeatsAfterReset && errors.Is(err, ErrStaleConnection) {
		reply, err = caller.Call(ctx, address, m.Descriptor, body, payload)
	}
	endCall(err)
	if err != nil {
		return nil, nil, err
	}
	response := new(Response)
	if err := protocodec.DecodeMessage(reply.Body, response); err != nil {
		return nil, nil, err
	}
	return response, reply.Payload, nil
}
