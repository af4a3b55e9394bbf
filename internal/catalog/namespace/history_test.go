package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// listWithDeleted maps each path in a directory to whether it is deleted.
func (c *client) listWithDeleted(directory string) map[string]bool {
	page, err := c.ListDirectory(c.ctx, &protocol.ListRequest{Path: directory, IncludesDeleted: true})
	require.NoError(c.t, err)
	listed := map[string]bool{}
	for _, file := range page.Files {
		listed[file.Path] = file.IsDeleted
	}
	return listed
}

// listTree returns the paths below a directory, each before its parent.
func (c *client) listTree(directory string) (paths []string) {
	for _, file := range c.listPages(c.ListDirectory, directory) {
		if file.Type == directoryType {
			paths = append(paths, c.listTree(file.Path)...)
		}
		paths = append(paths, file.Path)
	}
	return paths
}

func TestMoveExposesOnlyCurrentContent(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	vendor := alice.newClient("vendor")
	vendor.setGrant("vendor", protocol.Grant_NONE, "/internal")
	secrets := map[string]uint64{}
	for _, name := range []string{"deleted", "directory/file", "redacted"} {
		secrets["/delivery/"+name] = alice.requireCommit(newCreate("/internal/"+name, 1)).Version
	}
	alice.requireCommit(newRemove("/internal/deleted", false), newRemove("/internal/directory", true),
		withForce(newCreate("/internal/redacted", 2)), newRename("/internal", "/delivery"))

	require.Equal(t, map[string]bool{"/delivery/redacted": false}, vendor.listWithDeleted("/delivery"))
	require.Equal(t, map[string]bool{"/delivery/deleted": true, "/delivery/directory": true, "/delivery/redacted": false},
		alice.listWithDeleted("/delivery"))
	require.Equal(t, map[string]bool{"/delivery/directory/file": true}, alice.listWithDeleted("/delivery/directory"))
	vendor.requireRefusal(errcode.NotFound, newRestore("/delivery/directory", 0))
	for secretPath, version := range secrets {
		require.Nil(t, vendor.lookupFile(secretPath, version))
		require.NotContains(t, vendor.listHistorySizes(secretPath), uint64(1))
		vendor.requireRefusal(errcode.NotFound, newClone(secretPath, "/copy", version))
		vendor.requireRefusal(errcode.NotFound, newRestore(secretPath, 0))
		require.EqualValues(t, 1, alice.requireCommit(newRestore(secretPath, version)).Root.Size)
	}
}

func TestHistoryIsOrderedAfterRenameOntoDeletedDirectory(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/staging/a", 1), newRemove("/staging/a", false),
		newCreate("/published/a", 2), newRemove("/published", true), newRename("/staging", "/published"))
	require.Equal(t, []uint64{2, 1}, alice.listHistorySizes("/published/a"))
	require.EqualValues(t, 2, alice.requireCommit(newRestore("/published/a", 0)).Root.Size)
}

func TestRestoreUndoesRemovalEntryByEntry(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	clock := alice.stopClock()
	for index := range 2 * relinkBatchLength {
		alice.requireCommit(newCreate(fmt.Sprintf("/shot/%d/%d/%d", index%3, index%5, index), 1))
	}
	expected := alice.listTree("/shot")
	alice.requireCommit(newCreate("/shot/0/early", 9), newCreate("/shot/other", 9), newRemove("/shot/0/early", false))
	for range 2 {
		// A removal elsewhere does not bridge the pause.
		clock.wallTime = clock.wallTime.Add(maxRemovalPause / 2)
		alice.requireCommit(newCreate("/elsewhere", 0), newRemove("/elsewhere", false))
	}
	alice.newClient("alice").requireCommit(newRemove("/shot/other", false))
	for _, removed := range slices.Concat(expected, []string{"/shot"}) {
		alice.requireCommit(newRemove(removed, false))
		clock.wallTime = clock.wallTime.Add(maxRemovalPause - 1)
	}

	proposalCount := 0
	alice.log.beforePropose = func([]byte) error {
		if proposalCount++; proposalCount == 2 {
			return errcode.NotLeader.Errorf("the leader has changed")
		}
		return nil
	}
	request := alice.newCommit(newRestore("/shot", 0))
	_, err := alice.Commit(alice.ctx, request)
	require.ErrorIs(t, err, errcode.NotLeader)
	require.Empty(t, alice.listTree("/"))

	require.EqualValues(t, 2, alice.sendCommit(request).OmittedDeletionCount)
	require.Equal(t, expected, alice.listTree("/shot"))
	alice.requireInvariants()
	alice.advanceEpochs(purgeEpochs, alice)
	require.Equal(t, expected, alice.listTree("/shot"))
}

func TestCommitProvesTheRootOfItsBase(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		alice := newFixtureAtLevel(t, level).newClient("alice")
		base := alice.requireCommit(newCreate("/a", 1_000_000))
		checksum := base.Root.ComputeChecksum()
		base.Root.Size ^= 1 << 19
		for _, target := range []string{"/clone", "/a"} {
			patch := newPatch(target, base, 1)
			patch.GetWrite().BaseChecksum = base.Root.ComputeChecksum()
			alice.requireRefusal(errcode.Corrupt, patch)
			patch.GetWrite().BaseChecksum = checksum
			alice.requireCommit(patch)
		}
	}
}
