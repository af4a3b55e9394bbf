package cowstore_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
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
