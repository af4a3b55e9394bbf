package surveyclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestBatchesKeepFamiliesTogetherAndGrowWithTheCluster(t *testing.T) {
	for _, test := range []struct {
		serverCount, familyCount, versionsPerFamily int
		blocksPerVersion                            uint64
		expected                                    []int
	}{
		{serverCount: 12, familyCount: 3, versionsPerFamily: 5000, expected: []int{5000, 5000, 5000}},
		{serverCount: 12, familyCount: 1, versionsPerFamily: 9000, expected: []int{8192, 808}},
		{serverCount: 12, familyCount: 5, versionsPerFamily: 2, blocksPerVersion: 40_000, expected: []int{4, 4, 2}},
		{serverCount: 1200, familyCount: 5, versionsPerFamily: 2, blocksPerVersion: 40_000, expected: []int{8, 2}},
	} {
		var sizes []int
		var lastSent, lastAdded uint64
		batcher := (&Pool{clusterSize: test.serverCount}).NewBatcher(func(batch []*protocol.VersionRoot) error {
			require.Equal(t, lastSent+1, batch[0].Version)
			sizes, lastSent = append(sizes, len(batch)), batch[len(batch)-1].Version
			return nil
		})
		for family := range uint64(test.familyCount) {
			root := &protocol.Root{Family: family, Size: test.blocksPerVersion, BlockSize: 1}
			for range test.versionsPerFamily {
				lastAdded++
				require.NoError(t, batcher.AddVersions([]*protocol.VersionRoot{{Version: lastAdded, Root: root}}))
			}
		}
		require.NoError(t, batcher.Flush())
		require.Equal(t, test.expected, sizes, "%+v", test)
	}
}
