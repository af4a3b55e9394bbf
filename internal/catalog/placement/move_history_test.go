package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
)

func TestMoveOfAnEmptyPartitionMayBeReversed(t *testing.T) {
	for byteCount, expected := range map[int64]policy.Direction{0: 0, 1: policy.Outgoing} {
		cluster := &policy.Cluster{Stores: []*policy.Store{{ID: 1}}}
		cluster.Partitions = []policy.Partition{{ID: 1, Bytes: byteCount}}
		history, move := moveHistory{}, policy.Replacement{Partition: 1, Old: 1, New: 2, Reason: policy.Rebalance}
		history.recordMoves(cluster, policy.Plan{Replacements: []policy.Replacement{move}}, 0)
		history.annotateStores(cluster, time.Minute)
		require.Equal(t, expected, cluster.Stores[0].RecentMove)
	}
}
