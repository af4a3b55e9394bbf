package blockio_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// With four servers, every partition has either the member that was slow once or the one that hangs.
func TestPutLeavesAHungMemberForOneThatWasSlowOnce(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, h *harness) {
		var requestCount atomic.Int64
		h.interceptCalls(func(ctx context.Context, request blocklayer.Request) error {
			if request.Method != protocol.PutBlocks.Descriptor {
				return nil
			}
			delay := 200 * time.Millisecond
			switch requestCount.Add(1) {
			case 1:
				delay = time.Second
			case 1 + block.ReplicaCount:
				delay = time.Hour
			}
			return sched.Sleep(ctx, sched.System, delay)
		})
		startTime := time.Now()
		h.putBlocks(1)
		require.EqualValues(t, 2, h.client.Statistics().RewriteCount)
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}
