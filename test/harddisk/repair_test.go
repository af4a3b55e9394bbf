package harddisk_test

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var repairMiB = flag.Int("repair-mib", 64, "size of the partition replica to repair")

const repairedBlockSize = 4 << 20

// writeToTwoMembers writes blocks of a transaction that never closes, and returns the member that lacks them.
func (c *cluster) writeToTwoMembers(partition block.PartitionID) (lacking *blocklayer.Server, blocks []store.Block) {
	response, err := protocol.GetRoutes.Call(c.t.Context(), c, blocklayer.CatalogAddress,
		&protocol.GetRoutesRequest{Partitions: []uint32{uint32(partition)}})
	require.NoError(c.t, err)
	route, content := response.Routes[0], slices.Repeat([]byte{1}, repairedBlockSize)
	pointer := block.NewPointer(block.ID{Transaction: 1 << 50, Partition: partition}, content)
	for range *repairMiB << 20 / repairedBlockSize {
		pointer.ID.Sequence++
		blocks = append(blocks, store.Block{Family: 1 << 50, Pointer: pointer, Data: content})
	}
	for index, member := range route.Members {
		isMember := func(server *blocklayer.Server) bool { return server.Address == member.Address }
		server := c.Servers[slices.IndexFunc(c.Servers, isMember)]
		if index == 0 {
			lacking = server
			continue
		}
		for batch := range slices.Chunk(blocks, 4) {
			require.NoError(c.t, server.Store.Put(partition, route.Generation, batch))
		}
	}
	return lacking, blocks
}

func TestStudioStaysWithinLimitsDuringRepair(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		lacking, blocks := c.writeToTwoMembers(1)
		startTime := chooseStartTime()
		var group sync.WaitGroup
		group.Go(func() {
			time.Sleep(time.Until(startTime))
			lacking.Restart()
			for lacking.Services.Repair.Statistics().CopiedBlocks < int64(len(blocks)) ||
				lacking.Store.Usage().MissingCount > 0 {
				if time.Sleep(10 * time.Millisecond); !assert.Less(t, time.Since(startTime), 10*time.Minute) {
					return
				}
			}
			elapsed := time.Since(startTime)
			t.Logf("repair: %s, %.0f%% of the disk's rate",
				elapsed, 100*float64(*repairMiB<<20)/elapsed.Seconds()/diskmodel.BytesPerSecond)
			t.Logf("repaired disk: %+v", lacking.HardDisk.GetStatistics())
			for class, work := range lacking.Store.GetQueue().GetStatistics() {
				t.Logf("repaired disk: class=%s busy_time=%s", diskqueue.Class(class), work.BusyTime)
			}
		})
		report := c.runStudio("artist", *rate, startTime)
		group.Wait()
		requireWithinLimits(t, report)
		for _, repaired := range blocks {
			require.NoError(t, lacking.Store.CheckBlock(repaired.Family, repaired.Pointer))
		}
	})
}
