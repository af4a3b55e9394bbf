package namespace

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func listVersionIDs(files []*protocol.FileInfo) (ids []uint64) {
	for _, file := range files {
		ids = append(ids, file.Version)
	}
	return ids
}

func TestPurgedVersionsOfASnapshotAreListedInEveryEpoch(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	var expected []uint64
	for index := range pageEntryCount + 2 {
		expected = append(expected, alice.requireCommit(newCreate(fmt.Sprint("/q/shot/", index), 1)).Version)
	}
	alice.createSnapshot("/q/shot", "v1")
	alice.requireCommit(withForce(newCreate("/q/shot/0", 2))) // No snapshot has this version.
	alice.requireCommit(newRemove("/q/shot", true))
	alice.purgePath("/q")
	for range purgeEpochs + 1 {
		require.ElementsMatch(t, expected, listVersionIDs(alice.listPages(alice.listHeldVersions, "/q")))
		require.Empty(t, alice.listPages(alice.listHeldVersions, "/other"))
		alice.advanceEpochs(1, alice)
	}
}

// The tasks run a few at a time between the pages, so versions move through every stage during a listing.
func TestPagesListEveryRetiredVersionOfASnapshotInEveryEpoch(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	expected := map[uint64]string{}
	for index := range 2*pageEntryCount + 2 {
		path := fmt.Sprintf("/q/shot/%s/%d", []string{"replaced", "removed/a", "removed/a/b", "removed/c"}[index%4], index)
		expected[alice.requireCommit(newCreate(path, 1)).Version] = path
	}
	alice.createSnapshot("/q/shot", "v1")
	alice.requireCommit(newCreate("/q/shot/removed/a/new", 1)) // No snapshot has this version.
	alice.requireCommit(withForce(newCreate("/q/shot/replaced/0", 2)), newRemove("/q/shot/replaced/4", false))
	alice.requireCommit(newRemove("/q/shot/removed", true))
	listAndRunTasks := func(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
		_, err := runTasksCommand.Propose(ctx, alice.options.Database, &catalogpb.RunTasks{RowLimit: 100})
		require.NoError(t, err)
		return alice.listHeldVersions(ctx, request)
	}
	for range 2 * purgeEpochs {
		retained, listed := alice.listPages(alice.ListVersions, "/q"), map[uint64]string{}
		for _, file := range retained {
			if expected[file.Version] != "" {
				listed[file.Version] = file.Path
			}
		}
		for _, file := range alice.listPages(listAndRunTasks, "/q") {
			listed[file.Version] = file.Path
		}
		require.Equal(t, expected, listed)
		require.Empty(t, alice.listPages(alice.listHeldVersions, "/q/shot/removed/other"))
		alice.renewLease(&protocol.RenewLeaseRequest{})
		require.NoError(t, alice.advanceEpoch(alice.ctx, query(alice.fixture, GetEpoch)))
	}
}
