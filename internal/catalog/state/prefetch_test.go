package state

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The prefetch loads rows while they are written and evicted.
func TestPrefetchNeverCachesAStaleRow(t *testing.T) {
	const keyCount = 60
	machine := openMachine(t, vfs.NewMem())
	machine.prefetcher.isEnabled.Store(true)
	var expected [keyCount]uint64
	var prefetchCount atomic.Int64
	increment := NewCommand[number, number](2, "Increment")
	increment.Register(machine, func(tx *Tx, key *number) (*number, error) {
		require.Equal(t, expected[key.Value], numbers.Get(tx, NewKey(key.Value)).GetValue())
		expected[key.Value]++
		numbers.Put(tx, NewKey(key.Value), &number{Value: expected[key.Value]})
		return key, nil
	})
	increment.RegisterPrefetch(machine, func(reader Reader, _ *number) {
		for key := range uint64(keyCount) {
			numbers.Has(reader, NewKey(key))
		}
		prefetchCount.Add(1)
	})
	random := rand.New(rand.NewPCG(1, 2))
	for index := uint64(1); prefetchCount.Load() < 5000; index++ {
		command, err := increment.Encode(&number{Value: random.Uint64N(keyCount)})
		require.NoError(t, err)
		machine.Prefetch(command)
		machine.Apply(index, [][]byte{command}, nil)
	}
}

func TestSnapshotOfSeveralFilesReplacesTheStateAndEnablesPrefetch(t *testing.T) {
	source, target := openMachine(t, vfs.NewMem()), openMachine(t, vfs.NewMem())
	value := make([]byte, stagedFileSize/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	source.Rewrite(1, func(tx *Tx) {
		for index := range uint64(9) {
			tx.writeRow(numbers.encodeKey(NewKey(3*index)), row{value, true})
		}
	})
	applyEntries(t, target, 200, 10)
	require.False(t, target.prefetcher.isEnabled.Load())

	require.NoError(t, target.StageSnapshot(bytes.NewReader(readStream(t, source))))
	require.Len(t, target.stagedFiles, 3)
	require.NoError(t, target.InstallSnapshot())
	require.Equal(t, describeState(source), describeState(target))
	require.True(t, target.prefetcher.isEnabled.Load())
}
