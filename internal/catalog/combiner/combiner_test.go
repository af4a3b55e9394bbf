package combiner_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const blockSize = clienttest.BlockSize

var (
	original = clienttest.GenerateBlocks(0, 64)
	patchA   = clienttest.GenerateBlocks(1, 1)
	patchB   = clienttest.GenerateBlocks(2, 1)
)

// runCombiner calls test with a client of a new cluster in which "/a" holds original.
func runCombiner(t *testing.T, test func(*testing.T, *clienttest.Cluster, *clienttest.Client)) {
	clienttest.RunWithFile(t, "/a", original, test)
}

// beginMerge takes its base from a Reader, so that the commit goes straight to the combiner.
func beginMerge(
	t *testing.T, client *clienttest.Client, path string, blockIndex int, content []byte,
) *cowstore.Transaction {
	reader, transaction := client.MustOpen(path), client.MustBegin()
	defer reader.Close()
	file, err := transaction.CloneReader(reader, path, cowstore.Merge())
	require.NoError(t, err)
	_, err = file.WriteAt(content, int64(blockIndex)*blockSize)
	require.NoError(t, err)
	return transaction
}

// startMerge returns once the merge has finished or is blocked.
func startMerge(
	t *testing.T, client *clienttest.Client, path string, blockIndex int, content []byte,
) (cowstore.TransactionID, func() error) {
	transaction := beginMerge(t, client, path, blockIndex, content)
	wait := clienttest.StartCommits(t, transaction)
	synctest.Wait()
	return transaction.ID(), func() error { return wait()[0] }
}

func TestQueuedPatchesShareOneLogEntry(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		expected := clienttest.GenerateBlocks(9, 64)
		waits := make([]func() error, 64)
		for index := range waits {
			_, waits[index] = startMerge(t, client, "/a", index, expected[index*blockSize:][:blockSize])
		}
		release()
		for _, wait := range waits {
			require.NoError(t, wait())
		}
		require.EqualValues(t, 2, cluster.Leader.Combiner.Statistics().BatchCount)
		client.RequireContent("/a", expected)
	})
}

func TestFilesAreCombinedInParallelWithOneBatchEach(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/b", original)
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForFirst := startMerge(t, client, "/a", 0, patchA)
		_, waitForSecond := startMerge(t, client, "/a", 1, patchA)
		_, waitForOtherFile := startMerge(t, client, "/b", 0, patchA)
		require.Equal(t, 2*block.ReplicaCount, cluster.CombinerLink.TakeCallCounts()["PutBlocks"])
		release()
		require.NoError(t, errors.Join(waitForFirst(), waitForSecond(), waitForOtherFile()))
	})
}

func TestBatchThatLosesToAStrictCommitIsFoldedAgain(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, wait := startMerge(t, client, "/a", 0, patchA)
		client.CommitEdit("/a", 1, patchB)
		release()
		require.NoError(t, wait())
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}

func TestPatchClosedAfterFoldingIsLeftOutAndCausesNoConflict(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		releaseFirstBatch := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForFirst := startMerge(t, client, "/a", 0, patchA)
		closed, waitForClosed := startMerge(t, client, "/a", 1, patchA)
		_, waitForOverlapping := startMerge(t, client, "/a", 1, patchB)
		_, waitForDisjoint := startMerge(t, client, "/a", 2, patchB)
		releaseSecondBatch := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		releaseFirstBatch()
		synctest.Wait()
		_, err := client.Resolve(t.Context(), closed)
		require.ErrorIs(t, err, cowstore.ErrAborted)
		cluster.CollectGarbage(t)
		releaseSecondBatch()

		require.ErrorIs(t, waitForClosed(), cowstore.ErrAborted)
		require.NoError(t, errors.Join(waitForFirst(), waitForOverlapping(), waitForDisjoint()))
		client.RequireContent("/a", patchA, patchB, patchB, original[3*blockSize:])
	})
}

func TestDuplicateOfARefusedPatchNeverCommits(t *testing.T) {
	runCombiner(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA, cowstore.Merge())
		winner := client.CommitEdit("/a", 0, patchB)
		var duplicate clienttest.Deliver
		client.Link.InterceptNext(protocol.Merge.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			duplicate = deliver
			return deliver()
		})
		_, err := transaction.Commit(t.Context())
		conflict, ok := errors.AsType[*cowstore.ConflictError](err)
		require.True(t, ok, "error: %v", err)
		require.Equal(t, &winner, conflict.Current)

		// With the base's pointers back in place, only the logged refusal stops the duplicate.
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Restore("/a") })
		_, err = duplicate()
		require.NoError(t, err)
		client.RequireContent("/a", original)
	})
}

func TestConcurrentDuplicatesGetTheSameResult(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForFirst := startMerge(t, client, "/a", 0, patchA)
		var duplicateResponse rpc.Message
		client.Link.InterceptNext(protocol.Merge.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			go func() { duplicateResponse, _ = deliver() }()
			return deliver()
		})
		_, wait := startMerge(t, client, "/a", 1, patchB)
		release()
		require.NoError(t, errors.Join(waitForFirst(), wait()))
		synctest.Wait()

		var result protocol.CommitResult
		require.NoError(t, proto.Unmarshal(duplicateResponse.Body, &result))
		require.EqualValues(t, client.MustOpen("/a").Info().Version, result.Files[0].Version)
		require.EqualValues(t, 2, cluster.Leader.Combiner.Statistics().PatchCount)
	})
}

func TestPatchesSurviveAChangeOfLeader(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForFolded := startMerge(t, client, "/a", 0, patchA)
		_, waitForQueued := startMerge(t, client, "/a", 1, patchB)
		cluster.RestartTerm()
		release()
		require.NoError(t, errors.Join(waitForFolded(), waitForQueued()))

		time.Sleep(2 * clienttest.LeaseTTL)
		require.Equal(t, 64+1, cluster.CollectGarbage(t), "the data blocks and their node remain")
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}

func TestCombinerReplacesItsExpiredLease(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		_, wait := startMerge(t, client, "/a", 0, patchA)
		require.NoError(t, wait())
		release := cluster.CombinerLink.HoldRequests(protocol.RenewLease.Descriptor)
		time.Sleep(2 * clienttest.LeaseTTL)
		release()
		_, wait = startMerge(t, client, "/a", 1, patchB)
		require.NoError(t, wait())
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}

func TestMergesUseTheCombinerOnlyUnderContention(t *testing.T) {
	runCombiner(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		requireRequests := func(transaction *cowstore.Transaction, commitCount, mergeCount int) {
			client.Link.TakeCallCounts()
			_, err := transaction.Commit(t.Context())
			require.NoError(t, err)
			counts := client.Link.TakeCallCounts()
			require.Equal(t, []int{commitCount, mergeCount}, []int{counts["Commit"], counts["Merge"]})
		}
		beginEdit := func(blockIndex int) *cowstore.Transaction {
			transaction, _ := client.BeginEdit("/a", blockIndex, patchA, cowstore.Merge())
			return transaction
		}
		winner, loser := beginEdit(0), beginEdit(1)
		requireRequests(winner, 1, 0)
		requireRequests(loser, 1, 1)
		requireRequests(beginEdit(2), 0, 1)
		time.Sleep(time.Minute)
		requireRequests(beginEdit(3), 1, 0)
		client.RequireContent("/a", patchA, patchA, patchA, patchA, original[4*blockSize:])
	})
}

// Each upload of the strict writer outlasts several merges, so without its turn it would lose every attempt.
func TestMergesDoNotStarveAStrictWriter(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		slow := cluster.Dial(t)
		slow.Link.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			time.Sleep(5 * time.Millisecond)
			return deliver()
		})
		transaction, _ := slow.BeginEdit("/a", 0, patchA, cowstore.Rebase())
		waitForStrict := clienttest.StartCommits(t, transaction)
		for blockIndex := 1; blockIndex < 64; blockIndex++ {
			_, wait := startMerge(t, client, "/a", blockIndex, patchB)
			require.NoError(t, wait())
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, waitForStrict()[0])
		require.LessOrEqual(t, slow.Link.TakeCallCounts()["Commit"], 3)
	})
}

func TestFailedNodeUploadIsARefusal(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		cluster.CombinerLink.SetInterceptor(protocol.PutBlocks.Descriptor, clienttest.RefuseRequest)
		_, wait := startMerge(t, client, "/a", 0, patchA)
		require.ErrorIs(t, wait(), cowstore.ErrUnavailable)
		client.RequireContent("/a", original)
	})
}

func TestMalformedPatchesAreRefused(t *testing.T) {
	foreignBlock := block.NewPointer(block.ID{Transaction: 1, Partition: 1}, patchA).Encode()
	for name, test := range map[string]struct {
		user     string
		request  *protocol.MergeRequest
		expected errcode.Code
	}{
		"another user's transaction": {"other", &protocol.MergeRequest{}, errcode.PermissionDenied},
		"another transaction's block": {
			clienttest.User, &protocol.MergeRequest{Changes: []*protocol.BlockChange{{Pointer: foreignBlock}}},
			errcode.StalePatch,
		},
		"foreign block as unchanged": {
			clienttest.User,
			&protocol.MergeRequest{Changes: []*protocol.BlockChange{{Previous: foreignBlock, Pointer: foreignBlock}}},
			errcode.Conflict,
		},
		"truncated pointer": {
			clienttest.User, &protocol.MergeRequest{Changes: []*protocol.BlockChange{{Pointer: []byte{1}}}},
			errcode.InvalidArgument,
		},
		"index past the size": {
			clienttest.User, &protocol.MergeRequest{Changes: []*protocol.BlockChange{{Index: 1 << 60}}}, errcode.InvalidArgument,
		},
		"size past the limit": {clienttest.User, &protocol.MergeRequest{Size: 1 << 63}, errcode.InvalidArgument},
		"unknown base":        {clienttest.User, &protocol.MergeRequest{BaseVersion: 1 << 40}, errcode.Conflict},
		"relative path":       {clienttest.User, &protocol.MergeRequest{Path: "a"}, errcode.InvalidArgument},
		"directory":           {clienttest.User, &protocol.MergeRequest{Path: "/"}, errcode.Conflict},
	} {
		t.Run(name, func(t *testing.T) {
			runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
				before := client.MustOpen("/a").Info()
				request := &protocol.MergeRequest{
					Attempt: &protocol.Attempt{Transaction: uint64(client.MustBegin().ID())},
					Path:    "/a", BaseVersion: uint64(before.Version), Size: uint64(before.Size), MinimumSize: uint64(before.Size),
				}
				proto.Merge(request, test.request)
				catalog := cluster.NewCatalogClient(cluster.NewLink(test.user), time.Minute)
				result, err := catalogclient.CallMutation(t.Context(), catalog, protocol.Merge, request)
				require.ErrorIs(t, errors.Join(err, result.GetRefusal().Decode()), test.expected)
				require.Equal(t, before, client.MustOpen("/a").Info())
			})
		})
	}
}

func TestQuotaRefusalSparesTheOtherPatchesOfABatch(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		quota := &protocol.Quota{Path: "/", LimitBytes: new(uint64(len(original)))}
		_, err := catalogclient.Call(t.Context(), cluster.NewCatalogClient(cluster.CombinerLink, time.Minute),
			protocol.SetQuota, quota)
		require.NoError(t, err)
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, waitForFirst := startMerge(t, client, "/a", 0, patchA)
		_, waitForEarlier := startMerge(t, client, "/a", 1, patchA)
		_, waitForAppend := startMerge(t, client, "/a", 64, patchA)
		_, waitForLater := startMerge(t, client, "/a", 2, patchB)
		release()
		require.ErrorIs(t, waitForAppend(), errcode.QuotaExceeded)
		require.NoError(t, errors.Join(waitForFirst(), waitForEarlier(), waitForLater()))
		client.RequireContent("/a", patchA, patchA, patchB, original[3*blockSize:])
	})
}

func TestConcurrentAppendsAllCommitAndReportTheirShift(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		const length = blockSize + 7
		appended := clienttest.GenerateBlocks(3, 16)
		transactions := make([]*cowstore.Transaction, 10)
		for index := range transactions {
			transactions[index], _ = client.BeginEdit("/a", len(original)/blockSize, appended[index*length:][:length],
				cowstore.MergeAppends())
		}
		tolerant, _ := client.BeginEdit("/a", 0, patchA, cowstore.MergeAppends())
		plain, _ := client.BeginEdit("/a", 1, patchB, cowstore.Merge())

		expected := make([]byte, len(transactions)*length)
		var commits errgroup.Group
		for index, transaction := range transactions {
			commits.Go(func() error {
				result, err := transaction.Commit(t.Context())
				copy(expected[result.AppendShift:], appended[index*length:][:length])
				return err
			})
		}
		require.NoError(t, commits.Wait())
		outcomes := clienttest.StartCommits(t, tolerant, plain)()
		require.NoError(t, outcomes[0])
		require.ErrorIs(t, outcomes[1], cowstore.ErrConflict)
		cluster.CollectGarbage(t)
		client.RequireContent("/a", patchA, original[blockSize:], expected)
	})
}
