package spool

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var testCycle = &protocol.CycleID{Number: 4, Nonce: 99}

// testResult has 50 keys of transaction attempt in each covered partition.
type testResult struct {
	shard    uint32
	attempt  uint64
	coverage shardresult.Coverage
}

func newTestResult(shard uint32, attempt uint64, partitions ...block.PartitionID) testResult {
	return testResult{
		shard, attempt, shardresult.Coverage{Partitions: partitions, Marked: []block.FamilyID{block.FamilyID(shard + 1)}},
	}
}

func (r testResult) listKeys(partitions ...block.PartitionID) []block.Key {
	var keys []block.Key
	for _, partition := range partitions {
		for sequence := range uint32(50) {
			keys = append(keys, block.Key{
				Family: 1, ID: block.ID{Transaction: block.TransactionID(r.attempt), Sequence: sequence, Partition: partition},
			})
		}
	}
	return keys
}

func (r testResult) encodeChunks(t *testing.T) [][]byte {
	var chunks [][]byte
	encoder := shardresult.Encoder{
		Shard: &protocol.ShardID{Cycle: testCycle, Index: r.shard}, Attempt: r.attempt, MaxChunkSize: 64,
		Send: func(_ context.Context, chunk []byte) error {
			chunks = append(chunks, chunk)
			return nil
		},
	}
	require.NoError(t, encoder.WriteKeys(t.Context(), r.listKeys(r.coverage.Partitions...), &r.coverage))
	return chunks
}

func appendResults(t *testing.T, spool *Spool, results ...testResult) {
	receiver := NewReceiver()
	for _, result := range results {
		for _, chunk := range result.encodeChunks(t) {
			require.NoError(t, receiver.ReceiveChunk(chunk, spool.AppendRecord))
		}
	}
}

func readKeys(t *testing.T, set *LiveSet, partition block.PartitionID) []block.Key {
	sequence, err := set.ReadKeys(partition)
	require.NoError(t, err)
	var keys []block.Key
	for key, err := range sequence {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func TestR9LiveSetNeedsEveryShardAndCoversTheirIntersection(t *testing.T) {
	spool := New(vfs.NewMem(), "spool")
	first, second := newTestResult(0, 1, 1, 2, 3), newTestResult(1, 2, 2, 3, 4)
	appendResults(t, spool, first)
	_, err := OpenLiveSet([]*Spool{spool}, testCycle, 2, nil)
	require.EqualError(t, err, "shard 1: no result arrived")

	appendResults(t, spool, second)
	for _, windowSize := range []int{1, defaultWindowSize} {
		restarted := New(spool.fs, spool.directory)
		set, err := OpenLiveSet([]*Spool{restarted}, testCycle, 2, nil)
		require.NoError(t, err)
		set.windowSize = windowSize
		require.Equal(t, []block.PartitionID{2, 3}, set.Partitions)
		require.Equal(t, []block.FamilyID{1, 2}, set.Marked)
		for _, partition := range set.Partitions {
			require.Equal(t, append(first.listKeys(partition), second.listKeys(partition)...), readKeys(t, set, partition))
		}
		_, err = set.ReadKeys(1)
		require.ErrorContains(t, err, "not covered")
	}
}

func TestR9ResultThatSkippedAnotherFamilyIsVoid(t *testing.T) {
	spool := New(vfs.NewMem(), "spool")
	rerun, complete := newTestResult(0, 1, 1), newTestResult(0, 2, 1)
	rerun.coverage.Skipped = []block.FamilyID{7}
	appendResults(t, spool, rerun)
	_, err := OpenLiveSet([]*Spool{spool}, testCycle, 1, []block.FamilyID{6})
	require.ErrorContains(t, err, "void")
	_, err = OpenLiveSet([]*Spool{spool}, testCycle, 1, []block.FamilyID{6, 7})
	require.NoError(t, err)

	appendResults(t, spool, complete)
	set, err := OpenLiveSet([]*Spool{spool}, testCycle, 1, nil)
	require.NoError(t, err)
	require.Equal(t, complete.listKeys(1), readKeys(t, set, 1))
}

func TestScenario07DuplicateAndReorderedChunks(t *testing.T) {
	receiver := NewReceiver()
	spool, result := New(vfs.NewMem(), "spool"), newTestResult(0, 1, 1)
	chunks := result.encodeChunks(t)
	require.ErrorIs(t, receiver.ReceiveChunk(chunks[1], spool.AppendRecord), errcode.Corrupt)
	for _, chunk := range chunks {
		_, err := OpenLiveSet([]*Spool{spool}, testCycle, 1, nil)
		require.Error(t, err)
		require.NoError(t, receiver.ReceiveChunk(chunk, spool.AppendRecord))
		require.NoError(t, receiver.ReceiveChunk(chunk, spool.AppendRecord))
		require.NoError(t, receiver.ReceiveChunk(chunks[0], spool.AppendRecord))
	}
	set, err := OpenLiveSet([]*Spool{spool}, testCycle, 1, nil)
	require.NoError(t, err)
	require.Equal(t, result.listKeys(1), readKeys(t, set, 1))

	for _, other := range []*protocol.CycleID{{Number: 5, Nonce: 99}, {Number: 4, Nonce: 100}} {
		_, err = OpenLiveSet([]*Spool{spool}, other, 1, nil)
		require.ErrorIs(t, err, errcode.NotFound)
	}
}

func TestDamageAfterOpeningIsDetected(t *testing.T) {
	spool := New(vfs.NewMem(), "spool")
	appendResults(t, spool, newTestResult(0, 1, 1))
	set, err := OpenLiveSet([]*Spool{spool}, testCycle, 1, nil)
	require.NoError(t, err)
	require.NoError(t, spool.writeRecord(set.results[0].name, []byte{0xff}, 50))
	_, err = set.ReadKeys(1)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestRemoveCycleDeletesCompleteAndPartialResults(t *testing.T) {
	receiver := NewReceiver()
	spool := New(vfs.Default, t.TempDir()+"/spool")
	appendResults(t, spool, newTestResult(0, 1, 1))
	require.NoError(t, receiver.ReceiveChunk(newTestResult(1, 2, 1).encodeChunks(t)[0], spool.AppendRecord))
	cycles, err := spool.ListCycles()
	require.NoError(t, err)
	require.Equal(t, []uint64{4}, cycles)

	require.NoError(t, spool.RemoveCycle(4))
	names, err := spool.fs.List(spool.directory)
	require.NoError(t, err)
	require.Empty(t, names)
	require.Empty(t, spool.fileSizes)
	receiver.RemoveCycle(4)
	require.Empty(t, receiver.verifiers)
}

func TestResultMaySpanSpoolsAndRepeatChunks(t *testing.T) {
	spools, receiver := []*Spool{NewInMemory(1 << 20), NewInMemory(1 << 20), NewInMemory(1 << 20)}, NewReceiver()
	result := newTestResult(0, 1, 1, 2, 3)
	for index, chunk := range result.encodeChunks(t) {
		require.ErrorIs(t, receiver.ReceiveChunk(chunk, NewInMemory(1).AppendRecord), errcode.NoSpace)
		require.NoError(t, receiver.ReceiveChunk(chunk, func(record Record) error {
			return errors.Join(spools[index%3].AppendRecord(record), spools[index*index%3].AppendRecord(record))
		}))
	}
	set, err := OpenLiveSet(spools, testCycle, 1, nil)
	require.NoError(t, err)
	require.Equal(t, result.listKeys(2), readKeys(t, set, 2))
	_, err = OpenLiveSet(spools[1:], testCycle, 1, nil)
	require.ErrorContains(t, err, "truncated")
}
