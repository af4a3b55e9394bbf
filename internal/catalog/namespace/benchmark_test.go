package namespace

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var benchmarkLevel = flag.Uint("level", uint(feature.SupportedLevel), "feature level of the benchmarks")

// newBenchmarkClient runs the service and the state machine on disk, without consensus.
func newBenchmarkClient(b *testing.B) *client {
	b.ReportAllocs()
	options := state.Options{FS: vfs.Default, Directory: b.TempDir()}
	return openFixture(b, feature.Level(*benchmarkLevel), options).newClient("alice")
}

// BenchmarkCommit patches 10,000 files in strict mode, in random order, and purges the superseded versions with an
// epoch every 3,200 commits. Its metrics are the state machine's time, which bounds the catalog's commit rate.
func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 64} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			alice := newBenchmarkClient(b)
			audit.RegisterCommands(alice.machine)
			alice.createFiles("/show/shot", 10_000)
			files := alice.listPages(alice.ListDirectory, "/show/shot")
			rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
			var commands [][]byte
			var receivedTransactions []uint64
			var commitTime, backgroundTime time.Duration
			version := query(alice.fixture, lastID.Get)
			for commitCount := 1; b.Loop(); commitCount++ {
				file := files[commitCount%len(files)]
				request := alice.newCommit(newPatch(file.Path, file, 1))
				commands = append(commands, encodeCommit(b, alice, request))
				receivedTransactions = append(receivedTransactions, request.Attempt.Transaction)
				version++
				file.Version = version
				if len(commands) == batchSize {
					commitTime += measureDuration(func() {
						index, _ := alice.machine.GetApplied()
						alice.machine.Apply(index+1, commands, nil)
					})
					commands = nil
				}
				if commitCount%3200 == 0 {
					require.Equal(b, version, alice.lookupFile(file.Path, 0).Version)
					backgroundTime += measureDuration(func() {
						if feature.Level(*benchmarkLevel) >= feature.Level3 {
							archived := &protocol.AuditSequenceList{ArchivedEnd: query(alice.fixture, audit.GetLastSequence)}
							_, err := trimAuditCommand.Propose(alice.ctx, alice.options.Database, archived)
							require.NoError(b, err)
						}
						alice.advanceEpochs(1)
						alice.renewLease(&protocol.RenewLeaseRequest{ReceivedTransactions: receivedTransactions})
					})
					receivedTransactions = nil
				}
			}
			b.ReportMetric(float64(commitTime)/float64(b.N), "commit-ns/op")
			b.ReportMetric(float64(backgroundTime)/float64(b.N), "background-ns/op")
		})
	}
}

// BenchmarkCloneFile clones one file to new names in batches of 16 commits, and times only the state machine.
func BenchmarkCloneFile(b *testing.B) {
	alice := newBenchmarkClient(b)
	sourcePath := alice.createFiles("/show/shot", 1)[0]
	commands := make([][]byte, b.N)
	for index := range commands {
		commands[index] = encodeCommit(b, alice,
			alice.newCommit(newClone(sourcePath, fmt.Sprint("/show/shot/copy-", index), 0)))
	}
	appliedIndex, _ := alice.machine.GetApplied()
	b.ResetTimer()
	for batch := range slices.Chunk(commands, 16) {
		alice.machine.Apply(appliedIndex+1, batch, nil)
		appliedIndex += uint64(len(batch))
	}
	require.NotNil(b, alice.lookupFile(fmt.Sprint("/show/shot/copy-", b.N-1), 0))
}

func encodeCommit(b *testing.B, sender *client, request *protocol.CommitRequest) []byte {
	command, err := commitCommand.Encode(&catalogpb.Commit{Caller: sender.newCaller(sender.ctx), Request: request})
	require.NoError(b, err)
	return command
}

func measureDuration(run func()) time.Duration {
	start := time.Now()
	run()
	return time.Since(start)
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
	require.Nil(b, alice.cloneDirectory(
		&protocol.CloneDirectoryRequest{Attempt: alice.newAttempt(), SourcePath: "/frames", Path: "/copy"}).Refusal)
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
	for query(alice.fixture, hasDueTasks) {
		milliseconds = append(milliseconds, 1000*measureDuration(func() {
			_, err := runTasksCommand.Propose(alice.ctx, alice.options.Database, &catalogpb.RunTasks{
				RowLimit: taskBatchRowCount,
			})
			require.NoError(b, err)
		}).Seconds())
	}
	b.StopTimer()
	alice.requireEmptyNamespace()
	slices.Sort(milliseconds)
	b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms/batch")
	b.ReportMetric(slices.Max(milliseconds), "max-ms/batch")
}
