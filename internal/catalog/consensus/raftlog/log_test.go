package raftlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
)

func newTestOptions() (Options, *logtest.Disk) {
	disk := logtest.NewDisk()
	return Options{
		FS: disk, Directory: "/raft", MarkerFS: vfs.NewMem(), MarkerDirectory: "/markers", SegmentSize: 600,
	}, disk
}

func openLog(t *testing.T, options Options) (*Log, Contents) {
	t.Helper()
	log, contents, err := Open(options)
	require.NoError(t, err)
	return log, contents
}

func buildEntries(term, firstIndex uint64, count, size int) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for offset := range uint64(count) {
		entries = append(entries, &raftpb.Entry{
			Term: &term, Index: new(firstIndex + offset), Data: bytes.Repeat([]byte{byte(term)}, size),
		})
	}
	return entries
}

// modelLog is the expected content of a log. Entries up to truncatedIndex may be absent.
type modelLog struct {
	state          State
	truncatedIndex uint64
	entries        []*raftpb.Entry
}

func (m modelLog) matches(contents Contents) bool {
	skippedCount := int(m.truncatedIndex+1) - int(contents.FirstIndex)
	return contents.State == m.state && skippedCount >= 0 && skippedCount <= len(contents.Entries) &&
		bytes.Equal(AppendEntries(nil, contents.Entries[skippedCount:]), AppendEntries(nil, m.entries))
}

// drawBatch returns an append, an overwrite, a reset or a change of only the state, and the log after it.
func (m modelLog) drawBatch(random *rand.Rand, incarnation uint64) (Batch, modelLog) {
	m.state.Incarnation = incarnation
	m.state.Term++
	batch, keptCount, count := Batch{State: m.state}, len(m.entries), random.IntN(4)
	if random.IntN(10) == 0 {
		m.truncatedIndex, keptCount = m.truncatedIndex+random.Uint64N(9), 0
		batch.ResetIndex = m.truncatedIndex + 1
	} else if count > 0 && random.IntN(4) == 0 {
		keptCount = random.IntN(keptCount + 1)
	}
	batch.Entries = buildEntries(m.state.Term, m.truncatedIndex+uint64(keptCount)+1, count,
		[]int{0, 10, 10, 300}[random.IntN(4)])
	m.entries = slices.Concat(m.entries[:keptCount], batch.Entries)
	return batch, m
}

// Each run of a process ends at a random operation, with or without a power loss. Transient ENOSPC errors occur
// throughout. The next process must read the acknowledged log, with or without the whole interrupted batch.
func TestScenario10LogSurvivesAFailureAtEveryOperation(t *testing.T) {
	checkFailureAtEveryOperation(t, 300, func(*rand.Rand) int { return 0 })
}

// An earlier release writes no padding, and may alternate with this one.
func TestPaddedAndUnpaddedRecordsSurviveAFailureAtEveryOperation(t *testing.T) {
	checkFailureAtEveryOperation(t, 60, func(random *rand.Rand) int { return []int{0, 200, 200}[random.IntN(3)] })
}

func checkFailureAtEveryOperation(t *testing.T, seedCount uint64, drawPageSize func(*rand.Rand) int) {
	failureCounts := map[logtest.Operation]int{}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		options, disk := newTestOptions()
		var acknowledged, attempted modelLog
		for run := range uint64(30) {
			options.PageSize = drawPageSize(random)
			log, contents := openLog(t, options)
			if acknowledged.state.Incarnation != 0 {
				require.Equal(t, Current, contents.Freshness, "seed=%d run=%d", seed, run)
			}
			if attempted.matches(contents) {
				acknowledged = attempted
			}
			require.True(t, acknowledged.matches(contents), "seed=%d run=%d", seed, run)

			remainingCount := random.IntN([]int{3, 60}[random.IntN(2)])
			disk.Fault = func(operation logtest.Operation) error {
				if acknowledged.state.Incarnation == 0 {
					return nil
				}
				if remainingCount--; remainingCount < 0 {
					failureCounts[operation]++
					return syscall.EIO
				}
				if random.IntN(12) == 0 {
					return syscall.ENOSPC
				}
				return nil
			}
			for remainingCount >= 0 {
				var batch Batch
				batch, attempted = acknowledged.drawBatch(random, (run+1)<<32)
				err := log.Write(batch)
				for err != nil && remainingCount >= 0 {
					_ = log.Maintain(acknowledged.truncatedIndex)
					err = log.Write(batch)
				}
				if err == nil {
					count := random.IntN(2) * random.IntN(len(attempted.entries)+1)
					attempted.truncatedIndex, attempted.entries = attempted.truncatedIndex+uint64(count), attempted.entries[count:]
					acknowledged = attempted
					_ = log.Maintain(acknowledged.truncatedIndex) // The next Open shows whether a failure did harm.
				}
			}
			if disk.Fault = logtest.NewDisk().Fault; random.IntN(2) == 0 {
				disk = disk.Crash(random)
				options.FS = disk
			}
		}
	}
	require.Len(t, failureCounts, 5, "each kind of operation must have failed")
}

func writeEntries(t *testing.T, log *Log, firstIndex, lastIndex uint64) {
	t.Helper()
	for index := firstIndex; index <= lastIndex; index++ {
		require.NoError(t, log.Write(Batch{State: State{Incarnation: 7, Term: 1}, Entries: buildEntries(1, index, 1, 10)}))
	}
}

func listSegments(t *testing.T, disk *logtest.Disk) []string {
	names, err := disk.List("/raft")
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentExtension) })
}

func TestEveryCorruptByteIsHarmlessOrReported(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 12)
	expected := modelLog{state: State{Incarnation: 7, Term: 1}, entries: buildEntries(1, 1, 12, 10)}
	require.Len(t, listSegments(t, disk), 3)
	for _, name := range listSegments(t, disk) {
		for offset := range options.SegmentSize {
			corrupt := disk.Crash(rand.New(rand.NewPCG(0, 0)))
			corrupt.FlipBit(name, offset)
			options.FS = corrupt
			_, contents := openLog(t, options)
			isReported := contents.FirstIndex > 1 || contents.Freshness == Stale
			require.True(t, isReported || expected.matches(contents), "file=%s offset=%d", name, offset)
		}
	}
}

func TestMarkerRejectsOldAndEmptyDisks(t *testing.T) {
	options, disk := newTestOptions()
	log, contents := openLog(t, options)
	require.Equal(t, Unverified, contents.Freshness)
	writeEntries(t, log, 1, 2)
	oldDisk := disk.Crash(rand.New(rand.NewPCG(0, 0)))
	writeEntries(t, log, 3, 3)
	getFreshness := func(disk *logtest.Disk) Freshness {
		options.FS = disk
		_, contents := openLog(t, options)
		return contents.Freshness
	}
	require.Equal(t, Stale, getFreshness(oldDisk))
	require.Equal(t, Stale, getFreshness(logtest.NewDisk()))
	require.Equal(t, Current, getFreshness(disk))

	// After a recovery on an empty disk, the former disk has the higher sequence number and another incarnation.
	options.FS = logtest.NewDisk()
	recovered, _ := openLog(t, options)
	require.NoError(t, recovered.Write(Batch{State: State{Incarnation: 8}}))
	require.Equal(t, Stale, getFreshness(disk))
	require.NoError(t, recovered.Invalidate())
	require.Equal(t, Stale, getFreshness(recovered.options.FS.(*logtest.Disk)))
	require.NoError(t, options.MarkerFS.Remove(options.getMarkerPath()))
	require.Equal(t, Unverified, getFreshness(disk))
}

func TestUnverifiedLogRejectsOnlyOlderDisks(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	disks := []*logtest.Disk{logtest.NewDisk()}
	for _, batch := range []Batch{
		{State: State{Incarnation: 7, Term: 1}, Entries: buildEntries(1, 1, 3, 10)},
		{State: State{Incarnation: 7, Term: 1}, Entries: buildEntries(1, 4, 1, 10)},
		{State: State{Incarnation: 8, Term: 2}},
		{State: State{Incarnation: 8, Term: 2, Commit: 2}, Entries: buildEntries(2, 2, 1, 10)},
	} {
		require.NoError(t, log.Write(batch))
		disks = append(disks, disk.Crash(rand.New(rand.NewPCG(0, 0))))
	}
	for firstIndex := range disks {
		options.FS, options.MarkerFS = disks[firstIndex], vfs.NewMem()
		openLog(t, options)
		for index := range disks {
			options.FS = disks[index]
			_, contents := openLog(t, options)
			expected := Unverified
			if index < firstIndex {
				expected = Stale
			}
			require.Equal(t, expected, contents.Freshness, "first_index=%d index=%d", firstIndex, index)
		}
	}
}

func TestScenario14RestartAndTruncationNeedNoFreeSpace(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	require.NoError(t, log.Maintain(0))
	disk.Fault = func(operation logtest.Operation) error {
		if operation == logtest.Extend {
			return syscall.ENOSPC
		}
		return nil
	}
	for index := uint64(1); index <= 100; index++ {
		log, _ = openLog(t, options)
		writeEntries(t, log, index, index)
		require.ErrorIs(t, log.Maintain(index), syscall.ENOSPC)
	}
}

func TestSegmentIsNotRecycledBeforeItsSuccessorIsDurable(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 2)
	// Maintain runs between a Write's rename and its directory sync, and the power fails after the next rename.
	require.NoError(t, log.beginSegment(recordHeader{
		Sequence: 3, State: State{Incarnation: 7, Term: 1}, FirstIndex: 3,
	}, nil))
	hasRenamed := false
	disk.Fault = func(operation logtest.Operation) error {
		if hasRenamed {
			return syscall.EIO
		}
		hasRenamed = operation == logtest.Rename
		return nil
	}
	require.ErrorIs(t, log.Maintain(2), syscall.EIO)
	for seed := range uint64(100) {
		options.FS = disk.Crash(rand.New(rand.NewPCG(seed, 0)))
		_, contents := openLog(t, options)
		require.Equal(t, Current, contents.Freshness, "seed=%d", seed)
	}
}

func TestRecycledSegmentDoesNotReturnAfterACrash(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 12)
	require.NoError(t, log.Maintain(12))
	for seed := range uint64(20) {
		require.Len(t, listSegments(t, disk.Crash(rand.New(rand.NewPCG(seed, 0)))), 1, "seed=%d", seed)
	}
}

func TestOpenRewritesARecordWhoseSyncFailed(t *testing.T) {
	options, disk := newTestOptions()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 1)
	disk.Fault = func(operation logtest.Operation) error {
		return map[logtest.Operation]error{logtest.Sync: syscall.EIO}[operation]
	}
	require.ErrorIs(t,
		log.Write(Batch{State: State{Incarnation: 7, Term: 1}, Entries: buildEntries(1, 2, 1, 10)}), syscall.EIO)
	disk.MarkPagesClean()
	disk.Fault = logtest.NewDisk().Fault
	_, beforeCrash := openLog(t, options)
	require.Len(t, beforeCrash.Entries, 2)
	options.FS = disk.Crash(rand.New(rand.NewPCG(0, 0)))
	_, afterCrash := openLog(t, options)
	require.Len(t, afterCrash.Entries, 2)
}

func TestNewLogDirectorySurvivesACrash(t *testing.T) {
	options, _ := newTestOptions()
	fileSystem := vfs.NewCrashableMem()
	options.FS = fileSystem
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 1)
	options.FS = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	_, contents := openLog(t, options)
	require.Len(t, contents.Entries, 1)
}

func TestUnknownVersionIsRefusedByName(t *testing.T) {
	options, disk := newTestOptions()
	file, err := disk.OpenReadWrite(fmt.Sprintf("%016x.log", 1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t,
		writeDurably(file, appendChecksum(appendStruct(nil, &segmentHeader{Magic: segmentMagic, Version: 2}), 0), 0))
	_, _, err = Open(options)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "version=2")
}

func FuzzRecordDecoding(f *testing.F) {
	f.Add(appendRecord(nil, recordHeader{Salt: 1}, buildEntries(1, 1, 2, 3)))
	f.Add(AppendEntries(nil, buildEntries(1, 1, 2, 3)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if header, encoded, _, found := findRecord(content, 1); found {
			require.Len(t, encoded, int(header.EntriesSize))
		}
		if entries, err := DecodeEntries(content, 1); err == nil {
			require.True(t, bytes.Equal(content, AppendEntries(nil, entries)))
		}
	})
}
