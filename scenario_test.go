package cowstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const (
	blockSize = clienttest.BlockSize
	leaseTTL  = clienttest.LeaseTTL
)

var (
	original = clienttest.GenerateBlocks(0, 8)
	patchA   = clienttest.GenerateBlocks(1, 1)
	patchB   = clienttest.GenerateBlocks(2, 1)
)

// runClient calls test with a client of a new cluster in which "/a" holds original.
func runClient(t *testing.T, test func(*testing.T, *clienttest.Cluster, *clienttest.Client)) {
	clienttest.RunWithFile(t, "/a", original, test)
}

// requireNoGarbage removes the given paths, and checks that every block is then collected although the clients live on.
func requireNoGarbage(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client, paths ...string) {
	t.Helper()
	for _, path := range paths {
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.Remove(path, cowstore.Recursive())
		})
	}
	time.Sleep(2 * leaseTTL)
	require.Zero(t, cluster.CollectGarbage(t))
}

func TestScenario04WriterResumesAfterItsLeaseExpired(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		resumeRenewals := client.Link.HoldRequests(protocol.RenewLease.Descriptor)
		client.Link.InterceptNext(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(2 * leaseTTL)
			cluster.CollectGarbage(t)
			return deliver()
		})
		_, err := transaction.Commit(t.Context())
		resumeRenewals()
		require.ErrorIs(t, err, cowstore.ErrLeaseExpired)
		client.RequireContent("/a", original)
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestScenario04WriterThatRenewsOutlastsCollections(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA)
		require.NoError(t, file.Flush())
		for range 3 {
			time.Sleep(2 * leaseTTL)
			cluster.CollectGarbage(t)
		}
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		cluster.Dial(t).RequireContent("/a", patchA, original[blockSize:])
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestScenario05RetryReturnsTheOriginalResult(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		var later cowstore.FileInfo
		client.Link.InterceptNext(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			defer func() { later = cluster.Dial(t).CommitEdit("/a", 1, patchB) }()
			return clienttest.DropResponse(deliver)
		})
		// With Force, a second execution would succeed and overwrite the later commit.
		first := client.CommitEdit("/a", 0, patchA, cowstore.Force())
		require.Less(t, first.Version, later.Version)
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestScenario05DelayedCommitLosesToTheAbort(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		var delayed clienttest.Deliver
		client.Link.SetInterceptor(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			delayed = deliver
			return clienttest.DropRequest(deliver)
		})
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		_, err := transaction.Commit(t.Context())
		unknown, ok := errors.AsType[*cowstore.OutcomeUnknownError](err)
		require.True(t, ok, "error: %v", err)
		require.Equal(t, transaction.ID(), unknown.Transaction)
		require.NotErrorIs(t, err, cowstore.ErrNoQuorum)
		transaction.Abort()
		client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)

		// The client settles the outcome by itself.
		time.Sleep(time.Second)
		_, err = delayed()
		require.NoError(t, err)
		client.RequireContent("/a", original)
		requireNoGarbage(t, cluster, client, "/a")
		_, err = client.Resolve(t.Context(), unknown.Transaction)
		require.ErrorIs(t, err, cowstore.ErrAborted)
	})
}

func TestScenario05AbortDoesNotUndoAnUnknownCommit(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.DropResponse)
		client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, clienttest.RefuseRequest)
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		transaction.Abort()
		_, err = client.Resolve(t.Context(), transaction.ID())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown, "an unanswered Resolve is not a refusal")
		client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, nil)
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		require.NoError(t, client.Close())

		other := cluster.Dial(t)
		result, err := other.Resolve(t.Context(), transaction.ID())
		require.NoError(t, err)
		require.Equal(t, "/a", result.Files[0].Path)
		other.RequireContent("/a", patchA, original[blockSize:])
		requireNoGarbage(t, cluster, other, "/a")
	})
}

func TestScenario06ReaderWithALeaseGetsTheWholeVersion(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		reader := client.MustOpen("/a")
		var content bytes.Buffer
		_, err := reader.WriteRangeTo(&content, 0, 4*blockSize)
		require.NoError(t, err)
		cluster.Dial(t).PutFile("/a", clienttest.GenerateBlocks(9, 8))
		for range 2 {
			time.Sleep(2 * leaseTTL)
			cluster.CollectGarbage(t)
		}
		_, err = reader.WriteRangeTo(&content, 4*blockSize, 4*blockSize)
		require.NoError(t, err)
		require.Equal(t, original, content.Bytes())
		require.NoError(t, reader.Close())
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestWriterWhoseBlocksWereCollectedReportsTheExpiry(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA)
		require.NoError(t, file.Flush())
		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)

		_, err := file.ReadAt(make([]byte, 1), 0)
		require.ErrorIs(t, err, cowstore.ErrUnavailable, "only the catalog can tell expiry from data loss")
		require.NotErrorIs(t, err, cowstore.ErrCorrupt)

		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, nil)
		_, err = file.WriteAt([]byte("part of block 0"), 1)
		require.NoError(t, err)
		_, err = transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrLeaseExpired)
	})
}

func TestScenario06ReaderWithoutALeaseGetsAnExplicitError(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		reader := client.MustOpen("/a")
		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
		replacement := clienttest.GenerateBlocks(9, 8)
		cluster.Dial(t).PutFile("/a", replacement)
		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)
		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, nil)

		content, err := io.ReadAll(reader)
		require.ErrorIs(t, err, cowstore.ErrLeaseExpired)
		require.Empty(t, content)
		client.RequireContent("/a", replacement)
		requireNoGarbage(t, cluster, client, "/a")
	})
}

var contentionModes = map[string]cowstore.OperationOption{"merge": cowstore.Merge(), "rebase": cowstore.Rebase()}

func TestScenario18DisjointWritersLoseNoUpdate(t *testing.T) {
	const writerCount = 200
	for name, mode := range contentionModes {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
				client.PutFile("/a", clienttest.GenerateBlocks(0, writerCount))
				expected := clienttest.GenerateBlocks(1, writerCount)
				var transactions []*cowstore.Transaction
				for index := range writerCount {
					transaction, _ := cluster.Dial(t).BeginEdit("/a", index, expected[index*blockSize:][:blockSize], mode)
					transactions = append(transactions, transaction)
				}
				for index := range 20 {
					path := fmt.Sprintf("/others/%d", index)
					client.PutFile(path, original)
					transaction, _ := client.BeginEdit(path, 0, patchA)
					transactions = append(transactions, transaction)
				}
				require.NoError(t, errors.Join(clienttest.StartCommits(t, transactions...)()...))
				time.Sleep(2 * leaseTTL)
				cluster.CollectGarbage(t)
				client.RequireContent("/a", expected)
				requireNoGarbage(t, cluster, client, "/a", "/others")
			})
		})
	}
}

func TestScenario18OverlappingWritersHaveOneWinner(t *testing.T) {
	for name, mode := range contentionModes {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
				transactions := make([]*cowstore.Transaction, 200)
				for index := range transactions {
					transactions[index], _ = client.BeginEdit("/a", 0, clienttest.GenerateBlocks(byte(index+1), 1), mode)
				}
				var winners [][]byte
				for index, err := range clienttest.StartCommits(t, transactions...)() {
					if err == nil {
						winners = append(winners, clienttest.GenerateBlocks(byte(index+1), 1))
					} else {
						require.ErrorIs(t, err, cowstore.ErrConflict)
						transactions[index].Abort()
					}
				}
				require.Len(t, winners, 1)
				client.RequireContent("/a", winners[0], original[blockSize:])
				requireNoGarbage(t, cluster, client, "/a")
			})
		})
	}
}

func TestScenario18RetryUploadsNoDataAgain(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA, cowstore.Rebase())
		require.NoError(t, file.Flush())
		cluster.Dial(t).CommitEdit("/a", 1, patchB)
		before := client.Statistics().UploadedBytes
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		require.Less(t, client.Statistics().UploadedBytes-before, uint64(blockSize))
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}
