package state

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// BenchmarkSnapshot reads, and then copies, a state of 4 million rows of 60 bytes.
func BenchmarkSnapshot(b *testing.B) {
	const rowCount, rowsPerBatch = 4_000_000, 100_000
	var machines [2]*Machine
	for index := range machines {
		machine, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
		require.NoError(b, err)
		defer machine.Close()
		machines[index] = machine
	}
	table := NewTable[wrapperspb.BytesValue](1)
	for batch := range uint64(rowCount / rowsPerBatch) {
		machines[0].Rewrite(batch+1, func(tx *Tx) {
			for offset := range uint64(rowsPerBatch) {
				value := NewKey(rand.Uint64(), rand.Uint64(), batch, offset, 0)
				table.Put(tx, NewKey(batch, offset), &wrapperspb.BytesValue{Value: value})
			}
		})
	}
	for name, consume := range map[string]func(io.Reader) error{
		"read": func(content io.Reader) error { _, err := io.Copy(io.Discard, content); return err },
		"copy": machines[1].StageSnapshot,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, content := machines[0].OpenSnapshot()
				require.NoError(b, errors.Join(consume(content), content.Close()))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rowCount, "ns/row")
		})
	}
}
