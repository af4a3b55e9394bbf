package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const sampleKeyCount = 1500

// newSampleKey returns ascending keys. Many differ only after a long prefix, and some are prefixes of others.
func newSampleKey(index int) Key {
	return NewKey(uint64(index / 400)).AppendText(
		fmt.Sprintf("%02d-a-long-shared-part-%03d%s", index/100, index/2, strings.Repeat("\x00", index%2)))
}

// changeFilesRandomly flushes a batch, ingests a range with its tombstone, or compacts.
func changeFilesRandomly(t *testing.T, machine *Machine, random *rand.Rand) {
	db, first := machine.db, random.IntN(sampleKeyCount)
	end := first + 1 + random.IntN(sampleKeyCount-first)
	switch random.IntN(5) {
	case 0:
		lower, upper := numbers.encodeKey(newSampleKey(first)), numbers.encodeKey(newSampleKey(end))
		require.NoError(t, db.Compact(t.Context(), lower, upper, false))
	case 1:
		directory := fmt.Sprint("generated-", random.Uint64())
		require.NoError(t, numbers.WriteFiles(machine, directory, func(yield func(Key, *number) bool) {
			for index := first; index < end && yield(newSampleKey(index), &number{Value: random.Uint64()}); {
				index += 1 + random.IntN(3)
			}
		}))
		require.NoError(t, db.Ingest(t.Context(), []string{directory + "/000000.sst"}))
	default:
		batch := db.NewBatch()
		for range end - first {
			key := numbers.encodeKey(newSampleKey(first + random.IntN(end-first)))
			if random.IntN(3) == 0 {
				require.NoError(t, batch.Delete(key, nil))
			} else {
				require.NoError(t, batch.Set(key, bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2000)), nil))
			}
		}
		require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close(), db.Flush()))
	}
}

func requireRowsOfSnapshot(t *testing.T, base *baseSnapshot) {
	for index := range sampleKeyCount + 1 {
		key := numbers.encodeKey(newSampleKey(index))
		expected, closer, err := base.snapshot.Get(key)
		actual := base.files.readRow(key)
		if actual.exists != (err == nil) || !bytes.Equal(expected, actual.value) {
			require.Failf(t, "rows differ", "key=%q expected=%x err=%v actual=%+v", key, expected, err, actual)
		}
		if err == nil {
			require.NoError(t, closer.Close())
		}
	}
}

// The held views make compactions keep overwritten values and range tombstones, and outlive their files' versions.
func TestFilesHaveTheRowsThatPebbleReturns(t *testing.T) {
	machine, random := openMachine(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	var heldViews [3]*view
	for range 60 {
		require.NoError(t, machine.storage.changeDirectly(func() error {
			changeFilesRandomly(t, machine, random)
			return nil
		}))
		slot := random.IntN(len(heldViews))
		if held := heldViews[slot]; held != nil {
			requireRowsOfSnapshot(t, held.base)
			held.release()
		}
		heldViews[slot] = machine.storage.acquireView()
		if random.IntN(2) == 0 {
			requireRowsOfSnapshot(t, heldViews[slot].base)
		}
	}
	for _, held := range heldViews {
		held.release()
	}
}

func TestPointReadOfADamagedBlockStopsTheReplica(t *testing.T) {
	options, tablePath := writeOldState(t)
	content, err := os.ReadFile(tablePath)
	require.NoError(t, err)
	content[10] ^= 1
	require.NoError(t, os.WriteFile(tablePath, content, 0o600))
	machine, err := Open(options)
	require.NoError(t, err)
	defer machine.Close()
	snapshot := machine.storage.acquireView()
	defer snapshot.release()
	defer func() { require.ErrorContains(t, recover().(error), "checksum mismatch") }()
	numbers.Has(snapshot, NewKey(1))
}
