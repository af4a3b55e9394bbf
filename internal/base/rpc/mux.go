package rpc

import (
	"context"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
)

// Handler executes an encoded request. It does not use the request's payload after it returns.
type Handler func(ctx context.Context, body, payload []byte) (Message, error)

// Mux routes requests to handlers. The zero value is empty. All registration precedes the first Dispatch.
type Mux struct {
	// UnknownMethodError, if set, is the result of every method without a handler.
	UnknownMethodError error

	routes map[uint16]route
}

type route struct {
	method       *Descriptor
	handler      Handler
	allowsInline bool
}

// Handle registers the handler of a method that has no payloads.
func Handle[Request, Response any](
	mux *Mux, method Method[Request, Response], handler func(context.Context, *Request) (*Response, error),
) {
	HandleWithPayload(mux, method, func(
		ctx context.Context, request *Request, _ []byte,
	) (*Response, *buffer.Buffer, error) {
		response, err := handler(ctx, request)
		return response, nil, err
	})
}

// HandleWithPayload registers a handler. The request payload is valid until the handler returns. The response payload
// may be nil, and is released once it has been sent. A nil response is sent as an empty message.
func HandleWithPayload[Request, Response any](
	mux *Mux, method Method[Request, Response],
	handler func(context.Context, *Request, []byte) (*Response, *buffer.Buffer, error),
) {
	mux.HandleEncoded(method.Descriptor, func(ctx context.Context, body, payload []byte) (Message, error) {
		request, err := method.DecodeRequest(body)
		if err != nil {
			return Message{}, err
		}
		response, responsePayload, err := handler(ctx, any(request).(*Request), payload)
		if err != nil {
			return Message{}, err
		}
		responseBody, err := protocodec.AppendMessage(nil, response)
		if err := checkBody(method.Descriptor, responseBody, err); err != nil {
			// The handler has run, so this must not look like a refusal.
			return Message{}, errcode.Internal.Errorf("send response: %s", err.Error())
		}
		return Message{Body: responseBody, Payload: responsePayload}, nil
	})
}

// HandleEncoded registers a handler that receives the request undecoded.
func (m *Mux) HandleEncoded(method *Descriptor, handler Handler) {
	if existing, ok := m.routes[method.ID]; ok {
		panic(fmt.Sprintf("methods %s and %s both have id=%d", existing.method.Name, method.Name, method.ID))
	}
	if m.routes == nil {
		m.routes = map[uint16]route{}
	}
	m.routes[method.ID] = route{method: method, handler: handler}
}

// Wrap replaces each registered handler with middleware's result for it.
func (m *Mux) Wrap(middleware func(method *Descriptor, next Handler) Handler) {
	for id, existing := range m.routes {
		existing.handler = middleware(existing.method, existing.handler)
		m.routes[id] = existing
	}
}

// Dispatch checks the role of ctx's Peer and the rights of proxies, and executes one request. Package node checks the
// kind of other servers.
func (m *Mux) Dispatch(ctx context.Context, methodID uint16, body, payload []byte) (Message, error) {
	target, ok := m.routes[methodID]
	if !ok && m.UnknownMethodError != nil {
		return Message{}, m.UnknownMethodError
	}
	if !ok {
		return Message{}, errcode.UnsupportedVersion.Errorf(
			"this node has no method with id=%d: check the address and the node's version", methodID)
	}
	if peer := GetPeer(ctx); peer.Role < target.method.Role {
		return Message{}, errcode.PermissionDenied.Errorf(
			"%s requires role=%s, and %q has role=%s", target.method.Name, target.method.Role, peer.Name, peer.Role)
	}
	if err := checkProxyRights(ctx, target.method); err != nil {
		return Message{}, err
	}
	return target.handler(ctx, body, payload)
}

func checkBody(method *Descriptor, body []byte, encodingError error) error {
	if encodingError != nil {
		return errcode.InvalidArgument.Errorf("encode %s message: %w", method.Name, encodingError)
	}
	if len(body) > MaxMessageSize {
		return errcode.LimitExceeded.Errorf("%s message has %d bytes, the limit is %d",
			method.Name, len(body), MaxMessageSize)
	}
	return nil
}
