package cowstore_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// commitBesideWriters edits fileCount files in one transaction, whose uploads take uploadDelay. Meanwhile another
// client commits to each file every 200 ms, by the path that getPath returns.
func commitBesideWriters(
	t *testing.T, fileCount int, uploadDelay time.Duration, getPath func(cowstore.FileInfo) string,
) (err error) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*uploadDelay)
		var writers sync.WaitGroup
		transaction, other := client.MustBegin(), cluster.Dial(t)
		for index := range fileCount {
			info := client.PutFile(fmt.Sprint("/layer", index), original)
			file, err := transaction.Edit(t.Context(), info.Path, cowstore.Rebase())
			require.NoError(t, err)
			require.NoError(t, getError(file.Write(patchA)))
			writers.Go(func() {
				for seed := byte(0); ctx.Err() == nil; seed++ {
					other.CommitEdit(getPath(info), 1, clienttest.GenerateBlocks(seed, 1), cowstore.Rebase())
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := deliver()
			time.Sleep(uploadDelay)
			return response, err
		})
		_, err = transaction.Commit(ctx)
		cancel()
		writers.Wait()
		time.Sleep(time.Minute)
	})
	return err
}

func getAbsolutePath(info cowstore.FileInfo) string { return info.Path }

func TestRebaseOfSeveralFilesDoesNotStarve(t *testing.T) {
	require.NoError(t, commitBesideWriters(t, 3, time.Second, getAbsolutePath))
}

func TestRebaseLongerThanTheTurnTimeoutDoesNotStarve(t *testing.T) {
	require.NoError(t, commitBesideWriters(t, 1, 3*time.Second, getAbsolutePath))
}

func TestWriterOfAnInodePathWaitsForItsTurn(t *testing.T) {
	require.NoError(t, commitBesideWriters(t, 1, time.Second, func(info cowstore.FileInfo) string {
		return cowstore.JoinInodePath(info.Inode, "")
	}))
}
