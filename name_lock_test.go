package cowstore_test

import (
	"io/fs"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestContendedMergeRequiresItsUnlockedNames(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		other := cluster.Dial(t)
		directory := other.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Mkdir("/d") })
		stageMerge := func(blockIndex int) *cowstore.Transaction {
			transaction, _ := client.BeginEdit("/a", blockIndex, patchA, cowstore.Merge())
			require.NoError(t, transaction.RequireUnlockedName(directory.Inode, "name"))
			return transaction
		}
		// The combiner's version is marked as contended, so the next merge makes no strict attempt first.
		first, _ := other.BeginEdit("/a", 0, patchB, cowstore.Merge())
		second := stageMerge(1)
		other.CommitEdit("/a", 2, patchB)
		require.NoError(t, getError(first.Commit(t.Context())))
		refused := stageMerge(3)
		require.NoError(t, getError(second.Commit(t.Context())))

		require.NoError(t, getError(other.TryLockName(t.Context(), directory.Inode, "name", cowstore.LockExclusive)))
		require.ErrorIs(t, getError(refused.Commit(t.Context())), cowstore.ErrLocked)
		client.RequireContent("/a", patchB, patchA, patchB, original[3*blockSize:])
	})
}

func TestReleaseOfANameEndsWithItsClient(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		directory := client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Mkdir("/d") })
		lock, err := client.TryLockName(t.Context(), directory.Inode, "name", cowstore.LockShared)
		require.NoError(t, err)
		client.Link.SetInterceptor(protocol.SetLocks.Descriptor, clienttest.RefuseRequest)
		result := make(chan error, 1)
		go func() { result <- lock.Close() }()
		synctest.Wait()
		require.Empty(t, result)
		require.NoError(t, client.Close())
		synctest.Wait()
		require.Len(t, result, 1)
		require.NoError(t, <-result)
	})
}

func TestAppendThatRequiresAnUnlockedNameIsMoved(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		directory := client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Mkdir("/d") })
		transaction, _ := client.BeginEdit("/a", len(original)/blockSize, patchA, cowstore.MergeAppends())
		require.NoError(t, transaction.RequireUnlockedName(directory.Inode, "name"))
		client.CommitEdit("/a", len(original)/blockSize, patchB)
		result, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(patchB), result.AppendShift)
		client.RequireContent("/a", original, patchB, patchA)
		other := cluster.Dial(t)
		require.NoError(t, getError(other.TryLockName(t.Context(), directory.Inode, "name", cowstore.LockExclusive)))
	})
}

func TestDirectoryCloneRefusesUnlockedNames(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		directory := client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Mkdir("/d") })
		transaction := client.MustBegin()
		require.NoError(t, transaction.RequireUnlockedName(directory.Inode, ""))
		require.ErrorIs(t, getError(transaction.CommitDirectoryClone(t.Context(), "/d", "/copy")), fs.ErrInvalid)
	})
}
