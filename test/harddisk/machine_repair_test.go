//go:build measurements

package harddisk_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var partitionMiB = flag.Int("partition-mib", 128, "size of each partition of the lost server")

func isMember(route *protocol.Route, server *blocklayer.Server) bool {
	return slices.ContainsFunc(route.Members, func(member *protocol.Replica) bool {
		return member.Address == server.Address
	})
}

// fillPartitionsOf writes blocks of a transaction that never closes to the other members of each partition of lost.
// As with uploads, a partition's blocks are not adjacent on a disk.
func (c *cluster) fillPartitionsOf(lost *blocklayer.Server) (partitionCount, blockCount int) {
	response, err := protocol.ListRoutes.Call(c.t.Context(), c, blocklayer.CatalogAddress, &protocol.ListRoutesRequest{})
	require.NoError(c.t, err)
	routes := slices.DeleteFunc(response.Routes, func(route *protocol.Route) bool {
		return !isMember(route, lost)
	})
	content := slices.Repeat([]byte{1}, repairedBlockSize)
	pointer := block.NewPointer(block.ID{Transaction: 1 << 50}, content)
	for range *partitionMiB << 20 / repairedBlockSize {
		pointer.ID.Sequence++
		for _, route := range routes {
			pointer.ID.Partition = block.PartitionID(route.Partition)
			for _, server := range c.Servers {
				if server != lost && isMember(route, server) {
					require.NoError(c.t, server.Store.Put(pointer.ID.Partition, route.Generation,
						[]store.Block{{Family: 1 << 50, Pointer: pointer, Data: content}}))
				}
			}
			blockCount++
		}
	}
	return len(routes), blockCount
}

// computeRepairLimit returns the least time in which diskCount disks can copy blockCount blocks of partitionCount
// partitions. A block takes a seek and a transfer to read, and a transfer to write; a partition goes to one disk.
func computeRepairLimit(diskCount, partitionCount, blockCount int) time.Duration {
	transferTime := repairedBlockSize * time.Second / diskmodel.BytesPerSecond
	return max((diskmodel.SeekTime+2*transferTime)*time.Duration(blockCount)/time.Duration(diskCount),
		transferTime*time.Duration(blockCount/partitionCount*((partitionCount+diskCount-1)/diskCount)))
}

func TestRepairTimeOfALostServer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		lost := c.Servers[0]
		lost.Stop()
		partitionCount, blockCount := c.fillPartitionsOf(lost)
		time.Sleep(30 * time.Second) // The sizes are reported.
		_, err := protocol.SetServerState.Call(t.Context(), c, blocklayer.CatalogAddress,
			&protocol.SetServerStateRequest{Name: lost.Address, State: protocol.ServerState_SERVER_STATE_REMOVED})
		require.NoError(t, err)
		countStoredBlocks := func() (count int) {
			for _, server := range c.Servers[1:] {
				count += int(server.Store.Usage().BlockCount)
			}
			return count
		}
		isCopying := func(server *blocklayer.Server) bool { return server.Store.Usage().MissingCount > 0 }
		for !slices.ContainsFunc(c.Servers[1:], isCopying) {
			time.Sleep(10 * time.Millisecond)
		}
		startTime, before := time.Now(), c.listBusyTimes()
		for c.sumCopiedBytes() < int64(blockCount)*repairedBlockSize || slices.ContainsFunc(c.Servers[1:], isCopying) {
			if time.Sleep(10 * time.Millisecond); !assert.Less(t, time.Since(startTime), time.Hour) {
				return
			}
		}
		require.GreaterOrEqual(t, countStoredBlocks(), block.ReplicaCount*blockCount)
		elapsed, limit := time.Since(startTime), computeRepairLimit(len(c.Servers)-1, partitionCount, blockCount)
		busyTimes := c.listBusyTimes()
		var sum time.Duration
		for index := range busyTimes {
			busyTimes[index] -= before[index]
			sum += busyTimes[index]
		}
		t.Logf("partitions=%d elapsed=%s limit=%s share=%.0f%% mean_busy=%s max_busy=%s", partitionCount, elapsed,
			limit.Round(time.Millisecond), 100*float64(limit)/float64(elapsed),
			(sum / time.Duration(len(busyTimes))).Round(time.Millisecond), slices.Max(busyTimes).Round(time.Millisecond))
	})
}

func (c *cluster) listBusyTimes() (busyTimes []time.Duration) {
	for _, server := range c.Servers[1:] {
		busyTimes = append(busyTimes, server.HardDisk.GetStatistics().BusyTime)
	}
	return busyTimes
}
