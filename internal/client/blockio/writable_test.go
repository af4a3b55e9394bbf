package blockio_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestOneOfManyClientsRarelyAsksAFullClusterForSpace(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		var hasSpace atomic.Bool
		mux := new(rpc.Mux)
		rpc.Handle(mux, protocol.GetWritablePartitions,
			func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
				if hasSpace.Load() {
					return h.GetWritablePartitions(), nil
				}
				return &protocol.WritablePartitions{Error: protocol.EncodeError(errcode.NoSpace)}, nil
			})
		h.Network.Attach(blocklayer.CatalogAddress, mux)
		catalog := h.NewCatalogClient(h, time.Minute)
		catalog.ObserveClientCount(10_000)
		client := blockio.New(blockio.Options{Scheduler: h.Scheduler, Caller: h, Catalog: catalog})
		defer client.Close()
		upload := blocklayer.NewUpload(client, 2)
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
			_, err := putBlock(upload, "content")
			require.ErrorIs(t, err, errcode.NoSpace)
		}
		require.LessOrEqual(t, h.countCalls(protocol.GetWritablePartitions.Descriptor), 13)

		hasSpace.Store(true)
		time.Sleep(10 * time.Second)
		_, err := putBlock(upload, "content")
		require.NoError(t, err)
	})
}

// A proxy delays the answer, as it does while many clients ask.
func TestPutThatFindsTwoFullStoresWaitsForTheCatalog(t *testing.T) {
	runOnCluster(t, 9, func(t *testing.T, h *harness) {
		h.putBlocks(1)
		for _, server := range h.Servers {
			server.SetFault(blocklayer.Fault{Err: errcode.NoSpace})
		}
		mux := new(rpc.Mux)
		rpc.Handle(mux, protocol.GetWritablePartitions,
			func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
				time.Sleep(200 * time.Millisecond)
				return &protocol.WritablePartitions{Error: protocol.EncodeError(errcode.NoSpace)}, nil
			})
		h.Network.Attach(blocklayer.CatalogAddress, mux)
		_, err := putBlock(h.upload, "content")
		require.ErrorIs(t, err, errcode.NoSpace)
		require.EqualValues(t, 2, h.client.Statistics().RewriteCount)
	})
}
