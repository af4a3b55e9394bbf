package cowstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func setRootQuota(t *testing.T, cluster *clienttest.Cluster, limitBytes *uint64) {
	catalog := namespace.NewService(namespace.Options{Database: cluster.Leader.Database})
	require.NoError(t, getError(catalog.SetQuota(t.Context(), &protocol.Quota{Path: "/", LimitBytes: limitBytes})))
}

func TestCommitAfterAFailedKeepPublishesTheOriginalPath(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		setRootQuota(t, cluster, new(uint64(1)))
		transaction, file := client.BeginEdit("/a", len(original)/blockSize, patchA)
		client.Link.InterceptNext(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.RefuseRequest)
			return deliver()
		})
		require.ErrorIs(t, getError(file.CommitOrKeep(t.Context())), cowstore.ErrQuotaExceeded)

		client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
		setRootQuota(t, cluster, nil)
		require.NoError(t, getError(transaction.Commit(t.Context())))
		client.RequireContent("/a", original, patchA)
	})
}

func TestLaterCallsCancelTheRemovalOfSaveAsDeleted(t *testing.T) {
	for name, cancel := range map[string]func(*cowstore.File) error{
		"SaveAsDeleted": func(file *cowstore.File) error { return file.SaveAsDeleted("/c") },
		"SaveAs":        func(file *cowstore.File) error { return file.SaveAs("/c") },
		"Discard":       func(file *cowstore.File) error { file.Discard(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				transaction := client.MustBegin()
				file, err := transaction.Create(t.Context(), "/b")
				require.NoError(t, err)
				require.NoError(t, file.SaveAsDeleted("/a"))
				require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrConflict)
				require.NoError(t, cancel(file))
				require.NoError(t, getError(transaction.Commit(t.Context())))
				client.RequireContent("/a", original)
			})
		})
	}
}

func TestCommitOrKeepAcceptsTheInodePathOfAFile(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		inodePath := cowstore.JoinInodePath(client.PutFile("/b", nil).Inode, "")
		setRootQuota(t, cluster, new(uint64(1)))
		_, file := client.BeginEdit(inodePath, 0, patchA)
		kept, isKept := errors.AsType[*cowstore.KeptUploadError](getError(file.CommitOrKeep(t.Context())))
		require.True(t, isKept)
		setRootQuota(t, cluster, nil)
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Restore(kept.RecoveryPath) })
		client.RequireContent(kept.RecoveryPath, patchA)
	})
}
