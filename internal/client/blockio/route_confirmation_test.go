package blockio_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// isolatedServers is an rpc.Caller whose block servers have no contact with the catalog.
type isolatedServers struct{ rpc.Caller }

func (i isolatedServers) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	message, err := i.Caller.Call(ctx, address, method, body, payload)
	if method == protocol.PutBlocks.Descriptor && err == nil {
		message.Body, err = proto.Marshal(&protocol.PutBlocksResponse{LacksCatalogContact: true})
	}
	return message, err
}

func TestPutOnRemovedServersIsRewrittenOrNeverCommits(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Second} {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			catalog, outageEnd := new(rpc.Mux), time.Now().Add(outage)
			replaced := &protocol.Route{Partition: 1, Generation: 7, Members: []*protocol.Replica{{Store: 99}}}
			rpc.Handle(catalog, protocol.GetRoutes,
				func(context.Context, *protocol.GetRoutesRequest) (*protocol.GetRoutesResponse, error) {
					time.Sleep(time.Until(outageEnd))
					return &protocol.GetRoutesResponse{Routes: []*protocol.Route{replaced, h.GetRoute(2)}}, nil
				})
			rpc.Handle(catalog, protocol.GetWritablePartitions,
				func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
					return &protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(2)}}, nil
				})
			h.Network.Attach(blocklayer.CatalogAddress, catalog)
			client := h.newClient(blockio.Options{Caller: isolatedServers{h}})
			client.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(1)}})
			upload := blocklayer.NewUpload(client, 1)
			pointer, err := putBlock(upload.NewSibling(upload.Transaction()+1), "content")
			require.NoError(t, err)
			if outage == 0 {
				require.EqualValues(t, 2, pointer.ID.Partition)
				require.NoError(t, upload.ConfirmRoutes(ctx))
			} else {
				require.ErrorIs(t, upload.ConfirmRoutes(ctx), errcode.Aborted)
			}
		})
	}
}

func TestUnconfirmedPutsCommitIfTheNewMembersHaveEveryBlock(t *testing.T) {
	contents := []string{"first", "second"}
	for copiedCount := range len(contents) + 1 {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			catalog, outageEnd := new(rpc.Mux), time.Now().Add(5*time.Second)
			rpc.Handle(catalog, protocol.GetRoutes,
				func(context.Context, *protocol.GetRoutesRequest) (*protocol.GetRoutesResponse, error) {
					time.Sleep(time.Until(outageEnd))
					return &protocol.GetRoutesResponse{Routes: []*protocol.Route{h.GetRoute(1)}}, nil
				})
			h.Network.Attach(blocklayer.CatalogAddress, catalog)
			client := h.newClient(blockio.Options{Caller: isolatedServers{h}})
			client.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(1)}})
			upload := blocklayer.NewUpload(client, 1)
			for _, content := range contents {
				_, err := putBlock(upload, content)
				require.NoError(t, err)
			}

			keys, formerMembers := h.ListBlocks(), h.ListMembers(1)
			moved := &protocol.Route{Partition: 1, Generation: 7}
			for _, server := range h.Servers {
				if !slices.Contains(formerMembers, server) {
					moved.Members = append(moved.Members, server.Replica)
					for _, key := range keys[:copiedCount] {
						server.WriteBlock(key, formerMembers[0].ReadBlock(key))
					}
				}
			}
			h.SetRoute(moved)

			if err := upload.ConfirmRoutes(ctx); copiedCount == len(contents) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errcode.Aborted)
			}
		})
	}
}
