package witness_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func openWitness(name string, directories ...string) *witness.Witness {
	return witness.Open(witness.Options{
		FS: vfs.Default, Directories: directories, Name: name, Random: sched.System, Logger: slog.New(slog.DiscardHandler),
	})
}

func readState(t *testing.T, w *witness.Witness) *protocol.WitnessState {
	state, err := w.Sync(t.Context(), &protocol.SyncWitnessRequest{})
	require.NoError(t, err)
	return state
}

func newRequest(t *testing.T, w *witness.Witness, index uint64) *protocol.SyncWitnessRequest {
	return &protocol.SyncWitnessRequest{
		Record: &protocol.WitnessRecord{Term: 1, Index: index}, ProcessId: readState(t, w).ProcessId,
	}
}

func requireStoredIndex(t *testing.T, expected uint64, w *witness.Witness, request *protocol.SyncWitnessRequest) {
	t.Helper()
	state, err := w.Sync(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, expected, state.Record.GetIndex())
}

func TestRecordOnlyRisesAndBelongsToOneServer(t *testing.T) {
	directory := t.TempDir()
	w := openWitness("a", directory)
	requireStoredIndex(t, 5, w, newRequest(t, w, 5))
	requireStoredIndex(t, 5, w, newRequest(t, w, 4))
	require.EqualValues(t, 5, readState(t, openWitness("a", t.TempDir(), directory)).Record.GetIndex())
	require.Nil(t, readState(t, openWitness("b", directory)).Record)
}

func TestErasedWitnessIgnoresADelayedRecord(t *testing.T) {
	delayed := newRequest(t, openWitness("a", t.TempDir()), 5)
	requireStoredIndex(t, 0, openWitness("a", t.TempDir()), delayed)
}

func TestAnEraBeginsOnlyOnce(t *testing.T) {
	w := openWitness("a", t.TempDir())
	for _, index := range []uint64{block.RevisionStride + 1, block.RevisionStride + 2} {
		request := newRequest(t, w, index)
		request.IsNewEra = true
		requireStoredIndex(t, block.RevisionStride+1, w, request)
	}
}

func TestRecordMovesToAnotherStoreAfterAnError(t *testing.T) {
	w := openWitness("a", t.TempDir()+"/missing", t.TempDir())
	_, err := w.Sync(t.Context(), newRequest(t, w, 5))
	require.Error(t, err)
	require.Nil(t, readState(t, w).Record)
	requireStoredIndex(t, 5, w, newRequest(t, w, 5))
}

func TestRecordMovesWhenItsDirectoryIsDropped(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	w := openWitness("a", first)
	requireStoredIndex(t, 5, w, newRequest(t, w, 5))
	require.Error(t, w.SetDirectories([]string{first + "/absent"}))
	require.NoError(t, w.SetDirectories([]string{second}))
	require.EqualValues(t, 5, readState(t, openWitness("a", second)).Record.GetIndex())
	requireStoredIndex(t, 6, w, newRequest(t, w, 6))
	require.EqualValues(t, 5, readState(t, openWitness("a", first)).Record.GetIndex())
}
