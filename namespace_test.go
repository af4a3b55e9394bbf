package cowstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestCommitsFollowAnInodePath(t *testing.T) {
	for _, mode := range []cowstore.OperationOption{cowstore.Merge(), cowstore.Rebase()} {
		runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
			path := cowstore.JoinInodePath(client.PutFile("/d/a", clienttest.GenerateBlocks(1, 2)).Inode, "")
			first, second := clienttest.GenerateBlocks(5, 1), clienttest.GenerateBlocks(6, 1)
			transaction, _ := client.BeginEdit(path, 0, first, mode)
			client.CommitEdit(path, 1, second)
			client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Rename("/d", "/moved") })
			require.NoError(t, getError(transaction.Commit(t.Context())))
			client.RequireContent("/moved/a", first, second)

			transaction, _ = client.BeginEdit(path, 0, second, mode)
			client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Remove(path) })
			require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrStale)
		})
	}
}

func TestEditOfMisreadBaseIsRefused(t *testing.T) {
	for _, mode := range []cowstore.OperationOption{{}, cowstore.Merge()} {
		runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
			client.Link.InterceptNext(protocol.Lookup.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
				message, err := deliver()
				var response protocol.LookupResponse
				require.NoError(t, errors.Join(err, proto.Unmarshal(message.Body, &response)))
				response.File.Root.Size--
				response.File.IsContended = true
				message.Body, err = proto.Marshal(&response)
				return message, err
			})
			transaction, _ := client.BeginEdit("/a", 0, []byte("x"), mode)
			require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrCorrupt)
			client.RequireContent("/a", original)
		})
	}
}

func TestUploadThatAQuotaRefusesIsKeptAsDeletedEntry(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		catalog := namespace.NewService(namespace.Options{Database: cluster.Leader.Database})
		setQuota := func(limitBytes uint64) {
			require.NoError(t, getError(catalog.SetQuota(t.Context(), &protocol.Quota{Path: "/d", LimitBytes: &limitBytes})))
		}
		requireKeptBytes := func(expected int) {
			require.NoError(t, cluster.Leader.Database.ReadLocal(func(reader state.Reader) error {
				require.EqualValues(t, expected, namespace.GetKeptBytes(reader, clienttest.User))
				return nil
			}))
		}
		setQuota(100)
		client.PutFile("/d/small", make([]byte, 30))
		expected := cowstore.WriteAccess{HasQuota: true, RemainingBytes: 70}
		require.Equal(t, expected, client.MustOpen("/d/small").Info().WriteAccess)
		access, err := client.GetWriteAccess(t.Context(), "/d/absent/large")
		require.NoError(t, err)
		require.Equal(t, expected, access)

		content, transaction := clienttest.GenerateBlocks(7, 3), client.MustBegin()
		file, err := transaction.Create(t.Context(), "/d/large")
		require.NoError(t, err)
		require.NoError(t, getError(file.Write(content)))
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrQuotaExceeded)
		require.NoError(t, file.SaveAsDeleted("/d/recovered"))
		require.NoError(t, getError(transaction.Commit(t.Context())))
		require.True(t, collectEntries(t, client.ReadDirWithDeleted(t.Context(), "/d"))[0].IsDeleted)
		requireKeptBytes(len(content))

		restore := func(transaction *cowstore.Transaction) error { return transaction.Restore("/d/recovered") }
		require.ErrorIs(t, getError(client.Update(t.Context(), restore)), cowstore.ErrQuotaExceeded)
		setQuota(1 << 20)
		client.MustUpdate(restore)
		client.RequireContent("/d/recovered", content)
		requireKeptBytes(0)

		require.NoError(t, accesstest.SetGrant(cluster.Leader.Database, clienttest.User, protocol.Grant_READ, "/d"))
		require.True(t, client.MustOpen("/d/small").Info().WriteAccess.IsDenied)
	})
}
