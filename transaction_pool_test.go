package cowstore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestInterleavedFullTransactionsCommit(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transactions := []*cowstore.Transaction{
			client.MustBegin(), client.MustBegin(), client.MustBegin(), client.MustBegin(),
		}
		for index := range len(transactions) * limits.MaxOperationsPerCommit {
			file, err := transactions[index%len(transactions)].Create(t.Context(), fmt.Sprint("/frames/", index))
			require.NoError(t, err)
			if index >= len(transactions) {
				file.Discard()
			}
		}
		for _, index := range []int{0, 2, 1, 3} {
			require.NoError(t, getError(transactions[index].Commit(t.Context())))
		}
		time.Sleep(leaseTTL)
		require.True(t, cluster.IsClosed(block.TransactionID(client.MustBegin().ID()-1)), "a reserved ID stays open")
	})
}

func TestFullTransactionWithARewrittenFileCommits(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.MustUpdate(func(transaction *cowstore.Transaction) (err error) {
			var file *cowstore.File
			for index := range limits.MaxOperationsPerCommit {
				file, err = transaction.Create(t.Context(), fmt.Sprint("/frames/", index))
				require.NoError(t, err)
			}
			for seed := range byte(3) {
				require.NoError(t, getError(file.WriteAt(clienttest.GenerateBlocks(seed, 128), 0)))
				require.NoError(t, file.Flush())
			}
			return nil
		})
	})
}

func TestMergeClosesTheIDsOfDiscardedFiles(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA, cowstore.Merge())
		for range 2 {
			file, err := transaction.Create(t.Context(), "/b")
			require.NoError(t, err)
			file.Discard()
		}
		client.CommitEdit("/a", 1, patchB)
		require.NoError(t, getError(transaction.Commit(t.Context())))
		time.Sleep(leaseTTL)
		require.True(t, cluster.IsClosed(block.TransactionID(transaction.ID()+1)))
	})
}

func TestRewrittenAppendFollowsAConcurrentOne(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, nil, cowstore.MergeAppends())
		for seed := range byte(3) {
			require.NoError(t, getError(file.WriteAt(clienttest.GenerateBlocks(seed, 128), int64(len(original)))))
			require.NoError(t, file.Flush())
		}
		client.CommitEdit("/a", len(original)/blockSize, patchA)
		require.NoError(t, getError(transaction.Commit(t.Context())))
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/a", original, patchA, clienttest.GenerateBlocks(2, 128))
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestFlushedNodesCountTowardTheSpaceOfARewrittenFile(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		expected := clienttest.GenerateBlocks(1, 64)
		transaction, file := client.BeginEdit("/a", 0, expected)
		for range 400 {
			expected[0]++
			require.NoError(t, getError(file.WriteAt(expected[:1], 0)))
			require.NoError(t, file.Flush())
		}
		time.Sleep(leaseTTL)
		cluster.CollectGarbage(t)
		require.LessOrEqual(t, cluster.CountStoredBytes(), 3*len(expected))
		require.NoError(t, getError(transaction.Commit(t.Context())))
		cluster.Dial(t).RequireContent("/a", expected)
	})
}
