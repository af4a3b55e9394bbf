package cowstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const (
	defaultTimeout = 30 * time.Second
	// maxFailoverTime covers the waits for the retry budget in a last round of three replicas.
	maxFailoverTime = 5 * time.Second
)

// shedRequests refuses the requests of method until duration has passed.
func shedRequests(client *clienttest.Client, method *rpc.Descriptor, duration time.Duration) {
	end := time.Now().Add(duration)
	client.Link.SetInterceptor(method, func(deliver clienttest.Deliver) (rpc.Message, error) {
		if time.Now().Before(end) {
			return rpc.Message{}, errcode.Overloaded.Errorf("the test has shed the request")
		}
		return deliver()
	})
}

// beginShedEdit returns a transaction whose lookup was shed for two thirds of the timeout.
func beginShedEdit(ctx context.Context, t *testing.T, client *clienttest.Client, patch []byte) *cowstore.Transaction {
	shedRequests(client, protocol.Lookup.Descriptor, defaultTimeout*2/3)
	transaction, err := client.Begin(ctx)
	require.NoError(t, err)
	t.Cleanup(transaction.Abort)
	file, err := transaction.Edit(ctx, "/file")
	require.NoError(t, err)
	_, err = file.WriteAt(patch, 0)
	require.NoError(t, err)
	return transaction
}

func TestStepsOfPublishShareOneTimeout(t *testing.T) {
	for _, method := range []*rpc.Descriptor{
		protocol.GetBlock.Descriptor, protocol.PutBlocks.Descriptor, protocol.Commit.Descriptor,
	} {
		t.Run(method.Name, func(t *testing.T) {
			content := clienttest.GenerateBlocks(1, 3)
			clienttest.RunWithFile(t, "/file", content, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
				client, start := cluster.Dial(t), time.Now()
				transaction := beginShedEdit(t.Context(), t, client, []byte("patch"))
				shedRequests(client, method, time.Minute)
				_, err := transaction.Commit(t.Context())
				require.ErrorIs(t, err, cowstore.ErrOverloaded)
				require.WithinDuration(t, start.Add(defaultTimeout), time.Now(), maxFailoverTime)

				// A repeated call has a new timeout.
				shedRequests(client, method, defaultTimeout*2/3)
				_, err = transaction.Commit(t.Context())
				require.NoError(t, err)
				client.RequireContent("/file", []byte("patch"), content[5:])
			})
		})
	}
}

func TestOpenAndFirstReadShareOneTimeout(t *testing.T) {
	content := []byte("data")
	clienttest.RunWithFile(t, "/file", content, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		client, start := cluster.Dial(t), time.Now()
		shedRequests(client, protocol.Lookup.Descriptor, defaultTimeout*2/3)
		shedRequests(client, protocol.GetBlock.Descriptor, defaultTimeout*3/2)
		reader := client.MustOpen("/file")
		_, err := reader.ReadAt(make([]byte, 4), 0)
		require.ErrorIs(t, err, cowstore.ErrOverloaded)
		require.WithinDuration(t, start.Add(defaultTimeout), time.Now(), maxFailoverTime)
		_, err = reader.ReadAt(make([]byte, 4), 0)
		require.NoError(t, err)
	})
}

func TestTimeoutOfOperationExcludesPausesOfCaller(t *testing.T) {
	clienttest.RunWithFile(t, "/file", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction := beginShedEdit(t.Context(), t, client, []byte("patch"))
		time.Sleep(10 * defaultTimeout)
		shedRequests(client, protocol.Commit.Descriptor, defaultTimeout/6)
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
	})
}

func TestTransferOutlastsTimeoutOfOperation(t *testing.T) {
	for name, size := range map[string]int{"large file": retry.TransferSize, "transfer context": 1} {
		t.Run(name, func(t *testing.T) {
			clienttest.RunWithFile(t, "/file", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				ctx, content := t.Context(), clienttest.GenerateBlocks(1, 1+size/clienttest.BlockSize)[:size]
				if size == 1 {
					ctx = client.NewTransferContext(ctx)
				}
				transaction := beginShedEdit(ctx, t, client, content)
				shedRequests(client, protocol.Commit.Descriptor, 4*defaultTimeout)
				_, err := transaction.Commit(ctx)
				require.NoError(t, err)
			})
		})
	}
}
