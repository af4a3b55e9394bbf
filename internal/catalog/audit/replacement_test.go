package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestReplicaIsReadyOnceItHasCopiedTheArchive(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	require.ErrorContains(t, g.replicas[2].CheckArchiveCopied(), "up to sequence=0 of 16384")
	g.archiveRecords(2)
	require.NoError(t, g.replicas[2].CheckArchiveCopied())

	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	require.NoError(t, g.replicas[2].CheckArchiveCopied(), "a running replica may lag")

	for index := range g.replicas {
		g.startReplica(index, t.TempDir())
	}
	g.archiveRecords(0)
	require.NoError(t, g.replicas[0].CheckArchiveCopied(), "no replica has anything to copy")
}

func TestRemovalWaitsUntilTheArchiveIsCopied(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	caller := g.network.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
	removeReplica := func(name string) error {
		_, err := protocol.RemoveCatalogReplica.Call(t.Context(), caller, "0", &protocol.CatalogReplicaRequest{Name: name})
		return err
	}
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	g.startReplica(1, t.TempDir())
	require.ErrorContains(t, removeReplica("catalog-0"), "has been copied to catalog-1, catalog-2")
	require.NoError(t, removeReplica("catalog-1"))
	require.NoError(t, removeReplica("learner"))
	g.archiveRecords(1)
	require.NoError(t, removeReplica("catalog-0"))

	g.startReplica(0, t.TempDir())
	g.network.Detach("1")
	require.NoError(t, removeReplica("catalog-1"), "the only archive is lost")
}

func TestAdministrativeRecordAtTheEndOfTheArchiveIsListedWithAReplicaDown(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(segmentLength - 2)
	g.archiveRecords(0, 1)
	g.network.Detach("2")
	g.requireSequences(0, segmentLength-1, segmentLength-1)
}
