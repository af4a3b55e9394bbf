package state

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

var incrementCommand = NewCommand[number, number](2, "Increment")

// openDamagedDatabase returns a database with the rows 1 and 2, and a flipped bit in row 1.
func openDamagedDatabase(t *testing.T) *Database {
	machine := openMachine(t, vfs.NewMem())
	incrementCommand.Register(machine, func(tx *Tx, key *number) (*number, error) {
		numbers.Put(tx, NewKey(key.Value), &number{Value: numbers.Get(tx, NewKey(key.Value)).GetValue() + 1})
		return key, nil
	})
	database := NewDatabase(machine, NewLocalLog(machine))
	require.NoError(t, database.RaiseLevel(t.Context(), feature.Level2))
	require.NoError(t, errors.Join(incrementRow(t, database, 1), incrementRow(t, database, 2)))
	key := numbers.encodeKey(NewKey(1))
	require.NoError(t, machine.storage.changeDirectly(func() error {
		value := machine.storage.latest.base.files.readRow(key).value
		value[len(value)-1] ^= 4
		return errors.Join(machine.db.Set(key, value, pebble.NoSync), machine.db.Flush())
	}))
	return database
}

func incrementRow(t *testing.T, database *Database, key uint64) error {
	_, err := incrementCommand.Propose(t.Context(), database, &number{Value: key})
	return err
}

func readRow(t *testing.T, database *Database, key uint64) error {
	_, err := Query(t.Context(), database, func(reader Reader) (*number, error) {
		return numbers.Get(reader, NewKey(key)), nil
	})
	return err
}

func TestDamagedRowIsNeitherServedNorCopied(t *testing.T) {
	database := openDamagedDatabase(t)
	require.ErrorIs(t, readRow(t, database, 1), errcode.Unavailable)
	require.Len(t, database.machine.Damage(), 1)
	require.NoError(t, readRow(t, database, 2))
	_, err := Query(t.Context(), database, func(reader Reader) (map[uint64]uint64, error) {
		return readNumbers(reader), nil
	})
	require.ErrorIs(t, err, errcode.Unavailable)
	err = database.ReadLocal(func(reader Reader) error { return WriteSnapshot(io.Discard, reader) })
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestCommandThatReadsDamagedRowSuspendsTheReplica(t *testing.T) {
	database := openDamagedDatabase(t)
	require.ErrorIs(t, incrementRow(t, database, 1), errcode.OutcomeUnknown)
	require.ErrorIs(t, incrementRow(t, database, 2), errcode.OutcomeUnknown)
	require.ErrorIs(t, readRow(t, database, 2), errcode.Unavailable)
	database.machine.Resume()
	require.NoError(t, incrementRow(t, database, 2))
}
