package state

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestParallelScanHasTheRowsOfOneScan(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	for index := range uint64(4) {
		machine.Rewrite(index+1, func(tx *Tx) {
			for prefix := range byte(8) {
				table := NewTable[wrapperspb.BytesValue](prefix + 1)
				table.Delete(tx, NewKey(index))
				for key := index + 1; key < 12; key += 2 {
					table.Put(tx, NewKey(key), &wrapperspb.BytesValue{Value: make([]byte, key*streamBufferSize/8)})
				}
			}
		})
		require.NoError(t, machine.Sync())
	}
	machine.Rewrite(5, func(tx *Tx) { numbers.Put(tx, NewKey(100), &number{Value: 1}) })
	snapshot := machine.storage.acquireView()
	defer snapshot.release()
	require.Greater(t, len(snapshot.base.files.listBounds()), maxScannerCount)
	var expected, actual []byte
	for key, value := range snapshot.scan(nil, keySpaceEnd) {
		expected = appendRow(expected, key, value)
	}
	require.NoError(t, snapshot.encodeRows(func(rows []byte) error {
		actual = append(actual, rows...)
		return nil
	}))
	require.True(t, bytes.Equal(expected, actual))
	require.ErrorIs(t, snapshot.encodeRows(func([]byte) error { return io.ErrClosedPipe }), io.ErrClosedPipe)
}
