package blocks

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/client/diskcache"
)

func TestClientWithADiskCacheWalksOnlyTheMissingNodes(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		disk, err := diskcache.Open(diskcache.Options{
			Directory: t.TempDir(), ClusterID: "test", Capacity: diskcache.MinCapacity, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		countRequests := func() (walkCount, getCount int) {
			h.takeCalls()
			h.newClientWithDisk(disk).requireRange(17*blockSize, blockSize)
			calls := h.takeCalls()
			return calls["artist WalkTree"], calls["artist ProxyGet"] + calls["artist GetBlock"]
		}
		requireRequests := func(expectedWalkCount, expectedGetCount int) {
			t.Helper()
			walkCount, getCount := countRequests()
			require.Equal(t, []int{expectedWalkCount, expectedGetCount}, []int{walkCount, getCount})
		}
		requireRequests(1, 1)
		requireRequests(0, 0)

		// The patch replaces every node above the block, and not the block.
		h.root = h.newClient().patchFile(h.root, h.content[:blockSize], 16*blockSize)
		requireRequests(1, 0)
		requireRequests(0, 0)
	})
}
