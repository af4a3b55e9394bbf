package cowstore_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const rewrittenBlockCount = 128

// rewriter applies the same random writes to a file and to its expected content.
type rewriter struct {
	t        *testing.T
	file     *cowstore.File
	expected []byte
	source   *rand.ChaCha8
}

func (r rewriter) writeRange(offset, length int) {
	content := r.expected[offset : offset+length]
	_, _ = r.source.Read(content)
	_, err := r.file.WriteAt(content, int64(offset))
	require.NoError(r.t, err)
}

var rewritePatterns = map[string]func(rewriter){
	"sequential": func(r rewriter) { r.writeRange(0, len(r.expected)) },
	"truncating": func(r rewriter) {
		require.NoError(r.t, r.file.Truncate(0))
		r.writeRange(0, len(r.expected))
	},
	"random with flushes": func(r rewriter) {
		random := rand.New(r.source)
		for range 16 {
			r.writeRange(random.IntN(len(r.expected)*3/4), 1+random.IntN(len(r.expected)/8))
			require.NoError(r.t, r.file.Flush())
		}
	},
	"truncated tail": func(r rewriter) {
		size := len(r.expected)/8 + rand.New(r.source).IntN(len(r.expected)/2)
		require.NoError(r.t, r.file.Flush())
		require.NoError(r.t, r.file.Truncate(int64(size)))
		clear(r.expected[size:])
		r.writeRange(size+3*blockSize, len(r.expected)-size-3*blockSize)
	},
}

func TestRewrittenFileHoldsAtMostThreeTimesItsSize(t *testing.T) {
	modes := map[string]cowstore.OperationOption{"Force": cowstore.Force(), "Merge": cowstore.Merge()}
	for patternName, rewrite := range rewritePatterns {
		for modeName, mode := range modes {
			t.Run(patternName+"/"+modeName, func(t *testing.T) {
				runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
					expected := clienttest.GenerateBlocks(1, rewrittenBlockCount)
					client.PutFile("/b", expected)
					committedBytes := cluster.CountStoredBytes()
					transaction, file := client.BeginEdit("/b", 0, expected[:1], mode)
					id, r := transaction.ID(), rewriter{t, file, expected, rand.NewChaCha8([32]byte{})}
					for range 7 {
						rewrite(r)
						time.Sleep(2 * leaseTTL)
						cluster.CollectGarbage(t)
						require.LessOrEqual(t, cluster.CountStoredBytes()-committedBytes, 3*len(expected))
					}
					client.RequireContent("/b", clienttest.GenerateBlocks(1, rewrittenBlockCount))
					_, err := transaction.Commit(t.Context())
					require.NoError(t, err)
					require.Equal(t, id, transaction.ID())
					time.Sleep(2 * leaseTTL)
					cluster.CollectGarbage(t)
					cluster.Dial(t).RequireContent("/b", expected)
					requireNoGarbage(t, cluster, client, "/a", "/b")
				})
			})
		}
	}
}

func beginRewrites(t *testing.T, client *clienttest.Client) (*cowstore.Transaction, []byte) {
	expected := clienttest.GenerateBlocks(1, rewrittenBlockCount)
	client.PutFile("/b", expected)
	transaction, file := client.BeginEdit("/b", 1, patchB, cowstore.Merge())
	r := rewriter{t, file, expected, rand.NewChaCha8([32]byte{})}
	for index := range 8 {
		r.writeRange(blockSize, len(expected)-(1+index)*blockSize)
	}
	return transaction, expected
}

func TestRewrittenFileMergesWithAnotherCommit(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, expected := beginRewrites(t, client)
		other, _ := client.BeginEdit("/b", 0, patchB)
		for _, committed := range []*cowstore.Transaction{other, transaction} {
			_, err := committed.Commit(t.Context())
			require.NoError(t, err)
		}
		time.Sleep(2 * leaseTTL)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/b", patchB, expected[blockSize:])
		requireNoGarbage(t, cluster, client, "/a", "/b")
	})
}

func TestLostCommitOfARewrittenFileLeavesNoGarbage(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := beginRewrites(t, client)
		client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.DropRequest)
		_, err := transaction.Commit(t.Context())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
		requireNoGarbage(t, cluster, client, "/a", "/b")
	})
}
