package cowstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestVerificationOfALargeTreeIsConcurrentAndOutlivesItsRequest(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		getRoot := func(info cowstore.FileInfo) (root *protocol.Root) {
			require.NoError(t, cluster.Leader.Database.ReadLocal(func(reader state.Reader) error {
				root = namespace.GetVersionRoot(reader, uint64(info.Version))
				return nil
			}))
			return root
		}
		base := getRoot(client.MustOpen("/a").Info())
		transaction, file := client.BeginEdit("/a", 0, nil)
		for leaf := range int64(300) {
			require.NoError(t, getError(file.WriteAt([]byte("x"), leaf*tree.MaxFanout*blockSize)))
		}
		result, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		delayRequest := func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(100 * time.Millisecond)
			return deliver()
		}
		cluster.CombinerLink.SetInterceptor(protocol.GetBlock.Descriptor, delayRequest)
		verifyWithin := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return cluster.Leader.Combiner.VerifyTree(ctx, base, getRoot(result.Files[0]))
		}
		require.ErrorIs(t, verifyWithin(50*time.Millisecond), context.DeadlineExceeded)
		time.Sleep(20 * time.Second)
		require.NoError(t, verifyWithin(50*time.Millisecond))
	})
}

func TestForeignWriteCommitsAfterAVerificationLongerThanTheTimeout(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		const timeout = 10 * time.Second
		transaction := cluster.Dial(t, cowstore.WithTimeout(timeout)).MustBegin()
		require.NoError(t, accesstest.SetGrant(cluster.Leader.Database, clienttest.User, protocol.Grant_READ, "/a"))
		file, err := transaction.Clone(t.Context(), "/a", "/copy")
		require.NoError(t, err)
		for leaf := range int64(600) {
			require.NoError(t, getError(file.WriteAt([]byte("x"), leaf*tree.MaxFanout*blockSize)))
		}
		delayRequest := func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(time.Second)
			return deliver()
		}
		cluster.CombinerLink.SetInterceptor(protocol.GetBlock.Descriptor, delayRequest)
		time.AfterFunc(timeout/2+time.Millisecond, cluster.RestartTerm)
		start := time.Now()
		require.NoError(t, getError(transaction.Commit(t.Context())))
		require.Greater(t, time.Since(start), timeout)
	})
}
