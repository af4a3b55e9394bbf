package state

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

func openStreams(streams ...[]byte) (chain []io.Reader) {
	for _, stream := range streams {
		chain = append(chain, bytes.NewReader(stream))
	}
	return chain
}

func buildIncrement(machine *Machine, streams ...[]byte) ([]byte, error) {
	var output bytes.Buffer
	err := NewDatabase(machine, nil).ReadLocal(func(reader Reader) error {
		return WriteIncrement(&output, reader, openStreams(streams...))
	})
	return output.Bytes(), err
}

func TestEachChainOfIncrementsRestoresItsState(t *testing.T) {
	source, target := openMachine(t, vfs.NewMem()), openMachine(t, vfs.NewMem())
	applyEntries(t, source, 3, 1)
	streams := [][]byte{readStream(t, source)}
	for step := range uint64(30) {
		applyEntries(t, source, 3+step*step/3, 2) // The first steps change nothing.
		increment, err := buildIncrement(source, streams...)
		require.NoError(t, err)
		streams = append(streams, increment)
		require.NoError(t, target.StageChain(openStreams(streams...)))
		require.NoError(t, target.InstallSnapshot())
		require.Equal(t, describeState(source), describeState(target))
	}
	require.Len(t, streams[1], len(incrementMagic)+1+rowHeaderSize+2*32, "it has no row")
}

func TestIncompleteOrDamagedChainIsRefused(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	applyEntries(t, machine, 20, 1)
	streams := [][]byte{readStream(t, machine)}
	for _, lastIndex := range []uint64{40, 60} {
		applyEntries(t, machine, lastIndex, 1)
		increment, err := buildIncrement(machine, streams...)
		require.NoError(t, err)
		streams = append(streams, increment)
	}
	damaged := slices.Clone(streams[1])
	damaged[len(damaged)-70] ^= 1
	for name, chain := range map[string][][]byte{
		"no snapshot": {streams[1]}, "gap": {streams[0], streams[2]}, "order": {streams[0], streams[2], streams[1]},
		"other snapshot": {readStream(t, machine), streams[1]}, "damage": {streams[0], damaged, streams[2]},
	} {
		require.Error(t, machine.StageChain(openStreams(chain...)), name)
		_, err := buildIncrement(machine, chain...)
		require.Error(t, err, name)
		require.True(t, name == "damage" || errcode.Classify(err) == errcode.Corrupt, name)
	}
}
