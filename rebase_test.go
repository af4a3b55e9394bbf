package cowstore_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// rebaseInTurn makes the client rebase an edit itself, because the combiner sets no attribute.
var rebaseInTurn = cowstore.WithMode(0o644)

// rebaseModes has the options of an edit that the combiner may rebase, and of one that its client must.
var rebaseModes = map[string][]cowstore.OperationOption{
	"combiner": {cowstore.Rebase()}, "client": {cowstore.Rebase(), rebaseInTurn},
}

func runRebaseModes(t *testing.T, test func(*testing.T, []cowstore.OperationOption)) {
	for name, options := range rebaseModes {
		t.Run(name, func(t *testing.T) { test(t, options) })
	}
}

func delayUploads(client *clienttest.Client, delay time.Duration) {
	client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
		response, err := deliver()
		time.Sleep(delay)
		return response, err
	})
}

// requireCommitBesideWriters runs commitBesideWriters for each pair of rebaseModes.
func requireCommitBesideWriters(
	t *testing.T, fileCount int, uploadDelay time.Duration, getPath func(cowstore.FileInfo) string,
) {
	runRebaseModes(t, func(t *testing.T, options []cowstore.OperationOption) {
		runRebaseModes(t, func(t *testing.T, otherOptions []cowstore.OperationOption) {
			require.NoError(t, commitBesideWriters(t, fileCount, uploadDelay, getPath, options, otherOptions))
		})
	})
}

// commitBesideWriters edits fileCount files in one transaction, whose uploads take uploadDelay. Meanwhile another
// client commits to each file every 200 ms, by the path that getPath returns.
func commitBesideWriters(
	t *testing.T, fileCount int, uploadDelay time.Duration, getPath func(cowstore.FileInfo) string,
	options, otherOptions []cowstore.OperationOption,
) (err error) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*uploadDelay)
		var writers sync.WaitGroup
		transaction, other := client.MustBegin(), cluster.Dial(t)
		for index := range fileCount {
			info := client.PutFile(fmt.Sprint("/layer", index), original)
			file, err := transaction.Edit(t.Context(), info.Path, options...)
			require.NoError(t, err)
			require.NoError(t, getError(file.Write(patchA)))
			writers.Go(func() {
				for seed := byte(0); ctx.Err() == nil; seed++ {
					other.CommitEdit(getPath(info), 1, clienttest.GenerateBlocks(seed, 1), otherOptions...)
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		delayUploads(client, uploadDelay)
		_, err = transaction.Commit(ctx)
		cancel()
		writers.Wait()
		time.Sleep(time.Minute)
	})
	return err
}

func getAbsolutePath(info cowstore.FileInfo) string { return info.Path }

func TestRebaseOfSeveralFilesDoesNotStarve(t *testing.T) {
	requireCommitBesideWriters(t, 3, time.Second, getAbsolutePath)
}

func TestRebaseLongerThanTheTurnTimeoutDoesNotStarve(t *testing.T) {
	requireCommitBesideWriters(t, 1, 3*time.Second, getAbsolutePath)
}

func TestWriterOfAnInodePathWaitsForItsTurn(t *testing.T) {
	requireCommitBesideWriters(t, 1, time.Second, func(info cowstore.FileInfo) string {
		return cowstore.JoinInodePath(info.Inode, "")
	})
}

func TestRebaseBesideAnotherOperationDoesNotStarve(t *testing.T) {
	for _, paths := range [][2]string{{"/a", "/b"}, {"/b", "/a"}} {
		runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
			client.PutFile("/a", original)
			client.PutFile("/b", original)
			transaction, _ := client.BeginEdit(paths[0], 0, patchA, cowstore.Rebase())
			require.NoError(t, transaction.SetAttributes(paths[1], cowstore.WithMode(0o600)))

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var writers sync.WaitGroup
			for blockIndex := 1; blockIndex <= 3; blockIndex++ {
				other := cluster.Dial(t)
				delayUploads(other, time.Duration(20+blockIndex)*time.Millisecond)
				writers.Go(func() {
					for seed := byte(0); ctx.Err() == nil; seed++ {
						patch := clienttest.GenerateBlocks(seed, 1)
						both, _ := other.BeginEdit("/a", blockIndex, patch, cowstore.Rebase())
						file, err := both.Edit(t.Context(), "/b", cowstore.Rebase())
						if assert.NoError(t, err) {
							assert.NoError(t, getError(file.WriteAt(patch, int64(blockIndex*len(patch)))))
							assert.NoError(t, getError(both.Commit(t.Context())))
						}
					}
				})
			}
			delayUploads(client, 50*time.Millisecond)
			time.Sleep(time.Second)
			start := time.Now()
			_, err := transaction.Commit(ctx)
			elapsed := time.Since(start)
			cancel()
			writers.Wait()
			time.Sleep(time.Minute)
			require.NoError(t, err)
			require.Less(t, elapsed, protocol.TurnTimeout)
		})
	}
}

func TestRebaseLongerThanTheLongestTurnDoesNotStarve(t *testing.T) {
	runRebaseModes(t, commitLongRebase)
}

func commitLongRebase(t *testing.T, otherOptions []cowstore.OperationOption) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		const leafCount, leafSize = 1000, tree.MaxFanout * blockSize
		other := cluster.Dial(t)
		other.CommitEdit("/a", (leafCount+1)*tree.MaxFanout, patchA)
		transaction, file := client.BeginEdit("/a", 0, patchA, cowstore.Rebase(), rebaseInTurn)
		for leaf := range int64(leafCount) {
			require.NoError(t, getError(file.WriteAt([]byte("x"), (leaf+1)*leafSize)))
		}
		require.NoError(t, file.Flush())
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		var lastPatch []byte
		writer.Go(func() {
			for seed := byte(0); ctx.Err() == nil; seed++ {
				lastPatch = clienttest.GenerateBlocks(seed, 1)
				other.CommitEdit("/a", 1, lastPatch, otherOptions...)
				time.Sleep(time.Second)
			}
		})
		time.Sleep(2 * time.Second)
		delayUploads(client, 4*time.Second)
		start := time.Now()
		_, err := transaction.Commit(t.Context())
		cancel()
		writer.Wait()
		require.Greater(t, time.Since(start), protocol.MaxTurnDuration)
		time.Sleep(time.Minute)
		require.NoError(t, err)

		cluster.CollectGarbage(t)
		reader := cluster.Dial(t).MustOpen("/a")
		actual := make([]byte, leafSize+1)
		require.NoError(t, getError(reader.ReadAt(actual, 0)))
		require.Equal(t, slices.Concat(patchA, lastPatch, []byte("x")), append(actual[:2*blockSize], actual[leafSize]))
		isIntact, err := reader.IsIntact()
		require.NoError(t, err)
		require.True(t, isIntact)
	})
}

func TestMergeDoesNotWaitForItsOwnTurn(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		defer time.Sleep(time.Minute)
		loser, _ := client.BeginEdit("/a", 0, patchA, cowstore.Merge())
		client.CommitEdit("/a", 1, patchA)
		require.NoError(t, getError(loser.Commit(t.Context())))
		for _, isBaseCurrent := range []bool{true, false} {
			transaction, _ := client.BeginEdit("/a", 2, patchB, cowstore.Merge())
			if !isBaseCurrent {
				client.CommitEdit("/a", 1, patchB)
			}
			start := time.Now()
			require.NoError(t, transaction.WaitForTurn(t.Context(), "/a"))
			require.NoError(t, getError(transaction.Commit(t.Context())))
			require.Less(t, time.Since(start), time.Second)
		}
	})
}

// Each writer's first attempt loses to the first commit, so that all of them take turns.
func TestTurnsAfterTheFirstReadNoTreeNode(t *testing.T) {
	const writerCount, blocksPerLeaf = 8, 64
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		expected := clienttest.GenerateBlocks(1, writerCount/2*blocksPerLeaf)
		client.PutFile("/hot", expected)
		var writers []*clienttest.Client
		var transactions []*cowstore.Transaction
		for index := range writerCount {
			writer, patch, blockIndex := cluster.Dial(t), clienttest.GenerateBlocks(byte(2+index), 1), index*blocksPerLeaf/2
			transaction, file := writer.BeginEdit("/hot", blockIndex, patch, cowstore.Rebase(), rebaseInTurn)
			require.NoError(t, file.Flush())
			copy(expected[blockIndex*len(patch):], patch)
			writers, transactions = append(writers, writer), append(transactions, transaction)
		}
		client.CommitEdit("/hot", 1, patchA)
		copy(expected[len(patchA):], patchA)

		for index, transaction := range transactions {
			downloadedBytes := writers[index].Statistics().DownloadedBytes
			require.NoError(t, getError(transaction.Commit(t.Context())))
			require.Equal(t, index == 0, writers[index].Statistics().DownloadedBytes > downloadedBytes, "index=%d", index)
		}
		client.RequireContent("/hot", expected)
	})
}

func TestWritersThatWaitForTurnsDelayNoOtherOperationOfTheirClient(t *testing.T) {
	runRebaseModes(t, readBesideWaitingWriters)
}

func readBesideWaitingWriters(t *testing.T, options []cowstore.OperationOption) {
	const writerCount = 24
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/hot", clienttest.GenerateBlocks(0, writerCount))
		delayUploads(client, 200*time.Millisecond)
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range writerCount {
			writers.Go(func() {
				for seed := range byte(4) {
					client.CommitEdit("/hot", index, clienttest.GenerateBlocks(1+seed, 1), options...)
				}
			})
		}
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		client.RequireContent("/a", original)
		require.Zero(t, time.Since(startTime))
	})
}
