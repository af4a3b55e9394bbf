package namespace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// newUpdater returns a function that runs its argument as a command, as package gc does.
func (f *fixture) newUpdater() func(func(*state.Tx)) {
	var nextUpdate func(*state.Tx)
	command := state.NewCommand[protocol.Empty, protocol.Empty](254, "Update")
	command.Register(f.machine, func(tx *state.Tx, request *protocol.Empty) (*protocol.Empty, error) {
		nextUpdate(tx)
		return request, nil
	})
	return func(update func(*state.Tx)) {
		nextUpdate = update
		_, err := command.Propose(f.t.Context(), f.options.Database, &protocol.Empty{})
		require.NoError(f.t, err)
	}
}

func (f *fixture) listRootVersions(revision uint64) []uint64 {
	return query(f, func(reader state.Reader) (rootVersions []uint64) {
		for row := range ScanVersions(reader, VersionKey{}) {
			if row.IsRootAt(revision) {
				rootVersions = append(rootVersions, row.Version)
			}
		}
		return rootVersions
	})
}

// R8: a version that is cloned, deleted and purged during a mark is still one of its roots, and the clone is not.
func TestRootsOfMarkingRevisionOutlivePurge(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	update := alice.newUpdater()
	source := alice.requireCommit(newCreate("/a", 1))
	update(func(tx *state.Tx) { SetMarkingRevision(tx, tx.Revision()) })
	revision := query(alice.fixture, state.Reader.Revision)

	clone := alice.requireCommit(newClone("/a", "/d/b", 0))
	alice.requireCommit(newRemove("/a", false))
	alice.advanceEpochs(2*purgeEpochs, alice)
	require.True(t, alice.isPurged(source))
	require.Equal(t, []uint64{source.Version}, alice.listRootVersions(revision))
	require.Equal(t, []uint64{clone.Version}, alice.listRootVersions(query(alice.fixture, state.Reader.Revision)))
	alice.readLocal(func(reader state.Reader) {
		require.Equal(t, fmt.Sprintf(`"/d/b" version %d`, clone.Version), DescribeVersion(reader, clone.Version))
		require.Contains(t, DescribeVersion(reader, source.Version), "deleted")
		for row := range ScanVersions(reader, VersionKey{}) {
			requireEqualMessages(t, source.Root, row.Root)
		}
	})

	update(func(tx *state.Tx) { SetMarkingRevision(tx, 0) })
	alice.advanceEpochs(1)
	require.Equal(t, 1, countRows(alice.fixture, versionRoots))
}

func TestWriteAndPurgeMarkFamilyDirty(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	update := alice.newUpdater()
	freezeDirty := func() (families []block.FamilyID) {
		update(func(tx *state.Tx) {
			for row := range ScanDirty(tx, FreezeDirty(tx), 0) {
				families = append(families, row.Family)
			}
		})
		return families
	}
	first := block.FamilyID(alice.requireCommit(newCreate("/a", 1)).Root.Family)
	second := block.FamilyID(alice.requireCommit(withForce(newCreate("/a", 2))).Root.Family)
	require.Equal(t, []block.FamilyID{first, second}, freezeDirty())
	require.Empty(t, freezeDirty())
	alice.advanceEpochs(purgeEpochs, alice)
	require.Equal(t, []block.FamilyID{first}, freezeDirty())

	clone := alice.requireCommit(newClone("/a", "/b", 0))
	require.Empty(t, freezeDirty(), "a clone adds no block")
	alice.requireCommit(newPatch("/b", clone, 1))
	update(func(tx *state.Tx) { TrimDirty(tx, 100) })
	alice.advanceEpochs(1)
	require.Equal(t, 1, countRows(alice.fixture, dirtyQueue.tasks))
	require.Equal(t, []block.FamilyID{second}, freezeDirty())
}

func TestLargeDeleteAndExpiryRunInBoundedBatches(t *testing.T) {
	f := newFixture(t)
	alice := f.newClient("alice")
	alice.createFiles("/show/frames", 3*batchRowCount)
	for _, file := range alice.listPages(alice.ListDirectory, "/show/frames") {
		alice.pinnedVersions = append(alice.pinnedVersions, file.Version)
	}
	alice.renewLease(&protocol.RenewLeaseRequest{})
	alice.requireCommit(newRemove("/show", true))
	for epoch := range uint64(100) {
		require.NoError(t, f.advanceEpoch(t.Context(), epoch+1))
	}
	listAlerts := func() []*protocol.Alert {
		var status protocol.ClusterStatus
		f.readLocal(func(reader state.Reader) { f.ReportStatus(reader, &status) })
		return status.Alerts
	}
	require.Len(t, listAlerts(), 1)

	for query(f, hasDueTasks) {
		versionCount := countRows(f, versions)
		response, err := runTasksCommand.Propose(t.Context(), f.options.Database, &catalogpb.RunTasks{
			RowLimit: taskBatchRowCount,
		})
		require.NoError(t, err)
		require.LessOrEqual(t, versionCount-countRows(f, versions), taskBatchRowCount)
		require.LessOrEqual(t, int(response.RowCount), taskBatchRowCount)
	}
	f.requireEmptyNamespace()
	require.Empty(t, listAlerts())
}
