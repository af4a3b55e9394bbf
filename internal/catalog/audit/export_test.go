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

// exportRecords returns the export of a replica from first on, the start of the next one, and the missing ranges.
func (g *replicaGroup) exportRecords(index int, first uint64) (_ io.Reader, next uint64, missing [][2]uint64) {
	var output bytes.Buffer
	service := g.replicas[index]
	require.NoError(g.t, g.database.ReadLocal(func(reader state.Reader) error {
		ranges, err := service.WriteExport(g.t.Context(), &output, first, service.FindExportEnd(reader, false))
		for _, sequences := range ranges {
			missing = append(missing, [2]uint64{sequences.First, sequences.Last})
		}
		return err
	}))
	next, err := SkipExport(bytes.NewReader(output.Bytes()))
	require.NoError(g.t, err)
	return &output, next, missing
}

func TestConsecutiveExportsRestoreTheArchive(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(2 * segmentLength)
	g.archiveRecords(0, 1)
	full, next, missing := g.exportRecords(2, 0) // Replica 2 has no archive.
	require.EqualValues(t, 2*segmentLength, next)
	require.Empty(t, missing)
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	increment, _, _ := g.exportRecords(0, next)

	directory := t.TempDir()
	require.NoError(t, ImportExports(directory, []io.Reader{full, increment}))
	for index := range g.replicas {
		g.startReplica(index, directory)
	}
	g.requireSequences(0, 1, 3*segmentLength+2)
}

func TestExportSkipsAndReportsSegmentsThatNoReplicaServes(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(4 * segmentLength)
	g.archiveRecords(0, 1)
	truncateSegment := func(replicaIndex, segmentIndex int) {
		damaged := &g.replicas[replicaIndex].archiver.archive
		require.NoError(t, os.Truncate(damaged.formatPath(damaged.listSegments()[segmentIndex]), 100))
	}
	truncateSegment(0, 1)
	truncateSegment(0, 3)
	_, _, missing := g.exportRecords(0, 0)
	require.Empty(t, missing)

	truncateSegment(1, 1)
	_, next, missing := g.exportRecords(2, 0) // Replica 2 has no archive.
	require.Equal(t, [][2]uint64{{segmentLength, 2*segmentLength - 1}}, missing)
	require.EqualValues(t, 4*segmentLength, next)

	g.network.Detach("1")
	export, next, missing := g.exportRecords(0, 0)
	require.Equal(t, [][2]uint64{{segmentLength, 2*segmentLength - 1}, {3 * segmentLength, 4*segmentLength - 1}}, missing)
	require.EqualValues(t, 3*segmentLength, next)
	directory := t.TempDir()
	require.NoError(t, ImportExports(directory, []io.Reader{export}))
	g.startReplica(0, directory)
	g.requireSequences(0, 2*segmentLength, 2*segmentLength+1)

	export, _, _ = g.exportRecords(0, 0)
	require.ErrorIs(t, ImportExports(t.TempDir(), []io.Reader{io.LimitReader(export, 1000)}), errcode.Corrupt)
}
