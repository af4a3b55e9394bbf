package cowstore_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func denyPath(t *testing.T, cluster *clienttest.Cluster, path string) {
	require.NoError(t, accesstest.SetGrant(cluster.Leader.Database, clienttest.User, protocol.Grant_NONE, path))
}

func removeAsOtherUser(t *testing.T, cluster *clienttest.Cluster, path string) {
	other := cluster.NewClient(cluster.NewLink("supervisor"))
	defer other.Close()
	_, err := other.Update(t.Context(), func(transaction *cowstore.Transaction) error { return transaction.Remove(path) })
	require.NoError(t, err)
}

func TestVersionThatLeavesTheGrantsBeforeItsFirstRenewalStaysPinned(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		reader := client.MustOpen("/a")
		defer reader.Close()
		denyPath(t, cluster, "/a")
		removeAsOtherUser(t, cluster, "/a")
		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, original, actual)
	})
}

func TestCloneCommitsAfterItsSourceLeavesTheGrants(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction := client.MustBegin()
		require.NoError(t, getError(transaction.Clone(t.Context(), "/a", "/b")))
		denyPath(t, cluster, "/a")
		require.NoError(t, getError(transaction.Commit(t.Context())))
		client.RequireContent("/b", original)
	})
}

func TestOpenFileCanBeLockedAfterItIsPurged(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		denyPath(t, cluster, "/secret")
		reader := client.MustOpen("/a")
		removeAsOtherUser(t, cluster, "/a")
		time.Sleep(3 * leaseTTL)
		lock := client.NewLock(reader.Info(), cowstore.LockOptions{})
		require.NoError(t, getError(lock.Acquire(t.Context(), cowstore.LockShared, cowstore.Range{})))
		for listed, err := range client.ListLocks(t.Context(), "/") {
			require.NoError(t, err)
			require.Fail(t, "a lock without a readable path is listed", listed)
		}
		require.NoError(t, errors.Join(lock.Close(), reader.Close()))
		time.Sleep(leaseTTL)
		require.ErrorIs(t, getError(lock.Acquire(t.Context(), cowstore.LockShared, cowstore.Range{})), fs.ErrPermission)
	})
}

func TestRestoredFileCanBeLockedAfterItIsPurged(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Remove("/a") })
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Restore("/a") })
		denyPath(t, cluster, "/secret")
		reader := client.MustOpen("/a")
		removeAsOtherUser(t, cluster, "/a")
		time.Sleep(3 * leaseTTL)
		lock := client.NewLock(reader.Info(), cowstore.LockOptions{})
		require.NoError(t, getError(lock.Acquire(t.Context(), cowstore.LockShared, cowstore.Range{})))
		require.NoError(t, errors.Join(lock.Close(), reader.Close()))
	})
}

func TestFileThatWasSavedByRenameCanBeLockedAfterItIsPurged(t *testing.T) {
	for _, isRemoved := range []bool{true, false} {
		runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
			saveByRename := func() {
				client.MustUpdate(func(transaction *cowstore.Transaction) error {
					return getError(transaction.Create(t.Context(), "/temporary"))
				})
				client.MustUpdate(func(transaction *cowstore.Transaction) error {
					return transaction.Rename("/temporary", "/a", cowstore.Force())
				})
			}
			saveByRename()
			denyPath(t, cluster, "/secret")
			reader := client.MustOpen("/a")
			if isRemoved {
				removeAsOtherUser(t, cluster, "/a")
			} else {
				saveByRename()
			}
			time.Sleep(3 * leaseTTL)
			lock := client.NewLock(reader.Info(), cowstore.LockOptions{})
			require.NoError(t, getError(lock.Acquire(t.Context(), cowstore.LockShared, cowstore.Range{})))
			require.NoError(t, errors.Join(lock.Close(), reader.Close()))
		})
	}
}

func TestKeepOpenReportsTheLimitOnOpenVersions(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		commitFiles := func(directory, fileCount int) error {
			return getError(client.Update(t.Context(), func(transaction *cowstore.Transaction) (err error) {
				for index := 0; index < fileCount && err == nil; index++ {
					_, err = transaction.Create(t.Context(), fmt.Sprintf("/%d/%d", directory, index), cowstore.KeepOpen())
				}
				return err
			}))
		}
		for directory := range 4 {
			require.NoError(t, commitFiles(directory, limits.MaxPinsPerLease/4))
		}
		require.ErrorIs(t, commitFiles(4, 1), cowstore.ErrLimitExceeded)
		require.ErrorIs(t, getError(client.Stat(t.Context(), "/4")), fs.ErrNotExist)
	})
}
