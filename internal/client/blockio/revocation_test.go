package blockio_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestGetOfARevokedClientFailsAtOnce(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer, catalog := h.putBlocks(1)[0], new(rpc.Mux)
		rpc.Handle(catalog, protocol.GetRoutes,
			func(context.Context, *protocol.GetRoutesRequest) (*protocol.GetRoutesResponse, error) {
				return nil, errcode.PermissionDenied
			})
		h.Network.Attach(blocklayer.CatalogAddress, catalog)
		setFault(blocklayer.Fault{Err: errcode.PermissionDenied}, h.Servers...)
		start := time.Now()
		require.ErrorIs(t, getBlock(h.client, pointer), errcode.PermissionDenied)
		require.Less(t, time.Since(start), time.Second)
	})
}
