package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

// The benchmarks run the service and the state machine on disk, without consensus, one command per Pebble batch.
func newBenchmarkClient(b *testing.B) *client {
	b.ReportAllocs()
	return openFixture(b, state.Options{FS: vfs.Default, Directory: b.TempDir()}).newClient("alice")
}

// BenchmarkCommit patches random files among 10,000 in strict mode.
func BenchmarkCommit(b *testing.B) {
	alice := newBenchmarkClient(b)
	alice.createFiles("/show/shot", 10_000)
	files := alice.listPages(alice.ListDirectory, "/show/shot")
	for b.Loop() {
		index := rand.N(len(files))
		result, err := alice.Commit(alice.ctx, alice.newCommit(newPatch(files[index].Path, files[index], 1)))
		if err != nil {
			b.Fatal(err)
		}
		files[index] = result.Files[0]
	}
}

func BenchmarkLookup(b *testing.B) {
	alice := newBenchmarkClient(b)
	paths := alice.createFiles("/show/shot", 10_000)
	for b.Loop() {
		alice.lookupFile(paths[rand.N(len(paths))], 0)
	}
}

// BenchmarkListDirectory lists 100,000 entries.
func BenchmarkListDirectory(b *testing.B) {
	alice := newBenchmarkClient(b)
	paths := alice.createFiles("/frames", 100_000)
	for b.Loop() {
		require.Len(b, alice.listPages(alice.ListDirectory, "/frames"), len(paths))
	}
}

// BenchmarkLeases times a renewal and an epoch with 10,000 live leases.
func BenchmarkLeases(b *testing.B) {
	alice := newBenchmarkClient(b)
	clients := make([]*client, 10_000)
	for index := range clients {
		clients[index] = alice.newClient("alice")
	}
	b.Run("Renew", func(b *testing.B) {
		for b.Loop() {
			clients[rand.N(len(clients))].renewLease(&protocol.RenewLeaseRequest{})
		}
	})
	b.Run("AdvanceEpoch", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, alice.advanceEpoch(alice.ctx, 1))
		}
	})
}

// BenchmarkCloneDirectory clones one directory of b.N files.
func BenchmarkCloneDirectory(b *testing.B) {
	alice := newBenchmarkClient(b)
	alice.createFiles("/frames", b.N)
	b.ResetTimer()
	require.Nil(b, alice.cloneDirectory(&protocol.CloneDirectoryRequest{Attempt: alice.newAttempt(), SourcePath: "/frames", Path: "/copy"}).Refusal)
}

// BenchmarkPurgeDirectory purges one directory of b.N files. A batch's duration is the delay that it adds to a commit.
func BenchmarkPurgeDirectory(b *testing.B) {
	alice := newBenchmarkClient(b)
	alice.createFiles("/frames", b.N)
	alice.requireCommit(newRemove("/frames", true))
	alice.advanceEpochs(purgeEpochs-1, alice)
	require.NoError(b, alice.advanceEpoch(alice.ctx, query(alice.fixture, GetEpoch)))
	b.ResetTimer()
	var milliseconds []float64
	for hasMore := true; hasMore; {
		start := time.Now()
		response, err := runTasksCommand.Propose(alice.ctx, alice.options.Database, &protocol.Empty{})
		require.NoError(b, err)
		milliseconds, hasMore = append(milliseconds, time.Since(start).Seconds()*1000), response.HasMore
	}
	b.StopTimer()
	alice.requireEmptyNamespace()
	slices.Sort(milliseconds)
	b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms/batch")
	b.ReportMetric(slices.Max(milliseconds), "max-ms/batch")
}
