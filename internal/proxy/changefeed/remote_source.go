package changefeed

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// RemoteSource is the Source of a standalone proxy.
type RemoteSource struct{ Catalog *catalogclient.Client }

// ListChanges implements Source.
func (s RemoteSource) ListChanges(
	ctx context.Context, request *protocol.ListChangesRequest,
) (*protocol.ChangePage, error) {
	return catalogclient.Call(rpc.WithOrigin(ctx, rpc.GetPeer(ctx)), s.Catalog, protocol.ListChanges, request)
}

// ListChangeKeys implements Source.
func (s RemoteSource) ListChangeKeys(
	ctx context.Context, request *protocol.ListChangeKeysRequest,
) (*protocol.ChangeKeys, error) {
	return catalogclient.CallFollower(ctx, s.Catalog, protocol.ListChangeKeys, request)
}

// ReadChangeFeeds implements Source.
func (s RemoteSource) ReadChangeFeeds(
	ctx context.Context, request *protocol.ReadChangeFeedsRequest,
) (*protocol.ReadChangeFeedsResponse, error) {
	return catalogclient.Call(ctx, s.Catalog, protocol.ReadChangeFeeds, request)
}
