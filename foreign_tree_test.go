package cowstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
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
