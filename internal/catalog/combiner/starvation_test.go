package combiner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestFastWriterDoesNotStarveABatch(t *testing.T) {
	for _, foldTime := range []time.Duration{5 * time.Millisecond, 3 * time.Second} {
		runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
			cluster.CombinerLink.SetInterceptor(protocol.PutBlocks.Descriptor,
				func(deliver clienttest.Deliver) (rpc.Message, error) {
					time.Sleep(foldTime)
					return deliver()
				})
			_, wait := startMerge(t, client, "/a", 0, patchA)
			for blockIndex := 1; blockIndex < 32; blockIndex++ {
				transaction, _ := client.BeginEdit("/a", blockIndex, patchB, cowstore.Rebase())
				_, err := transaction.Commit(t.Context())
				require.NoError(t, err)
				time.Sleep(foldTime / 4)
			}
			require.EqualValues(t, 1, cluster.Leader.Combiner.Statistics().PatchCount)
			require.NoError(t, wait())
		})
	}
}
