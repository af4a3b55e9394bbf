package rpc

import (
	"bytes"
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// ErrWouldBlock ends an inline execution. The transport then executes the request again, in a goroutine of its own.
var ErrWouldBlock = errors.New("the request cannot be executed inline")

type inlineKey struct{}

// WithInline returns the context of inline executions.
func WithInline(ctx context.Context) context.Context {
	return context.WithValue(ctx, inlineKey{}, true)
}

// IsInline reports whether the handler must return ErrWouldBlock instead of blocking.
func IsInline(ctx context.Context) bool { return ctx.Value(inlineKey{}) != nil }

// AllowInline lets the transport execute a registered method in the goroutine that reads the connection, which saves
// waking a thread. The handler must test IsInline before it blocks or has any effect.
func (m *Mux) AllowInline(method *Descriptor) {
	target := m.routes[method.ID]
	target.allowsInline = true
	m.routes[method.ID] = target
}

// AllowsInline reports whether AllowInline was called for a method.
func (m *Mux) AllowsInline(methodID uint16) bool { return m.routes[methodID].allowsInline }

// Responder is the transport's interface to a handler with a large payload.
type Responder interface {
	// ReserveMemory waits until there is memory for a payload of size bytes, and holds it until the response has been
	// sent. A handler calls it at most once, and returns its error.
	ReserveMemory(ctx context.Context, size int) error
	// AttachFile takes ownership of payload and sends it with the response. The handler then returns no payload or error.
	AttachFile(payload *buffer.FileRange)
	// TakePayload passes ownership of the request's payload to the handler.
	TakePayload() *buffer.Buffer
	// SetCompletion sets a function to call once the response has been sent or dropped. A handler calls it at most once.
	SetCompletion(complete func())
}

type responderKey struct{}

// WithResponder returns a context for GetResponder.
func WithResponder(ctx context.Context, responder Responder) context.Context {
	return context.WithValue(ctx, responderKey{}, responder)
}

// GetResponder returns false in an inline execution and on an in-memory network.
func GetResponder(ctx context.Context) (Responder, bool) {
	responder, ok := ctx.Value(responderKey{}).(Responder)
	return responder, ok
}

// ReserveResponse calls ReserveMemory if ctx has a Responder.
func ReserveResponse(ctx context.Context, size int) error {
	if responder, ok := GetResponder(ctx); ok {
		return responder.ReserveMemory(ctx, size)
	}
	return nil
}

// RetainPayload returns the request's payload in a buffer that outlives the handler. The caller bounds that memory.
func RetainPayload(ctx context.Context, payload []byte) *buffer.Buffer {
	if responder, ok := GetResponder(ctx); ok {
		return responder.TakePayload()
	}
	return buffer.Wrap(bytes.Clone(payload))
}

// RunAfterResponse calls SetCompletion if ctx has a Responder, and otherwise complete.
func RunAfterResponse(ctx context.Context, complete func()) {
	if responder, ok := GetResponder(ctx); ok {
		responder.SetCompletion(complete)
	} else {
		complete()
	}
}
