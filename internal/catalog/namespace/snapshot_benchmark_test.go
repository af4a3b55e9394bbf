package namespace

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	benchmarkSnapshotCount = 10_000
	// publishesPerSnapshot corresponds to hourly snapshots of 10,000 directories at 6,000 publishes a second.
	publishesPerSnapshot = 2000
)

// snapshotLoad is a studio log on a catalog of its own.
type snapshotLoad struct {
	*studioLog
	name  string
	alice *client
	// selectDirectory is nil for a load without snapshots.
	selectDirectory func(snapshotIndex int) string
	snapshotCount   int
	applierTime     time.Duration
}

func formatIdleDirectory(index int) string {
	return fmt.Sprintf("/archive/show-%d/shot-%d", index%90, index%9000)
}

func (l *snapshotLoad) addSnapshot() {
	if l.selectDirectory == nil {
		return
	}
	request := &protocol.CreateSnapshotRequest{
		Attempt: l.alice.newAttempt(), Path: l.selectDirectory(l.snapshotCount), Name: fmt.Sprint(l.snapshotCount),
	}
	l.addCommand(createSnapshotCommand.Encode(
		&catalogpb.CreateSnapshot{Caller: l.alice.newCaller(l.alice.ctx), Request: request}))
	l.lastID, l.snapshotCount, l.auditSequence = l.lastID+1, l.snapshotCount+1, l.auditSequence+1
}

func (l *snapshotLoad) prepareCatalog(b *testing.B) {
	l.alice = newBenchmarkClient(b)
	registerEndCycle(l.alice)
	for index := range 9000 {
		l.alice.requireCommit(newMakeDirectory(formatIdleDirectory(index)))
	}
	l.studioLog = newStudioLog(b, l.alice)
	for index := range benchmarkSnapshotCount {
		// A trim deletes one page of audit rows, and the leader repeats it until none is left.
		if l.addSnapshot(); index%100 == 0 {
			l.addCommand(trimAuditCommand.Encode(&protocol.AuditSequenceList{ArchivedEnd: l.auditSequence}))
		}
	}
	for range purgeEpochs * *epochPublishCount / publishesPerSnapshot {
		l.replayRound(b)
	}
	// A replica's checkpoints enable the prefetch of a state of this size.
	require.NoError(b, l.alice.machine.Sync())
}

func (l *snapshotLoad) replayRound(b *testing.B) {
	l.addSnapshot()
	commands := l.generateCommands(publishesPerSnapshot)
	threadStart := readClock(b, unix.CLOCK_THREAD_CPUTIME_ID)
	replayCommands(l.alice.machine, commands)
	l.applierTime += readClock(b, unix.CLOCK_THREAD_CPUTIME_ID) - threadStart
}

// BenchmarkPurge erases b.N deleted files, without the purge of their rows.
func BenchmarkPurge(b *testing.B) {
	alice := newBenchmarkClient(b)
	for index := 0; index < b.N; index += 1000 {
		alice.createFiles(fmt.Sprint("/d/", index), 1000)
	}
	alice.requireCommit(newRemove("/d", true))
	require.NoError(b, alice.machine.Sync())
	b.ResetTimer()
	require.GreaterOrEqual(b, alice.purgePath("/d"), b.N)
}

// BenchmarkSnapshotOverhead replays b.N publishes on each of several catalogs in turn, so that they see the same noise.
// It reports the applier's time relative to the first. Each snapshot load starts with 10,000 snapshots, 1,000 of them
// of one directory, and keeps adding more.
func BenchmarkSnapshotOverhead(b *testing.B) {
	loads := []*snapshotLoad{
		{name: "none"},
		{name: "control"},
		{name: "elsewhere", selectDirectory: func(index int) string {
			if index < 1000 {
				return "/archive"
			}
			return formatIdleDirectory(index)
		}},
		// Every file is in a snapshot, so its first patch is held.
		{name: "covering", selectDirectory: func(index int) string {
			switch {
			case index < 1000:
				return "/show"
			case index%32 == 0:
				return fmt.Sprint("/show/shot-", index/32%studioDirectoryCount)
			}
			return formatIdleDirectory(index)
		}},
	}
	for _, load := range loads {
		load.prepareCatalog(b)
	}
	b.Run("Replay", func(b *testing.B) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for _, load := range loads {
			load.applierTime = 0
		}
		for round := range b.N / publishesPerSnapshot {
			for index := range loads {
				loads[(index+round)%len(loads)].replayRound(b)
			}
		}
		b.ReportMetric(float64(loads[0].applierTime)/float64(b.N), "applier-ns/op")
		for _, load := range loads[1:] {
			b.ReportMetric(float64(load.applierTime)/float64(max(loads[0].applierTime, 1)), load.name+"-ratio")
			require.Equal(b, load.lastID, query(load.alice.fixture, lastID.Get), "a command was refused")
		}
	})
}
