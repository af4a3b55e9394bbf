package rpc

import "context"

// CallObserver times the calls that are made on behalf of one operation. It is safe for concurrent use.
type CallObserver interface {
	// BeginCall precedes each try of a typed call, whose kind is the method's name, and each wait for shared calls.
	BeginCall(kind string) (endCall func(err error))
}

type observerKey struct{}

// WithCallObserver returns a context whose calls are reported to observer.
func WithCallObserver(ctx context.Context, observer CallObserver) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

// BeginObservedCall reports a call to ctx's observer, if any. Calls in the returned context are part of that call.
// Method.Call does this itself. Code that waits for calls which run in a shared context reports that wait.
func BeginObservedCall(ctx context.Context, kind string) (_ context.Context, endCall func(err error)) {
	observer, ok := ctx.Value(observerKey{}).(CallObserver)
	if !ok {
		return ctx, func(error) {}
	}
	return WithCallObserver(ctx, nil), observer.BeginCall(kind)
}
