package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFiltersOfTheLastLevelServeOnlyATableWhoseReadsMiss(t *testing.T) {
	const rowCount = 1000
	machine := openMachine(t, vfs.NewMem())
	importNumbers(t, machine, func(yield func(Key, *number) bool) {
		for index := uint64(0); index < rowCount && yield(NewKey(index).AppendText("name"), &number{Value: index}); {
			index++
		}
	})
	countFilterReads := func(absentNames ...string) int64 {
		before := machine.db.Metrics().Filter
		snapshot := machine.storage.acquireView()
		defer snapshot.release()
		for index := range uint64(rowCount) {
			require.Equal(t, index, numbers.Get(snapshot, NewKey(index).AppendText("name")).Value)
			for _, name := range absentNames {
				require.Nil(t, numbers.Get(snapshot, NewKey(index).AppendText(name)))
			}
		}
		after := machine.db.Metrics().Filter
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	require.Zero(t, countFilterReads())
	require.Greater(t, countFilterReads("nam", "name2"), int64(2*rowCount))
	require.Less(t, countFilterReads(), int64(maxAbsenceScore))
}
