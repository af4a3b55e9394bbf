package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
)

type (
	priorityKey   struct{}
	originKey     struct{}
	proxyKey      struct{}
	batchDelayKey struct{}
	directKey     struct{}
	connectionKey struct{}
)

// WithPriority sets the priority of the calls that use the returned context.
func WithPriority(ctx context.Context, priority flow.Priority) context.Context {
	if GetPriority(ctx) == priority {
		return ctx
	}
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the value of WithPriority. In a handler it is that of the request, which its calls inherit.
func GetPriority(ctx context.Context) flow.Priority {
	priority, _ := ctx.Value(priorityKey{}).(flow.Priority)
	return priority
}

// WithOrigin makes the calls that use the returned context on behalf of origin. The node that executes them accepts
// that only from KindProxy or KindCatalog, and only for a method with IsForwardable. The transport adds the
// feature.Caller of ctx, so a handler forwards its request with WithOrigin(ctx, GetPeer(ctx)).
func WithOrigin(ctx context.Context, origin Peer) context.Context {
	return context.WithValue(ctx, originKey{}, &origin)
}

// WithoutOrigin undoes WithOrigin.
func WithoutOrigin(ctx context.Context) context.Context {
	if getOrigin(ctx) == nil {
		return ctx
	}
	return context.WithValue(ctx, originKey{}, (*Peer)(nil))
}

func getOrigin(ctx context.Context) *Peer {
	origin, _ := ctx.Value(originKey{}).(*Peer)
	return origin
}

// MaxBatchedLatency is the time in a handler from which a response waits for no other to share a packet. Such a
// request has waited for something, like a turn, and others now wait for its caller.
const MaxBatchedLatency = 100 * time.Millisecond

// WithBatchDelay lets each forwarded request that uses the returned context wait for up to delay to share a packet
// with other frames.
func WithBatchDelay(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, batchDelayKey{}, delay)
}

// GetBatchDelay returns the value of WithBatchDelay, or 0.
func GetBatchDelay(ctx context.Context) time.Duration {
	delay, _ := ctx.Value(batchDelayKey{}).(time.Duration)
	return delay
}

// WithoutProxies returns a context whose calls fail with errcode.Unreachable if the node's certificate is a proxy's.
func WithoutProxies(ctx context.Context) context.Context {
	return context.WithValue(ctx, directKey{}, true)
}

// ExcludesProxies reports whether ctx is from WithoutProxies.
func ExcludesProxies(ctx context.Context) bool { return ctx.Value(directKey{}) != nil }

// WithConnectionID returns a context for GetConnectionID.
func WithConnectionID(ctx context.Context, connectionID uint64) context.Context {
	return context.WithValue(ctx, connectionKey{}, connectionID)
}

// GetConnectionID tells the clients of one node apart. It is 0 on a network without connections.
func GetConnectionID(ctx context.Context) uint64 {
	connectionID, _ := ctx.Value(connectionKey{}).(uint64)
	return connectionID
}

// GetProxy returns the sender of a forwarded request. GetPeer then returns its origin.
func GetProxy(ctx context.Context) (proxy Peer, isForwarded bool) {
	if sender, _ := ctx.Value(proxyKey{}).(*Peer); sender != nil {
		return *sender, true
	}
	return Peer{}, false
}

// Envelope is what a network carries with each request, in addition to the identity of its connection.
type Envelope struct {
	Priority flow.Priority
	// Origin is nil unless the request is forwarded.
	Origin *Peer
}

// GetEnvelope returns the Envelope of a call that uses ctx.
func GetEnvelope(ctx context.Context) Envelope {
	return Envelope{Priority: GetPriority(ctx), Origin: getOrigin(ctx)}
}

// Open returns the context for Mux.Dispatch. The Peer of ctx is the sender.
func (e Envelope) Open(ctx context.Context) context.Context {
	ctx = WithoutOrigin(WithPriority(ctx, e.Priority))
	if e.Origin == nil {
		if _, isInherited := GetProxy(ctx); isInherited {
			// An in-memory network passes the sender's context on.
			return context.WithValue(ctx, proxyKey{}, (*Peer)(nil))
		}
		return ctx
	}
	origin := *e.Origin
	if origin.Role == RoleServer {
		// No other node sends requests through proxies.
		origin.Kind = KindBlockServer
	}
	return WithPeer(context.WithValue(ctx, proxyKey{}, new(GetPeer(ctx))), origin)
}

// checkProxyRights enforces the trust boundary of proxies, which depends only on the kind in their certificates.
func checkProxyRights(ctx context.Context, method *Descriptor) error {
	peer := GetPeer(ctx)
	sender, isForwarded := GetProxy(ctx)
	switch {
	case isForwarded && sender.Role == RoleServer && sender.Kind == "":
		// This is no answer for the origin.
		return errcode.Unavailable.Errorf("%q may forward no request: its certificate states no kind", sender.Name)
	case isForwarded && !sender.IsProxy() && sender.Kind != KindCatalog:
		return errcode.PermissionDenied.Errorf("%q is not a proxy, and may not call %s for %q",
			sender.Name, method.Name, peer.Name)
	case isForwarded && (!method.IsForwardable || peer.Role == RoleServer && !method.AllowsNode(KindBlockServer)):
		return errcode.PermissionDenied.Errorf("proxy %q may not forward %s for %q", sender.Name, method.Name, peer.Name)
	case peer.IsProxy() && !method.AllowsNode(KindProxy):
		return errcode.PermissionDenied.Errorf("%q is a proxy, which may not call %s", peer.Name, method.Name)
	case method.Role == RoleServer && !peer.IsProxy() && slices.Equal(method.NodeKinds, []NodeKind{KindProxy}):
		return errcode.PermissionDenied.Errorf("%q is not a proxy, and may not call %s", peer.Name, method.Name)
	}
	return nil
}
