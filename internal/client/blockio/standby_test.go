package blockio_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestStandbyRoutesAreNotUsedAfterTheOutage(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		h.client.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(1)}, IsStandby: true})
		catalog := new(rpc.Mux)
		rpc.Handle(catalog, protocol.GetWritablePartitions,
			func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
				return &protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(2)}}, nil
			})
		h.Network.Attach(blocklayer.CatalogAddress, catalog)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2, h.putBlocks(1)[0].ID.Partition)
	})
}
