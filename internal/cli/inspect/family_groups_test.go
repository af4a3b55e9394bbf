package inspect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestFamiliesAreGroupedInBoundedBatches(t *testing.T) {
	const familyCount, rootsPerFamily, maxRootCount = 1000, 3, 60
	groups := familyGroups{maxRootCount: maxRootCount}
	defer groups.closeFiles()
	for index := range uint64(familyCount * rootsPerFamily) {
		groups.addRoot(&protocol.Root{Family: index % familyCount, Pointer: []byte{byte(index / familyCount)}})
	}
	visitedCount := 0
	require.NoError(t, groups.forEachBatch(func(families familyRoots) error {
		require.LessOrEqual(t, len(families)*rootsPerFamily, maxRootCount)
		for _, roots := range families {
			require.Len(t, roots, rootsPerFamily)
		}
		visitedCount += len(families)
		return nil
	}))
	require.Equal(t, familyCount, visitedCount)
}
