package cowstore_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// stepDuration is that of each put and each log entry.
const stepDuration = 10 * time.Millisecond

type slowLog struct {
	server.Log
	isSlow *atomic.Bool
}

func (l slowLog) Propose(ctx context.Context, command []byte) (any, error) {
	if l.isSlow.Load() {
		time.Sleep(stepDuration)
	}
	return l.Log.Propose(ctx, command)
}

// commitInTurns writes patchA to each of writerCount blocks of /hot, in as many transactions that must all be rebased.
// A transaction with an odd index then fails if failsOddWriters.
func commitInTurns(t *testing.T, writerCount int, failsOddWriters bool) (elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		cluster := clienttest.NewCluster(func(options *server.Options) { options.Log = slowLog{options.Log, &isSlow} })
		t.Cleanup(cluster.Close)
		client := cluster.Dial(t)
		expected := clienttest.GenerateBlocks(0, writerCount+1)
		client.PutFile("/hot", expected)
		var transactions []*cowstore.Transaction
		for index := range writerCount {
			writer := cluster.Dial(t)
			transaction, file := writer.BeginEdit("/hot", index, patchA, cowstore.Rebase(), rebaseInTurn)
			require.NoError(t, file.Flush())
			if failsOddWriters && index%2 == 1 {
				require.NoError(t, transaction.Remove("/absent"))
			} else {
				copy(expected[index*blockSize:], patchA)
			}
			delayUploads(writer, stepDuration)
			transactions = append(transactions, transaction)
		}
		client.CommitEdit("/hot", writerCount, patchB)

		isSlow.Store(true)
		startTime := time.Now()
		failures := clienttest.StartCommits(t, transactions...)()
		elapsed = time.Since(startTime)
		isSlow.Store(false)
		for index, err := range failures {
			require.Equal(t, failsOddWriters && index%2 == 1, err != nil, "index=%d error=%v", index, err)
		}
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/hot", slices.Concat(expected[:writerCount*blockSize], patchB))
		requireNoGarbage(t, cluster, client, "/hot")
	})
	return elapsed
}

func TestPutOfATurnOverlapsThePreviousLogEntry(t *testing.T) {
	const writerCount = 20
	// The refused attempts and the first put precede the commits.
	require.LessOrEqual(t, commitInTurns(t, writerCount, false), (writerCount+3)*stepDuration)
}

func TestPreviewOfARefusedCommitIsDiscarded(t *testing.T) { commitInTurns(t, 10, true) }
