package namespace

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	studioFileCount      = 280_000
	studioDirectoryCount = 280
	studioLeaseCount     = 10_000
	studioBatchSize      = 32
	publishesPerRenewal  = 4
	pinsPerRenewal       = 20
	publishesPerTaskRun  = 100
	maxOutputCount       = 10_000
)

// At 6,000 publishes a second, -epoch-publishes=90000 purges a version after about a minute, as a full-size run does.
var epochPublishCount = flag.Int("epoch-publishes", 10_000, "publishes in each epoch of BenchmarkStudioLog")

// endCycleCommand stands for the garbage collector's commands.
var endCycleCommand = state.NewCommand[protocol.Empty, protocol.Empty](250, "EndCycle")

func registerEndCycle(alice *client) {
	audit.RegisterCommands(alice.machine)
	endCycleCommand.Register(alice.machine, func(tx *state.Tx, empty *protocol.Empty) (*protocol.Empty, error) {
		cycle := FreezeDirty(tx)
		TrimDirty(tx, cycle)
		SetMarkingRevision(tx, cycle%2*tx.Revision())
		return empty, nil
	})
}

// trimAuditCommand is that of package audit.
var trimAuditCommand = state.NewCommand[protocol.AuditSequenceList, protocol.Empty](154, "TrimAuditLog")

// studioLog generates the log of the studio workload. It predicts the version numbers, and so reads no state.
type studioLog struct {
	b        *testing.B
	random   *rand.Rand
	zipf     *rand.Zipf
	clients  []*client
	received map[*client][]uint64
	// outputs are the published names, oldest first.
	files, outputs []*protocol.FileInfo
	lastID, epoch  uint64
	auditSequence  uint64
	publishCount   int
	commands       [][]byte
}

func newStudioLog(b *testing.B, alice *client) *studioLog {
	l := &studioLog{b: b, random: rand.New(rand.NewPCG(1, 2)), received: map[*client][]uint64{}}
	l.zipf = rand.NewZipf(l.random, 1.1, 1, studioFileCount-1)
	for range studioLeaseCount {
		l.clients = append(l.clients, alice.newClient("alice"))
	}
	for index := range studioDirectoryCount {
		alice.requireCommit(newCreate(formatStudioPath("first", index), 1))
	}
	l.lastID, l.epoch = query(alice.fixture, lastID.Get), query(alice.fixture, GetEpoch)
	l.auditSequence = query(alice.fixture, audit.GetLastSequence)
	for len(l.files) < studioFileCount {
		operations := make([]*protocol.Operation, 100)
		for index := range operations {
			operations[index] = newCreate(formatStudioPath("file", len(l.files)+index), 1<<30)
		}
		l.files = append(l.files, l.addCommit(alice, operations...)...)
	}
	return l
}

func formatStudioPath(kind string, index int) string {
	return fmt.Sprintf("/show/shot-%d/%s-%d", index%studioDirectoryCount, kind, index)
}

func (l *studioLog) addCommand(command []byte, err error) {
	require.NoError(l.b, err)
	l.commands = append(l.commands, command)
}

func (l *studioLog) addCommit(sender *client, operations ...*protocol.Operation) (files []*protocol.FileInfo) {
	request := sender.newCommit(operations...)
	l.commands = append(l.commands, encodeCommit(l.b, sender, request))
	l.received[sender] = append(l.received[sender], request.Attempt.Transaction)
	for _, operation := range operations {
		l.lastID++
		l.auditSequence++
		files = append(files,
			&protocol.FileInfo{Path: operation.Path, Version: l.lastID, Root: operation.GetWrite().GetRoot()})
	}
	return files
}

// addPublish patches a popular file in place, or under a new name while it deletes the oldest such name.
func (l *studioLog) addPublish() {
	sender, index := l.clients[l.random.IntN(len(l.clients))], l.zipf.Uint64()
	source := l.files[index]
	if l.random.IntN(2) == 0 {
		appendedSize := uint64(l.random.IntN(10) / 9)
		l.files[index] = l.addCommit(sender, newPatch(source.Path, source, source.Root.Size+appendedSize))[0]
		return
	}
	operations := []*protocol.Operation{newPatch(formatStudioPath("output", l.publishCount), source, source.Root.Size)}
	if len(l.outputs) >= maxOutputCount {
		operations, l.outputs = append(operations, newRemove(l.outputs[0].Path, false)), l.outputs[1:]
	}
	l.outputs = append(l.outputs, l.addCommit(sender, operations...)[0])
}

func (l *studioLog) addRenewal(sender *client) {
	sender.sequence++
	request := &protocol.RenewLeaseRequest{
		Lease: sender.lease, Sequence: sender.sequence, ObservedEpoch: l.epoch, ReceivedTransactions: l.received[sender],
	}
	delete(l.received, sender)
	for range pinsPerRenewal {
		request.PinnedVersions = append(request.PinnedVersions, l.files[l.zipf.Uint64()].Version)
	}
	l.addCommand(renewLeaseCommand.Encode(&catalogpb.RenewLease{Caller: sender.newCaller(sender.ctx), Request: request}))
}

// generateCommands returns the next publishCount publishes, with their renewals, epochs and purges.
func (l *studioLog) generateCommands(publishCount int) (commands [][]byte) {
	for range publishCount {
		l.publishCount++
		l.addPublish()
		if l.publishCount%publishesPerRenewal == 0 {
			l.addRenewal(l.clients[l.publishCount/publishesPerRenewal%len(l.clients)])
		}
		if l.publishCount%publishesPerTaskRun == 0 {
			l.addCommand(runTasksCommand.Encode(&catalogpb.RunTasks{RowLimit: taskBatchRowCount}))
		}
		if l.publishCount%*epochPublishCount == 0 {
			l.addCommand(advanceEpochCommand.Encode(&catalogpb.AdvanceEpoch{FromEpoch: l.epoch, MinimumObservedEpoch: l.epoch}))
			l.addCommand(endCycleCommand.Encode(&protocol.Empty{}))
			if l.epoch++; feature.Level(*benchmarkLevel) >= feature.Level3 {
				l.addCommand(trimAuditCommand.Encode(&protocol.AuditSequenceList{ArchivedEnd: l.auditSequence}))
			}
		}
	}
	commands, l.commands = l.commands, nil
	return commands
}

// replayCommands prefetches each batch while the one before it applies, as the consensus layer does under load.
func replayCommands(machine *state.Machine, commands [][]byte) {
	index, _ := machine.GetApplied()
	for batch := range slices.Chunk(commands, studioBatchSize) {
		commands = commands[len(batch):]
		for _, command := range commands[:min(len(commands), studioBatchSize)] {
			machine.Prefetch(command)
		}
		machine.Apply(index+1, batch, nil)
		index += uint64(len(batch))
	}
}

func readClock(b *testing.B, clockID int32) time.Duration {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(clockID, &now))
	return time.Duration(now.Nano())
}

// BenchmarkStudioLog replays b.N publishes. The applier's CPU time bounds the catalog's rate. The process's also has
// the prefetch, the writes to Pebble, its compactions and Go's garbage collector.
func BenchmarkStudioLog(b *testing.B) {
	alice := newBenchmarkClient(b)
	registerEndCycle(alice)
	log := newStudioLog(b, alice)
	replayCommands(alice.machine, log.generateCommands(purgeEpochs**epochPublishCount))
	require.NoError(b, alice.machine.Sync())
	b.Run("Replay", func(b *testing.B) {
		commands := log.generateCommands(b.N)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		b.ReportAllocs()
		b.ResetTimer()
		threadStart, processStart := readClock(b, unix.CLOCK_THREAD_CPUTIME_ID), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)
		replayCommands(alice.machine, commands)
		b.ReportMetric(float64(readClock(b, unix.CLOCK_THREAD_CPUTIME_ID)-threadStart)/float64(b.N), "applier-ns/op")
		b.ReportMetric(float64(readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)-processStart)/float64(b.N), "process-ns/op")
		b.StopTimer()
		require.Equal(b, log.lastID, query(alice.fixture, lastID.Get), "a commit was refused")
		taskCount := countRows(alice.fixture, purgeQueue.tasks) + countRows(alice.fixture, changeTasks)
		require.Less(b, taskCount, 2*purgeEpochs**epochPublishCount, "purges lag")
	})
}
