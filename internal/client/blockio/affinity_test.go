package blockio_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// fakePool is a blockio.ConnectionPool that is connected to one server of the cluster.
type fakePool struct {
	rpc.Caller
	connectionCount  int
	connectedAddress string
	lastGetAddress   string
}

func (p *fakePool) CountConnections() int           { return p.connectionCount }
func (p *fakePool) IsConnected(address string) bool { return address == p.connectedAddress }

func (p *fakePool) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.GetBlock.Descriptor {
		p.lastGetAddress = address
	}
	return p.Caller.Call(ctx, address, method, body, payload)
}

func TestOnlyALargePoolPrefersAConnectedMember(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		route := h.GetRoute(pointer.ID.Partition)
		preferred := route.Members[route.FindPreferredMember(pointer.ID.Transaction)]
		for _, connected := range route.Members {
			for connectionCount, expected := range map[int]*protocol.Replica{1: preferred, 100: connected} {
				pool := &fakePool{Caller: h, connectionCount: connectionCount, connectedAddress: connected.Address}
				require.NoError(t, getBlock(h.newClient(blockio.Options{Caller: pool}), pointer))
				require.Equal(t, expected.Address, pool.lastGetAddress)
			}
		}
	})
}

func TestOnlyAQuietClientReusesItsPartition(t *testing.T) {
	runOnCluster(t, 20, func(t *testing.T, h *harness) {
		countPartitionChanges := func(interval time.Duration) int {
			var partitions []block.PartitionID
			for range 64 {
				time.Sleep(interval)
				partitions = append(partitions, h.putBlocks(1)[0].ID.Partition)
			}
			return len(slices.Compact(partitions))
		}
		require.InDelta(t, 3, countPartitionChanges(time.Second), 1)
		require.Greater(t, countPartitionChanges(0), 56)
	})
}
