package combiner_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// startRebases overwrites the last block of "/a", and then commits an earlier edit of each of blockIndexes, in order.
func startRebases(t *testing.T, client *clienttest.Client, blockIndexes ...int) (wait func() []error) {
	var transactions []*cowstore.Transaction
	for _, blockIndex := range blockIndexes {
		patch := clienttest.GenerateBlocks(byte(10+len(transactions)), 1)
		transaction, _ := client.BeginEdit("/a", blockIndex, patch, cowstore.Rebase())
		transactions = append(transactions, transaction)
	}
	client.CommitEdit("/a", len(original)/blockSize-1, patchB)
	var waits []func() []error
	for _, transaction := range transactions {
		waits = append(waits, clienttest.StartCommits(t, transaction))
		time.Sleep(time.Millisecond)
	}
	return func() (failures []error) {
		for _, wait := range waits {
			failures = append(failures, wait()...)
		}
		return failures
	}
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// requireVersionForEachRebase follows startRebases with listIndexes(count).
func requireVersionForEachRebase(t *testing.T, client *clienttest.Client, count int) {
	var versions []cowstore.Version
	for info, err := range client.History(t.Context(), "/a") {
		require.NoError(t, err)
		versions = append(versions, info.Version)
	}
	require.Len(t, versions, count+2)
	slices.Reverse(versions)
	expected := slices.Concat(original[:len(original)-blockSize], patchB)
	for index, version := range versions[2:] {
		copy(expected[index*blockSize:], clienttest.GenerateBlocks(byte(10+index), 1))
		reader, err := client.OpenVersion(t.Context(), "/a", version)
		require.NoError(t, err)
		actual, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.True(t, bytes.Equal(expected, actual), "index=%d", index)
	}
}

func delayCombinerPuts(cluster *clienttest.Cluster, delay time.Duration) {
	cluster.CombinerLink.SetInterceptor(protocol.PutBlocks.Descriptor,
		func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(delay)
			return deliver()
		})
}

func TestRebasedEditsShareLogEntriesAndGetTheirOwnVersionsInOrder(t *testing.T) {
	const writerCount = 60
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		wait := startRebases(t, client, listIndexes(writerCount)...)
		release()
		require.NoError(t, errors.Join(wait()...))
		require.EqualValues(t, 3, cluster.Leader.Combiner.Statistics().BatchCount)
		require.Zero(t, client.Link.TakeCallCounts()["WaitForTurn"])
		cluster.CollectGarbage(t)
		requireVersionForEachRebase(t, cluster.Dial(t), writerCount)
	})
}

func TestLaterRebasedEditOfABlockIsAConflict(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		wait := startRebases(t, client, 0, 1, 1)
		release()
		failures := wait()
		require.NoError(t, errors.Join(failures[:2]...))
		require.ErrorIs(t, failures[2], cowstore.ErrConflict)
		requireVersionForEachRebase(t, client, 2)
	})
}

// The last writers wait for longer than their timeout, and lose no position at their polls.
func TestTimeoutOfARebasedEditLimitsOnlyAWaitWithoutProgress(t *testing.T) {
	const writerCount, timeout = 240, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewCluster()
		t.Cleanup(cluster.Close)
		client := cluster.Dial(t, cowstore.WithTimeout(timeout))
		client.PutFile("/a", clienttest.GenerateBlocks(0, writerCount+64))
		indexes := listIndexes(writerCount + 64)[64:]
		delayCombinerPuts(cluster, timeout/5)
		startTime := time.Now()
		require.NoError(t, errors.Join(startRebases(t, client, indexes...)()...))
		require.Greater(t, time.Since(startTime), timeout)
		require.Zero(t, client.Link.TakeCallCounts()["WaitForTurn"])
	})
}

func TestRebasedEditTakesATurnIfTheCombinerStalls(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForMerge := startMerge(t, client, "/a", 1, patchA)
		writer := cluster.Dial(t, cowstore.WithTimeout(3*time.Second))
		require.NoError(t, errors.Join(startRebases(t, writer, 0)()...))
		release()
		require.NoError(t, waitForMerge())
		client.RequireContent("/a", clienttest.GenerateBlocks(10, 1), patchA, original[2*blockSize:63*blockSize], patchB)
	})
}

func TestMergeWaitsForOneBatchOfRebasedEdits(t *testing.T) {
	const foldDuration = 100 * time.Millisecond
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		delayCombinerPuts(cluster, foldDuration)
		waitForRebases := startRebases(t, client, listIndexes(60)...)
		startTime := time.Now()
		mergeBlock(t, client, 61, patchA)
		require.Less(t, time.Since(startTime), 2*foldDuration, "virtual time")
		require.NoError(t, errors.Join(waitForRebases()...))
	})
}

func TestRebasedTruncationGetsItsOwnBatch(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		waitForEdits := startRebases(t, client, 0, 1, 2)
		truncation, file := client.BeginEdit("/a", 3, patchA, cowstore.Rebase())
		require.NoError(t, file.Truncate(4*blockSize))
		client.CommitEdit("/a", 0, original[:blockSize])
		waitForTruncation := clienttest.StartCommits(t, truncation)
		synctest.Wait()
		release()
		require.NoError(t, errors.Join(append(waitForEdits(), waitForTruncation()...)...))
		require.Zero(t, client.Link.TakeCallCounts()["WaitForTurn"])
		client.RequireContent("/a",
			clienttest.GenerateBlocks(10, 1), clienttest.GenerateBlocks(11, 1), clienttest.GenerateBlocks(12, 1), patchA)
	})
}

// Each put of the writer outlasts a turn, and another writer changes each of its leaves meanwhile.
func TestLargeRebasedEditCommitsOverASlowLink(t *testing.T) {
	const leafCount = 40
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.CommitEdit("/a", leafCount*tree.MaxFanout, patchA)
		writeLeaves := func(writer *clienttest.Client, blockIndex int, content []byte) error {
			transaction, file := writer.BeginEdit("/a", blockIndex, content, cowstore.Rebase())
			for leaf := range leafCount {
				_, err := file.WriteAt(content, int64(leaf*tree.MaxFanout+blockIndex)*blockSize)
				require.NoError(t, err)
			}
			_, err := transaction.Commit(t.Context())
			return err
		}
		slow, isDone := cluster.Dial(t, cowstore.WithTimeout(10*protocol.MaxTurnDuration)), atomic.Bool{}
		slow.Link.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(protocol.MaxTurnDuration + time.Second)
			return deliver()
		})
		var other sync.WaitGroup
		other.Go(func() {
			for seed := byte(10); !isDone.Load(); seed++ {
				assert.NoError(t, writeLeaves(client, 1, clienttest.GenerateBlocks(seed, 1)))
				time.Sleep(7 * time.Second)
			}
		})
		err := writeLeaves(slow, 0, patchB)
		isDone.Store(true)
		other.Wait()
		require.NoError(t, err)
		reader, actual := client.MustOpen("/a"), make([]byte, blockSize)
		defer reader.Close()
		_, err = reader.ReadAt(actual, (leafCount-1)*tree.MaxFanout*blockSize)
		require.NoError(t, err)
		require.Equal(t, patchB, actual)
	})
}
