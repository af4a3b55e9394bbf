package rpc

import "context"

// CallObserver times the calls that are made on behalf of one operation. It is safe for concurrent use.
type CallObserver interface {
	// BeginCall precedes each try of a typed call. It does not retain request.
	BeginCall(method *Descriptor, request any) (endCall func(err error))
}

type observerKey struct{}

// WithCallObserver returns a context whose calls are reported to observer. The calls that a Caller makes in order to
// carry one are part of that call.
func WithCallObserver(ctx context.Context, observer CallObserver) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

// beginObservedCall returns the context for the Caller.
func beginObservedCall(ctx context.Context, method *Descriptor, request any) (context.Context, func(err error)) {
	observer, ok := ctx.Value(observerKey{}).(CallObserver)
	if !ok {
		return ctx, func(error) {}
	}
	return WithCallObserver(ctx, nil), observer.BeginCall(method, request)
}
