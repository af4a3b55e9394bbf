package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestInodePathFollowsItsDirectory(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/current/sub/a", 1), newCreate("/next/sub/a", 2))
	directory := limits.JoinInodePath(alice.lookupFile("/current/sub", 0).Inode, "")
	renamed := alice.requireCommit(
		newRename("/current", "/previous"), newRename("/next", "/current"), newRename(directory+"a", directory+"b"))
	require.Equal(t, []string{"/previous/sub/b"}, alice.listPaths(directory))
	require.Equal(t, []string{"/current/sub/a"}, alice.listPaths("/current/sub"))
	require.Equal(t, []uint64{1}, alice.listHistorySizes(limits.JoinInodePath(renamed.Inode, "")))
	require.NoError(t, alice.tryCloneDirectory(directory, directory+"copy"))
	require.Equal(t, []string{"/previous/sub/copy/b"}, alice.listPaths(directory+"copy"))

	alice.requireCommit(newRemove("/previous", true), newCreate("/previous/sub/b", 3))
	for range 2 {
		alice.requireRefusal(errcode.Stale, newRemove(directory+"b", false))
		alice.requireRefusal(errcode.Stale, newClone(directory+"b", "/c", 0))
		require.ErrorIs(t, alice.tryCloneDirectory(directory, "/c"), errcode.Stale)
		_, err := alice.ListDirectory(alice.ctx, &protocol.ListRequest{Path: directory})
		require.ErrorIs(t, err, errcode.Stale)
		alice.advanceEpochs(purgeEpochs, alice)
	}
}

func TestInodePathFollowsAFileOverOthers(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/a", 1), newCreate("/b", 2), newCreate("/archive/c", 3))
	file := limits.JoinInodePath(alice.lookupFile("/a", 0).Inode, "")
	alice.requireCommit(withForce(newRename("/a", "/b")), withForce(newRename("/b", "/archive/c")))
	alice.requireCommit(newRename(file, "/d"))
	require.Equal(t, []uint64{1, 3}, alice.listHistorySizes("/d"))
	alice.advanceEpochs(purgeEpochs, alice)
	alice.requireRefusal(errcode.Stale, newRemove(file, false))
}

func TestInodePathHasTheGrantsAndQuotasOfItsCurrentPath(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newClient("bob")
	bob.setGrant("bob", protocol.Grant_NONE, "/secret")
	alice.setQuota("/secret", 10)
	directory := limits.JoinInodePath(alice.requireCommit(newMakeDirectory("/open")).Inode, "")
	bob.requireCommit(newCreate(directory+"a", 10))
	alice.requireCommit(newRename("/open", "/secret/title"))

	refusal := bob.requireRefusal(errcode.PermissionDenied, newCreate(directory+"b", 0))
	require.NotContains(t, refusal.String(), "title")
	alice.requireRefusal(errcode.QuotaExceeded, newCreate(directory+"b", 1))
	alice.setQuota("/secret", 5)
	alice.requireCommit(newRename(directory+"a", "/a"), newCreate(directory+"b", 9))
}

func TestCommitThatEmptiesAQuotaFromAbovePassesWithAnInodePath(t *testing.T) {
	root := limits.JoinInodePath(rootInode, "")
	for _, parent := range []string{"/show", root + "show"} {
		for _, removal := range []*protocol.Operation{newRemove(parent, true), newRename(parent, "/archive")} {
			alice := newFixture(t).newClient("alice")
			alice.requireCommit(newCreate("/show/shot/a", 1000))
			alice.setQuota("/show/shot", 100)
			alice.requireRefusal(errcode.QuotaExceeded, removal, newCreate(root+"show/shot/note", 1001))
			alice.requireCommit(removal, newCreate(root+"show/shot/note", 200))
		}
	}
}

func TestCommitThatLowersAQuotaPassesWithAnInodePath(t *testing.T) {
	requireLoweredQuotaPasses(newFixtureAtLevel(t, feature.Level2).newClient("alice"))
	requireLoweredQuotaPasses(newFixture(t).newClient("alice"))
}

func requireLoweredQuotaPasses(alice *client) {
	directory := limits.JoinInodePath(alice.requireCommit(newMakeDirectory("/show")).Inode, "")
	alice.requireCommit(newCreate("/show/a", 500), newCreate("/show/b", 500))
	alice.setQuota("/show", 100)
	alice.requireRefusal(errcode.QuotaExceeded, newRename("/show/a", "/archive/a"), newCreate(directory+"note", 501))
	alice.requireRefusal(errcode.NotFound, newRename("/show/absent/a", "/archive/a"), newCreate(directory+"note", 0))
	alice.requireCommit(newRename("/show/a", "/archive/a"), newCreate(directory+"note", 1))
	require.Equal(alice.t, []string{"/show/b", "/show/note"}, alice.listTree("/show"))
}
