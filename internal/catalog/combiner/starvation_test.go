package combiner_test

import (
	"sync/atomic"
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
				transaction, _ := client.BeginEdit("/a", blockIndex, patchB, cowstore.Rebase(), cowstore.WithMode(0o644))
				_, err := transaction.Commit(t.Context())
				require.NoError(t, err)
				time.Sleep(foldTime / 4)
			}
			require.EqualValues(t, 1, cluster.Leader.Combiner.Statistics().PatchCount)
			require.NoError(t, wait())
		})
	}
}

func TestMergeByAnInodePathWaitsForARepeatedBatch(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		info, err := client.Stat(t.Context(), "/a")
		require.NoError(t, err)
		// A strict commit voids the first batch. Only that batch and its repetition have slow uploads.
		var isSlow atomic.Bool
		cluster.CombinerLink.SetInterceptor(protocol.PutBlocks.Descriptor,
			func(deliver clienttest.Deliver) (rpc.Message, error) {
				if isSlow.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				return deliver()
			})
		isSlow.Store(true)
		_, waitForSlowMerge := startMerge(t, client, "/a", 0, patchA)
		isSlow.Store(false)
		client.CommitEdit("/a", 1, patchB)
		isSlow.Store(true)
		time.Sleep(15 * time.Millisecond)
		isSlow.Store(false)

		reader, transaction := client.MustOpen("/a"), client.MustBegin()
		defer reader.Close()
		file, err := transaction.CloneReader(reader, cowstore.JoinInodePath(info.Inode, ""), cowstore.Merge())
		require.NoError(t, err)
		_, err = file.WriteAt(patchB, 2*blockSize)
		require.NoError(t, err)
		_, err = transaction.Commit(t.Context())
		require.NoError(t, err)
		client.RequireContent("/a", patchA, patchB, patchB, original[3*blockSize:])
		require.NoError(t, waitForSlowMerge())
	})
}
