package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

type number = wrapperspb.UInt64Value

var (
	numbers       = NewTable[number](1)
	neighbours    = NewTable[number](2)
	mutateCommand = NewCommand[number, map[uint64]uint64](1, "Mutate")
	errRollback   = errors.New("rollback")
)

func readNumbers(reader Reader) map[uint64]uint64 {
	rows := map[uint64]uint64{}
	for key, value := range numbers.Scan(reader, nil, nil) {
		rows[key.Uint64(0)] = value.Value
	}
	return rows
}

// mutateRandomly makes the same changes to tx and model, with nested savepoints and writes during scans.
func mutateRandomly(t *testing.T, tx *Tx, model map[uint64]uint64, random *rand.Rand) {
	for range random.IntN(6) {
		switch key := random.Uint64N(30); random.IntN(6) {
		case 0:
			numbers.Delete(tx, NewKey(key))
			delete(model, key)
		case 1:
			require.Error(t, tx.Try(func() error {
				mutateRandomly(t, tx, maps.Clone(model), random)
				return errRollback
			}))
		case 2:
			var visited []uint64
			for scanned := range numbers.Scan(tx, NewKey(key), NewKey(key+8)) {
				visited = append(visited, scanned.Uint64(0))
				numbers.Delete(tx, NewKey(scanned.Uint64(0)+1))
				delete(model, scanned.Uint64(0)+1)
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(other uint64) bool {
				return other < key || other >= key+8
			})
			require.True(t, slices.Equal(expected, visited), "expected=%v visited=%v", expected, visited)
		default:
			_, exists := model[key]
			require.Equal(t, exists, numbers.Has(tx, NewKey(key)))
			model[key] = random.Uint64N(3)
			numbers.Put(tx, NewKey(key), &number{Value: model[key]})
			neighbours.Put(tx, NewKey(key), &number{})
		}
	}
	require.Equal(t, model, readNumbers(tx))
}

func openMachine(t *testing.T, fileSystem vfs.FS) *Machine {
	machine, err := Open(Options{FS: fileSystem, Directory: "/state"})
	require.NoError(t, err)
	// A write buffer fills in a few commands, and a segment of the row cache holds one row.
	machine.storage.bufferSize, machine.storage.cacheSize = 1000, 0
	require.NoError(t, machine.storage.changeDirectly(func() error { return nil }))
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	mutateCommand.Register(machine, func(tx *Tx, seed *number) (*map[uint64]uint64, error) {
		before := readNumbers(tx)
		after := maps.Clone(before)
		mutateRandomly(t, tx, after, rand.New(rand.NewPCG(seed.Value, 0)))
		if seed.Value%5 == 0 {
			return &before, errRollback
		}
		return &after, nil
	})
	return machine
}

func applyEntries(t *testing.T, machine *Machine, lastIndex uint64, batchSize int) {
	applied, _ := machine.GetApplied()
	var commands [][]byte
	for index := applied + 1; index <= lastIndex; index++ {
		command, err := mutateCommand.Encode(&number{Value: index})
		require.NoError(t, err)
		commands = append(commands, command)
	}
	for batch := range slices.Chunk(commands, batchSize) {
		machine.Apply(applied+1, batch, nil)
		applied += uint64(len(batch))
	}
}

func describeState(machine *Machine) string {
	index, digest := machine.ComputeHash()
	return fmt.Sprintf("index=%d digest=%x", index, digest)
}

func readStream(t *testing.T, machine *Machine) []byte {
	_, _, content := machine.OpenSnapshot()
	stream, err := io.ReadAll(content)
	require.NoError(t, errors.Join(err, content.Close()))
	return stream
}

func TestCommandsMatchMapModel(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	database := NewDatabase(machine, NewLocalLog(machine))
	for seed := range uint64(1000) {
		expected, err := mutateCommand.Propose(t.Context(), database, &number{Value: seed})
		require.Equal(t, seed%5 == 0, errors.Is(err, errRollback))
		require.NoError(t, database.Read(t.Context(), func(reader Reader) error {
			require.Equal(t, seed+1, reader.Revision())
			require.Equal(t, *expected, readNumbers(reader))
			return nil
		}))
	}
}

// A replica that crashes repeatedly and batches differently reaches the same state as one that does neither.
func TestScenario22AppliedIndexIsAtomicWithState(t *testing.T) {
	reference := openMachine(t, vfs.NewMem())
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var syncedIndex uint64
	for range 20 {
		machine := openMachine(t, disk)
		recoveredIndex, _ := machine.GetApplied()
		require.GreaterOrEqual(t, recoveredIndex, syncedIndex)
		syncedIndex += 50
		applyEntries(t, machine, syncedIndex, 1+random.IntN(40))
		applyEntries(t, reference, syncedIndex, 1)
		require.Equal(t, describeState(reference), describeState(machine))
		require.NoError(t, machine.Sync())
		applyEntries(t, machine, syncedIndex+30, 7)
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	}
}

func TestInstalledSnapshotIsDurableAndLeavesOpenReadersIntact(t *testing.T) {
	disk := vfs.NewCrashableMem()
	source, target := openMachine(t, vfs.NewMem()), openMachine(t, disk)
	source.Apply(1, [][]byte{nil}, []byte("members"))
	applyEntries(t, source, 10, 3)
	applyEntries(t, target, 200, 3)

	require.NoError(t, NewDatabase(target, nil).ReadLocal(func(reader Reader) error {
		before := readNumbers(reader)
		require.NotEmpty(t, before)
		require.NoError(t, target.StageSnapshot(bytes.NewReader(readStream(t, source))))
		require.NoError(t, target.InstallSnapshot())
		require.Equal(t, before, readNumbers(reader))
		return nil
	}))
	recovered := openMachine(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	index, metadata := recovered.GetApplied()
	require.Equal(t, uint64(10), index)
	require.Equal(t, "members", string(metadata))

	applyEntries(t, source, 100, 3)
	for _, machine := range []*Machine{target, recovered} {
		applyEntries(t, machine, 100, 3)
		require.Equal(t, describeState(source), describeState(machine))
		_, completeAfter := NewDatabase(machine, nil).FindEvent(1)
		require.Equal(t, index, completeAfter)
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	source, target := openMachine(t, vfs.NewMem()), openMachine(t, vfs.NewMem())
	applyEntries(t, source, 4, 1)
	stream := readStream(t, source)
	for offset := range stream {
		require.Error(t, target.StageSnapshot(bytes.NewReader(stream[:offset])), "length=%d", offset)
		damaged := bytes.Clone(stream)
		damaged[offset] ^= 0x40
		require.ErrorContains(t, target.StageSnapshot(bytes.NewReader(damaged)), "catalog snapshot", "offset=%d", offset)
	}
	stream[len(snapshotMagic)] = byte(feature.SupportedLevel + 1)
	require.ErrorIs(t, target.StageSnapshot(bytes.NewReader(stream)), errcode.UnsupportedVersion)
	require.Error(t, target.InstallSnapshot())
}

func TestFindPrefixEnd(t *testing.T) {
	require.Equal(t, Key{2}, Key{1, 0xff}.findPrefixEnd())
	require.Nil(t, Key{0xff, 0xff}.findPrefixEnd())
}

func TestUnknownStateVersionIsRefusedByName(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "state"}
	machine, err := Open(options)
	require.NoError(t, err)
	require.NoError(t,
		errors.Join(machine.db.Set([]byte(headerKey), []byte{99}, pebble.NoSync), machine.db.Flush(), machine.Close()))
	_, err = Open(options)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "format version 99")
}

func importNumbers(t *testing.T, machine *Machine, rows iter.Seq2[Key, *number]) {
	require.NoError(t, numbers.WriteFiles(machine, "generated", rows))
	require.NoError(t, machine.ImportFiles("generated"))
}

func TestImportReplacesOnlyItsRangeOfKeys(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	machine.Rewrite(1, func(tx *Tx) {
		numbers.Put(tx, NewKey(1), &number{Value: 10})
		numbers.Put(tx, NewKey(3), &number{Value: 30})
		numbers.Put(tx, NewKey(5), &number{Value: 50})
		neighbours.Put(tx, NewKey(1), &number{})
	})
	importNumbers(t, machine, func(yield func(Key, *number) bool) {
		_ = yield(NewKey(2), &number{Value: 20}) && yield(NewKey(4), &number{Value: 40})
	})
	require.NoError(t, NewDatabase(machine, nil).ReadLocal(func(reader Reader) error {
		require.Equal(t, map[uint64]uint64{1: 10, 2: 20, 4: 40, 5: 50}, readNumbers(reader))
		require.True(t, neighbours.Has(reader, NewKey(1)))
		return nil
	}))
}
