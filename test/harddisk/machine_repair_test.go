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

var (
	partitionMiB = flag.Int("partition-mib", 128, "size of each partition of the lost server")
	sharedCount  = flag.Int("shared-partitions", 0, "fill only this many partitions, which have one source in common")
)

func isMember(route *protocol.Route, server *blocklayer.Server) bool {
	return slices.ContainsFunc(route.Members, func(member *protocol.Replica) bool {
		return member.Address == server.Address
	})
}

// selectRoutesOfOneSource returns sharedCount of routes that have one surviving member in common, and no other.
func (c *cluster) selectRoutesOfOneSource(routes []*protocol.Route) []*protocol.Route {
	for _, source := range c.Servers[1:] {
		shared := slices.DeleteFunc(slices.Clone(routes), func(r *protocol.Route) bool { return !isMember(r, source) })
		addresses := map[string]bool{}
		for _, route := range shared {
			for _, member := range route.Members {
				addresses[member.Address] = true
			}
		}
		if len(shared) == *sharedCount && len(addresses) == len(shared)+2 {
			return shared
		}
	}
	c.t.Skipf("no server shares %d partitions with the lost one", *sharedCount)
	return nil
}

// fillPartitionsOf writes blocks of a transaction that never closes to the other members of each partition of lost.
// As with uploads, a partition's blocks are not adjacent on a disk.
func (c *cluster) fillPartitionsOf(lost *blocklayer.Server) (partitionCount, blockCount int) {
	response, err := protocol.ListRoutes.Call(c.t.Context(), c, blocklayer.CatalogAddress, &protocol.ListRoutesRequest{})
	require.NoError(c.t, err)
	routes := slices.DeleteFunc(response.Routes, func(route *protocol.Route) bool {
		return !isMember(route, lost)
	})
	if *sharedCount > 0 {
		routes = c.selectRoutesOfOneSource(routes)
	}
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

// loseServer stops the first server, and returns the size of its partitions.
func (c *cluster) loseServer() (partitionCount, blockCount int) {
	c.Servers[0].Stop()
	defer time.Sleep(30 * time.Second) // The sizes are reported.
	return c.fillPartitionsOf(c.Servers[0])
}

// measureRepair removes the lost server, and logs the time of its repair beside the limit.
func (c *cluster) measureRepair(partitionCount, blockCount int) {
	t, survivors := c.t, c.Servers[1:]
	_, err := protocol.SetServerState.Call(t.Context(), c, blocklayer.CatalogAddress,
		&protocol.SetServerStateRequest{Name: c.Servers[0].Address, State: protocol.ServerState_SERVER_STATE_REMOVED})
	assert.NoError(t, err)
	isCopying := func(server *blocklayer.Server) bool { return server.Store.Usage().MissingCount > 0 }
	for !slices.ContainsFunc(survivors, isCopying) {
		time.Sleep(10 * time.Millisecond)
	}
	startTime, before := time.Now(), c.listBusyTimes()
	for c.sumCopiedBytes() < int64(blockCount)*repairedBlockSize || slices.ContainsFunc(survivors, isCopying) {
		if time.Sleep(10 * time.Millisecond); !assert.Less(t, time.Since(startTime), time.Hour) {
			return
		}
	}
	elapsed, limit := time.Since(startTime), computeRepairLimit(len(survivors), partitionCount, blockCount)
	busyTimes, storedCount := c.listBusyTimes(), 0
	var sum time.Duration
	for index, server := range survivors {
		busyTimes[index] = (busyTimes[index] - before[index]).Round(time.Millisecond)
		sum, storedCount = sum+busyTimes[index], storedCount+int(server.Store.Usage().BlockCount)
	}
	assert.GreaterOrEqual(t, storedCount, block.ReplicaCount*blockCount)
	slices.Sort(busyTimes)
	t.Logf("partitions=%d elapsed=%s limit=%s share=%.1f%% mean_busy=%s max_busy=%s", partitionCount, elapsed,
		limit.Round(time.Millisecond), 100*float64(limit)/float64(elapsed),
		(sum / time.Duration(len(busyTimes))).Round(time.Millisecond), busyTimes[len(busyTimes)-3:])
}

func TestRepairTimeOfALostServer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) { c.measureRepair(c.loseServer()) })
}

// The load should outlast the repair, which begins a second after it.
func TestRepairTimeBesideClients(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		partitionCount, blockCount := c.loseServer()
		requireWithinLimits(t, c.measureStudio(func(startTime time.Time) {
			time.Sleep(time.Until(startTime) + time.Second)
			c.measureRepair(partitionCount, blockCount)
		}))
	})
}

func (c *cluster) listBusyTimes() (busyTimes []time.Duration) {
	for _, server := range c.Servers[1:] {
		busyTimes = append(busyTimes, server.HardDisk.GetStatistics().BusyTime)
	}
	return busyTimes
}
