package mountcache

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// RemoteSource is the Source of a standalone proxy.
type RemoteSource struct {
	Catalog *catalogclient.Client
	// Forward sends a request as the peer of its context, within the proxy's credits.
	Forward func(ctx context.Context, method *rpc.Descriptor, body, payload []byte) (rpc.Message, error)
}

// ReadDirectories implements Source.
func (s RemoteSource) ReadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	return protocol.ReadDirectories.Call(ctx, forwarder(s), "", request)
}

// SubscribeCache implements Source.
func (s RemoteSource) SubscribeCache(
	ctx context.Context, request *protocol.CacheSubscription,
) (*protocol.CacheSubscription, error) {
	return catalogclient.Call(ctx, s.Catalog, protocol.SubscribeCache, request)
}

// RenewProxyCache implements Source.
func (s RemoteSource) RenewProxyCache(
	ctx context.Context, request *protocol.CacheRenewal,
) (*protocol.CacheGrant, error) {
	return catalogclient.Call(ctx, s.Catalog, protocol.RenewProxyCache, request)
}

// forwarder is an rpc.Caller that ignores the address.
type forwarder RemoteSource

func (f forwarder) Call(
	ctx context.Context, _ string, method *rpc.Descriptor, body []byte, _ [][]byte,
) (rpc.Message, error) {
	return f.Forward(ctx, method, body, nil)
}
