package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReferenceIndexFollowsRollbacksAndSnapshots(t *testing.T) {
	const valueCount = 5
	index := NewReferenceIndex(numbers, func(row *number) []uint64 { return []uint64{row.Value} })
	random := rand.New(rand.NewPCG(1, 2))
	changeRow := func(tx *Tx) {
		key, value := NewKey(random.Uint64N(20)), random.Uint64N(valueCount)
		if previous := numbers.Get(tx, key); previous != nil {
			index.Add(tx, previous.Value, -1)
		}
		index.Add(tx, value, 1)
		numbers.Put(tx, key, &number{Value: value})
	}
	machines := []*Machine{openMachine(t, vfs.NewMem()), openMachine(t, vfs.NewMem())}
	for step := range uint64(300) {
		machine, other := machines[step%2], machines[1-step%2]
		if random.IntN(10) == 0 {
			require.NoError(t, machine.StageSnapshot(bytes.NewReader(readStream(t, other))))
			require.NoError(t, machine.InstallSnapshot())
		}
		machine.Rewrite(step+1, func(tx *Tx) {
			require.Error(t, tx.Try(func() error {
				changeRow(tx)
				return errRollback
			}))
			changeRow(tx)
			var expected [valueCount]int32
			for _, value := range readNumbers(tx) {
				expected[value]++
			}
			for value, count := range expected {
				require.Equal(t, count, index.Get(tx, uint64(value)))
			}
		})
	}
}
