package audit

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// exportRecords returns the export of a replica from first on, and the sequence at which the next one continues.
func (g *replicaGroup) exportRecords(index int, first uint64) (_ io.Reader, next uint64) {
	var output bytes.Buffer
	service := g.replicas[index]
	require.NoError(g.t, g.database.ReadLocal(func(reader state.Reader) error {
		return service.WriteExport(g.t.Context(), &output, first, service.FindExportEnd(reader, false))
	}))
	next, err := SkipExport(bytes.NewReader(output.Bytes()))
	require.NoError(g.t, err)
	return &output, next
}

func TestConsecutiveExportsRestoreTheArchive(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(2 * segmentLength)
	g.archiveRecords(0, 1)
	full, next := g.exportRecords(2, 0) // Replica 2 has no archive.
	require.EqualValues(t, 2*segmentLength, next)
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	increment, _ := g.exportRecords(0, next)

	directory := t.TempDir()
	require.NoError(t, ImportExports(directory, []io.Reader{full, increment}))
	for index := range g.replicas {
		g.startReplica(index, directory)
	}
	g.requireSequences(0, 1, 3*segmentLength+2)
}

func TestExportEndsAtASegmentThatNoReplicaServes(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(2 * segmentLength)
	g.archiveRecords(0, 1)
	g.network.Detach("1")
	damaged := &g.replicas[0].archiver.archive
	require.NoError(t, os.Truncate(damaged.formatPath(damaged.listSegments()[1]), 100))
	export, next := g.exportRecords(0, 0)
	require.EqualValues(t, segmentLength, next)
	require.ErrorIs(t, ImportExports(t.TempDir(), []io.Reader{io.LimitReader(export, 1000)}), errcode.Corrupt)
}
