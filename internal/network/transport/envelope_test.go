package transport

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

var proxyPeer = rpc.Peer{Name: "proxy-1", Role: rpc.RoleServer, Kind: rpc.KindProxy}

// startLookupServer serves Lookup, which fails with an error that describes the context and the path of its request.
func startLookupServer(t *testing.T, isSecure bool) *fixture {
	return startServer(t, isSecure, func(mux *rpc.Mux) {
		rpc.Handle(mux, protocol.Lookup, func(
			ctx context.Context, request *protocol.LookupRequest,
		) (*protocol.LookupResponse, error) {
			proxy, _ := rpc.GetProxy(ctx)
			return nil, errcode.NotFound.Errorf("%v %v %s %d %s",
				rpc.GetPeer(ctx), feature.GetCaller(ctx), proxy.Name, rpc.GetPriority(ctx), request.Path)
		})
	})
}

func TestForwardedRequestKeepsItsOriginAndPriority(t *testing.T) {
	origin := rpc.Peer{Name: "artist", CredentialID: 1 << 60}
	origin.Delegation = rpc.Delegation{Issuer: 1 << 30, Digest: [rpc.DelegationDigestSize]byte{1, 11: 2}}
	caller := feature.Caller{Program: feature.Program{Release: "v9.0.0", SupportedLevel: 9}, Host: "192.0.2.7"}
	for _, isSecure := range []bool{false, true} {
		server := startLookupServer(t, isSecure)
		client := server.newClient(t, proxyPeer, "test")
		for priority := flow.PriorityRetry; priority <= flow.PriorityHigh; priority++ {
			ctx := rpc.WithPriority(rpc.WithOrigin(feature.WithCaller(t.Context(), caller), origin), priority)
			_, err := protocol.Lookup.Call(ctx, client, server.address, &protocol.LookupRequest{Path: "/a"})
			require.EqualError(t, err, fmt.Sprintf("%v %v proxy-1 %d /a", origin, caller, priority))
		}
	}
}

func TestOnlyAProxyForwardsAndOnlyListedMethods(t *testing.T) {
	server := startLookupServer(t, true)
	admin := rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}
	blockServer := rpc.Peer{Name: "proxy-1", Role: rpc.RoleServer, Kind: rpc.KindBlockServer}
	for _, c := range []struct {
		sender rpc.Peer
		origin *rpc.Peer
		method *rpc.Descriptor
	}{
		{artist, &admin, protocol.Lookup.Descriptor},
		{blockServer, &artist, protocol.Lookup.Descriptor},
		{proxyPeer, &admin, adminMethod.Descriptor},
		{proxyPeer, &artist, echoMethod.Descriptor},
		{proxyPeer, &blockServer, protocol.Lookup.Descriptor},
		{proxyPeer, nil, protocol.Lookup.Descriptor},
		{proxyPeer, nil, adminMethod.Descriptor},
	} {
		ctx := t.Context()
		if c.origin != nil {
			ctx = rpc.WithOrigin(ctx, *c.origin)
		}
		_, err := server.newClient(t, c.sender, "test").Call(ctx, server.address, c.method, nil, nil)
		require.ErrorIs(t, err, errcode.PermissionDenied, "sender=%v origin=%v method=%s", c.sender, c.origin, c.method.Name)
	}
}

func TestTruncatedOriginIsRefused(t *testing.T) {
	encoded := prependOrigin(artist, feature.Caller{Host: "host"}, nil)
	for length := range encoded {
		_, _, err := openEnvelope(t.Context(), frameHeader{kind: kindForwarded}, encoded[:length])
		require.ErrorIs(t, err, errcode.InvalidArgument, "length=%d", length)
	}
}

func TestCallForAReplicaIsNotSentToAProxy(t *testing.T) {
	server := startServer(t, true)
	listener, mux := listen(t), new(rpc.Mux)
	rpc.Handle(mux, adminMethod, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	proxy := NewServer(mux, ServerOptions{
		TLS: server.issueTLS(t, proxyPeer, auth.NewServerTLS), ClusterID: "test", Logger: slog.New(slog.DiscardHandler),
	})
	served := make(chan error)
	go func() { served <- proxy.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })

	client := server.newClient(t, rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}, "test")
	ctx := rpc.WithoutProxies(t.Context())
	_, err := adminMethod.Call(ctx, client, server.address, &protocol.Empty{})
	require.NoError(t, err)
	_, err = adminMethod.Call(ctx, client, listener.Addr().String(), &protocol.Empty{})
	require.ErrorIs(t, err, errcode.Unreachable)
	require.ErrorContains(t, err, "is a proxy")
}
