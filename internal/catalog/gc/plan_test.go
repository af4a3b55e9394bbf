package gc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestPlanHasAShardForEachHostWithinTheLimitsOfItsSize(t *testing.T) {
	const versionCount, maxShardVersions = 400, 100
	for hostCount, expectedShardCount := range map[int]int{1: 4, 8: 8, 20: 20, 200: 40} {
		runWorker(t, gctest.Options{MaxShardVersions: maxShardVersions}, func(t *testing.T, worker *testWorker) {
			worker.CloneFile(worker.CreateFile("/file", 0), "/clones", versionCount-1)
			cycle := worker.RequestCycle()
			shardIndexes := map[uint32]bool{}
			pollWorkers := func() bool {
				for index := range hostCount * 4 {
					address := fmt.Sprintf("host-%d:%d", index%hostCount, index)
					request := &protocol.PollGCRequest{Address: address}
					if shard := gctest.CallCatalog(worker.Cluster, protocol.PollGC, request).Shard; shard != nil {
						require.Equal(t, cycle, shard.Cycle.Number)
						shardIndexes[shard.Index] = true
					}
				}
				return len(shardIndexes) > 0
			}
			worker.WaitUntil(pollWorkers)
			pollWorkers()
			require.Len(t, shardIndexes, expectedShardCount, "host_count=%d", hostCount)
		})
	}
}
