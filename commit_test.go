package cowstore_test

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// leaseRecordLifetime outlasts a lease and the day for which the catalog keeps its results.
const leaseRecordLifetime = 25 * time.Hour

func TestConflictCarriesTheCurrentVersionAndKeepsTheWork(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA)
		winner := cluster.Dial(t).PutFile("/a", patchB)
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrConflict)
		conflict, _ := errors.AsType[*cowstore.ConflictError](err)
		require.Equal(t, "/a", conflict.Path)
		require.Equal(t, &winner, conflict.Current)

		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)
		client.Link.TakeCallCounts()
		require.NoError(t, file.SaveAs("/a.conflict"))
		_, err = transaction.Commit(t.Context())
		require.NoError(t, err)
		require.NotContains(t, client.Link.TakeCallCounts(), "PutBlocks")
		client.RequireContent("/a", patchB)
		client.RequireContent("/a.conflict", patchA, original[blockSize:])
	})
}

func TestCommitWithoutQuorumIsRefusedAndCanBeRepeated(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.RefuseRequest)
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrNoQuorum)
		client.RequireContent("/a", original)

		client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
		_, err = transaction.Commit(t.Context())
		require.NoError(t, err)
		client.RequireContent("/a", patchA, original[blockSize:])
	})
}

func TestFirstSendAfterTheLeaseRecordIsGoneIsRefused(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		defer client.Link.HoldRequests(protocol.RenewLease.Descriptor)()
		time.Sleep(leaseRecordLifetime)
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrLeaseExpired)
	})
}

func TestResendAfterTheLeaseRecordIsGoneIsUnknown(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		writer := cluster.Dial(t, cowstore.WithTimeout(2*leaseRecordLifetime))
		transaction, _ := writer.BeginEdit("/a", 0, patchA)
		defer writer.Link.HoldRequests(protocol.RenewLease.Descriptor)()
		writer.Link.InterceptNext(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			defer time.Sleep(leaseRecordLifetime)
			return clienttest.DropResponse(deliver)
		})
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, cowstore.ErrLeaseExpired)
		_, err = client.Resolve(t.Context(), transaction.ID())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		client.RequireContent("/a", patchA, original[blockSize:])
	})
}

// The commit's response is lost, and two renewals pass before the resend gets the cached result. Had they reported a
// newer observed epoch, the superseded version in that result would have been purged.
func TestCommitWithAnUnknownOutcomeHoldsTheObservedEpoch(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		writer := cluster.Dial(t, cowstore.WithTimeout(leaseTTL))
		transaction, file := writer.BeginEdit("/a", 0, patchA, cowstore.KeepOpen())
		writer.Link.InterceptNext(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := clienttest.DropResponse(deliver)
			client.PutFile("/a", patchB)
			require.NoError(t, client.Close())
			time.Sleep(leaseTTL * 9 / 10)
			return response, err
		})
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)

		content, err := io.ReadAll(file.Committed())
		require.NoError(t, err)
		require.Equal(t, slices.Concat(patchA, original[blockSize:]), content)
	})
}

func TestRebaseOntoAnotherFamilyUploadsItsBlocksAgain(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 0, patchA, cowstore.Rebase())
		require.NoError(t, file.Flush())
		client.PutFile("/a", slices.Concat(original[:blockSize], patchB, original[2*blockSize:]))
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}

func TestConcurrentAppendIsNeverOverwritten(t *testing.T) {
	for name, mode := range map[string]cowstore.OperationOption{"Merge": cowstore.Merge(), "Rebase": cowstore.Rebase()} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				// Appended zeros are a hole, so only the size shows the concurrent change.
				zeros := make([]byte, blockSize)
				transaction, _ := client.BeginEdit("/a", 8, patchA, mode)
				client.CommitEdit("/a", 8, zeros)
				require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrConflict)
				client.RequireContent("/a", original, zeros)
			})
		})
	}
}

func TestRebaseStopsAtAConflictWithinTheTransaction(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA)
		require.NoError(t, getError(transaction.Edit(t.Context(), "/a", cowstore.Rebase())))
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrConflict)
	})
}

func TestConcurrentChangesThatPreventMergeAndRebase(t *testing.T) {
	races := map[string]func(*cowstore.File, *clienttest.Client) error{
		"the file grew": func(_ *cowstore.File, other *clienttest.Client) error {
			other.CommitEdit("/a", 8, patchB)
			return nil
		},
		"the file was removed": func(_ *cowstore.File, other *clienttest.Client) error {
			other.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Remove("/a") })
			return nil
		},
		"a truncated block changed": func(file *cowstore.File, other *clienttest.Client) error {
			other.CommitEdit("/a", 7, patchB)
			return file.Truncate(2 * blockSize)
		},
		"a block rewritten with its old content changed": func(file *cowstore.File, other *clienttest.Client) error {
			other.CommitEdit("/a", 7, patchB)
			_, err := file.WriteAt(original[7*blockSize:], 7*blockSize)
			return err
		},
	}
	for modeName, mode := range contentionModes {
		for raceName, race := range races {
			t.Run(modeName+"/"+raceName, func(t *testing.T) {
				runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
					transaction, file := client.BeginEdit("/a", 0, patchA, mode)
					require.NoError(t, race(file, client))
					_, err := transaction.Commit(t.Context())
					require.ErrorIs(t, err, cowstore.ErrConflict)
				})
			})
		}
	}
}

func TestAbortDuringCommitTakesEffectOnlyAfterARefusal(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		first, firstFile := client.BeginEdit("/a", 0, patchA)
		second, _ := client.BeginEdit("/a", 0, patchA)
		release := client.Link.HoldRequests(protocol.Commit.Descriptor)
		wait := clienttest.StartCommits(t, first, second)
		synctest.Wait()
		_, err := firstFile.WriteAt(patchB, 0)
		require.ErrorIs(t, err, fs.ErrClosed)
		first.Abort()
		second.Abort()
		release()

		failures := wait()
		require.Contains(t, failures, nil)
		require.ErrorIs(t, errors.Join(failures...), cowstore.ErrConflict)
		client.RequireContent("/a", patchA, original[blockSize:])
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestRoundTripsOfCommonCommits(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		reader := client.MustOpen("/a")
		client.Link.TakeCallCounts()
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Copy("/a", "/copy") })
		require.Equal(t, map[string]int{"Commit": 1}, client.Link.TakeCallCounts())

		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			_, err := transaction.CloneReader(reader, "/clone")
			return err
		})
		require.Equal(t, map[string]int{"Commit": 1}, client.Link.TakeCallCounts())

		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			file, err := transaction.Clone(t.Context(), "/a", "/published")
			require.NoError(t, err)
			_, err = file.Write(clienttest.GenerateBlocks(9, 4))
			return err
		})
		require.Equal(t, map[string]int{"Lookup": 1, "PutBlocks": 3, "Commit": 1}, client.Link.TakeCallCounts())
	})
}
