package consensus_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// A read that joined a group after its index was requested would miss the commits in between.
func TestConcurrentReadsSeeEveryAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 0)
	ctx, cancel := context.WithCancel(state.AllowFollowerRead(t.Context()))
	var acknowledgedIndex, readCount atomic.Uint64
	var readers sync.WaitGroup
	// The groups of a follower with a slow disk outlast several commits.
	g.replicas[(slices.Index(g.replicas, g.waitForLeader())+1)%3].syncDelay.Store(int64(20 * time.Millisecond))
	for index := range 4 * len(g.replicas) {
		readers.Go(func() {
			for r := g.replicas[index%len(g.replicas)]; ctx.Err() == nil; {
				time.Sleep(time.Duration(index) * time.Millisecond)
				expected := acknowledgedIndex.Load()
				// A read may fail during an election.
				_ = r.database.Read(ctx, func(reader state.Reader) error {
					readCount.Add(1)
					assert.GreaterOrEqual(t, reader.Revision(), expected)
					return nil
				})
			}
		})
	}
	for range 300 {
		acknowledgedIndex.Store(g.commitValue(nil))
	}
	cancel()
	readers.Wait()
	assert.Positive(t, readCount.Load())
}
