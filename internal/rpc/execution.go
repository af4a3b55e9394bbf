package rpc

import (
	"context"
	"errors"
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

// Reserver sets aside memory for a response payload of size bytes, until the response has been sent.
type Reserver func(ctx context.Context, size int) error

type reserverKey struct{}

// WithReserver returns a context in which ReserveResponse calls reserve.
func WithReserver(ctx context.Context, reserve Reserver) context.Context {
	return context.WithValue(ctx, reserverKey{}, reserve)
}

// ReserveResponse waits until the transport has memory for a response payload of size bytes. A handler calls it at most
// once, and returns its error.
func ReserveResponse(ctx context.Context, size int) error {
	if reserve, ok := ctx.Value(reserverKey{}).(Reserver); ok {
		return reserve(ctx, size)
	}
	return nil
}
