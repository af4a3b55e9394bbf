package blockio_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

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
