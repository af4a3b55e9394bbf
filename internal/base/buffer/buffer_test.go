package buffer

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestSharedPoolDropsOnlyItemsThatStayedUnused(t *testing.T) {
	// The first item was in the pool at the previous collection, and the second has been used since.
	items := &sharedPool{items: []any{1, 2}, oldCount: 2, isTrimScheduled: true}
	items.Put(items.Get())
	items.trimItems()
	require.Equal(t, []any{2, nil}, []any{items.Get(), items.Get()})
}

func TestUnusedBuffersAreCollected(t *testing.T) {
	for _, length := range []int{1, maxSmallCapacity + 1} {
		released := Get(length)
		require.Len(t, released.Bytes, length)
		reference := weak.Make(released)
		released.Release()
		require.Eventually(t, func() bool {
			runtime.GC()
			return reference.Value() == nil
		}, time.Minute, time.Millisecond)
	}
}
