package placement

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// moveMemory is how long rebalancing remembers the direction of a store's last move. Promise 4 bounds the lifetime of
// garbage by the same time, so an imbalance that outlasts it is not the work of a late sweep.
const moveMemory = 24 * time.Hour

// moveHistory holds each store's last rebalancing move. Only the controller uses it.
type moveHistory map[block.StoreID]move

type move struct {
	direction policy.Direction
	time      time.Duration
}

// annotateStores sets each store's RecentMove. A new store changes every share, so it ends the history.
func (h moveHistory) annotateStores(cluster *policy.Cluster, now time.Duration) {
	if cluster.IsGrowing {
		clear(h)
	}
	for _, store := range cluster.Stores {
		if last := h[store.ID]; now-last.time < moveMemory {
			store.RecentMove = last.direction
		}
	}
}

// recordMoves omits the moves of empty partitions, whose reversal wastes no copy.
func (h moveHistory) recordMoves(cluster *policy.Cluster, plan policy.Plan, now time.Duration) {
	for _, replacement := range plan.Replacements {
		if replacement.Reason == policy.Rebalance && cluster.Partitions[replacement.Partition-1].Bytes > 0 {
			h[replacement.Old], h[replacement.New] = move{policy.Outgoing, now}, move{policy.Incoming, now}
		}
	}
}
