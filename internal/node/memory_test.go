package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitExceedsTheBudgetOnlyForALargeLiveHeap(t *testing.T) {
	require.EqualValues(t, baseMemoryBudget, computeMemoryLimit(baseMemoryBudget, 0))
	require.EqualValues(t, baseMemoryBudget, computeMemoryLimit(baseMemoryBudget, 150<<20))
	for _, liveBytes := range []int64{200 << 20, 4 << 30} {
		limit := computeMemoryLimit(baseMemoryBudget, liveBytes)
		require.Greater(t, limit, liveBytes*5/4)
		require.Less(t, limit, liveBytes*3/2)
	}
}

func TestEachCollectionEndsTheWait(t *testing.T) {
	for range 3 {
		result := make(chan bool, 1)
		go func() { result <- waitForCollection(t.Context()) }()
		for len(result) == 0 {
			runtime.GC()
		}
		require.True(t, <-result)
	}
}
