package namespace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
