package cowstore_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// expireLease refuses the client's renewals until its lease has expired and afterExpiry has returned.
func expireLease(client *clienttest.Client, afterExpiry func()) {
	client.Link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
	time.Sleep(3 * leaseTTL)
	afterExpiry()
	client.Link.SetInterceptor(protocol.RenewLease.Descriptor, nil)
}

func commitAdoptedFile(t *testing.T, client *clienttest.Client, source *cowstore.File) error {
	_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
		_, err := transaction.Adopt(t.Context(), source)
		return err
	})
	return err
}

func TestAdoptedFileReferencesNoBlockOfTheClosedTransaction(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA)
		require.NoError(t, file.Flush())
		_, err := file.WriteAt(patchB, blockSize)
		require.NoError(t, err)
		require.NoError(t, transaction.CheckLease(t.Context()))
		expireLease(client, func() {})
		require.ErrorIs(t, transaction.CheckLease(t.Context()), cowstore.ErrLeaseExpired)

		require.NoError(t, commitAdoptedFile(t, client, file))
		transaction.Abort()
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/a", patchA, patchB, original[2*blockSize:])
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestAdoptedFileWithAPurgedBaseIsRefused(t *testing.T) {
	for name, isCollected := range map[string]bool{"purged": false, "purged and collected": true} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
				// With Force, only the purged base can cause the refusal.
				transaction, file := client.BeginEdit("/a", 0, patchA, cowstore.Force())
				replacement := clienttest.GenerateBlocks(9, 8)
				cluster.Dial(t).PutFile("/a", replacement)
				expireLease(client, func() {
					if isCollected {
						cluster.CollectGarbage(t)
					}
				})
				err := commitAdoptedFile(t, client, file)
				require.ErrorIs(t, err, fs.ErrNotExist)
				require.ErrorContains(t, err, "is purged")
				transaction.Abort()
				client.RequireContent("/a", replacement)
				requireNoGarbage(t, cluster, client, "/a")
			})
		})
	}
}

func TestAdoptionOfCollectedBlocksIsNotReportedAsCorruption(t *testing.T) {
	for name, closeTransaction := range map[string]func(*testing.T, *clienttest.Client, *cowstore.Transaction){
		"lease expiry": func(_ *testing.T, client *clienttest.Client, _ *cowstore.Transaction) {
			expireLease(client, func() {})
		},
		"unknown outcome": func(t *testing.T, client *clienttest.Client, transaction *cowstore.Transaction) {
			client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.DropRequest)
			defer client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
			_, err := transaction.Commit(t.Context())
			require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		},
		"resolved before the commit": func(t *testing.T, client *clienttest.Client, transaction *cowstore.Transaction) {
			_, err := client.Resolve(t.Context(), transaction.ID())
			require.ErrorIs(t, err, cowstore.ErrAborted)
			_, err = transaction.Commit(t.Context())
			require.ErrorIs(t, err, cowstore.ErrAborted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
				client := cluster.Dial(t, cowstore.WithResumableWrites())
				transaction, file := client.BeginEdit("/a", 0, patchA)
				defer transaction.Abort()
				require.NoError(t, file.Flush())
				closeTransaction(t, client, transaction)
				time.Sleep(2 * leaseTTL)
				cluster.CollectGarbage(t)
				require.ErrorIs(t, commitAdoptedFile(t, client, file), cowstore.ErrLeaseExpired)
				client.RequireContent("/a", original)
			})
		})
	}
}

func TestAdoptedFileKeepsTheRemovalOfSaveAsDeleted(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		_, file := client.BeginEdit("/a", 0, patchA)
		require.NoError(t, file.SaveAsDeleted("/recovered"))
		// Retention is 0, so no epoch may begin between the commit and the restore.
		expireLease(client, func() { time.Sleep(clienttest.EpochInterval / 2) })
		require.NoError(t, commitAdoptedFile(t, client, file))
		require.ErrorIs(t, getError(client.Stat(t.Context(), "/recovered")), fs.ErrNotExist)
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Restore("/recovered") })
		client.RequireContent("/recovered", patchA, original[blockSize:])
	})
}

func TestSecondAdoptionKeepsTheAttributesOfAPurgedBase(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/source", patchA, cowstore.WithMode(0o700))
		file, err := client.MustBegin().Clone(t.Context(), "/source", "/copy")
		require.NoError(t, err)
		require.NoError(t, file.Truncate(0))
		cluster.Dial(t).PutFile("/source", patchB)
		expireLease(client, func() { cluster.CollectGarbage(t) })
		file, err = client.MustBegin().Adopt(t.Context(), file)
		require.NoError(t, err)
		_, hasBase := file.Base()
		require.False(t, hasBase)

		expireLease(client, func() {})
		require.NoError(t, commitAdoptedFile(t, client, file))
		require.EqualValues(t, 0o700, client.MustOpen("/copy").Info().Mode.Perm())
	})
}
