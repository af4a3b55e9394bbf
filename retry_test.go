package cowstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func refuseUploads(client *clienttest.Client, code errcode.Code) (restore func()) {
	client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, func(clienttest.Deliver) (rpc.Message, error) {
		return rpc.Message{}, code.Errorf("the test refused the upload")
	})
	return func() { client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, nil) }
}

func TestCommitCanBeRepeatedAfterAnOverloadedUpload(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		client := cluster.Dial(t, cowstore.WithTimeout(5*time.Second))
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		restoreUploads := refuseUploads(client, errcode.Overloaded)
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrOverloaded)
		restoreUploads()
		require.NoError(t, getError(transaction.Commit(t.Context())))
		client.RequireContent("/a", patchA, original[blockSize:])
	})
}

func TestCommitAfterAFailedWriteIsFinal(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		client, content := cluster.Dial(t, cowstore.WithTimeout(5*time.Second)), clienttest.GenerateBlocks(1, 128)
		transaction, file := client.BeginEdit("/a", 0, content)
		require.NoError(t, file.Flush())
		restoreUploads := refuseUploads(client, errcode.Overloaded)
		// A rewrite waits for its uploads when it starts a generation.
		require.ErrorIs(t, getError(file.WriteAt(content[1:], 0)), cowstore.ErrOverloaded)
		restoreUploads()
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrAborted)
		client.RequireContent("/a", original)
	})
}

func TestUploadOfASweptTransactionReportsTheExpiryAndCanBeAdopted(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		client := cluster.Dial(t, cowstore.WithResumableWrites())
		transaction, file := client.BeginEdit("/a", 0, patchA)
		defer transaction.Abort()
		expireLease(client, func() {})
		restoreUploads := refuseUploads(client, errcode.Aborted)
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrLeaseExpired)
		restoreUploads()
		require.NoError(t, commitAdoptedFile(t, client, file))
		client.RequireContent("/a", patchA, original[blockSize:])
	})
}

func TestTruncatedFileIsAdoptedWithoutItsPurgedBase(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction := client.MustBegin()
		defer transaction.Abort()
		file, err := transaction.Clone(t.Context(), "/a", "/b")
		require.NoError(t, err)
		require.NoError(t, file.Truncate(0))
		require.NoError(t, getError(file.Write(patchA)))
		removeAsOtherUser(t, cluster, "/a")
		expireLease(client, func() { cluster.CollectGarbage(t) })
		require.NoError(t, commitAdoptedFile(t, client, file))
		client.RequireContent("/b", patchA)
	})
}
