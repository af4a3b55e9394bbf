package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCounterFollowsItsWritesAndTheirRollback(t *testing.T) {
	machine, counter := openMachine(t, vfs.NewMem()), NewCounter(9)
	for index := range uint64(3) {
		machine.Rewrite(index+1, func(tx *Tx) {
			require.Equal(t, index+1, counter.Increment(tx))
			require.Error(t, tx.Try(func() error {
				counter.Set(tx, 100)
				require.EqualValues(t, 100, counter.Get(tx))
				return errRollback
			}))
			require.Equal(t, index+1, counter.Get(tx))
		})
	}
}
