package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (f *fixture) setGrant(user string, level protocol.Grant_Level, path string) {
	require.NoError(f.t, accesstest.SetGrant(f.options.Database, user, level, path))
}

func TestExcludedSubtreeIsUnreachableThroughItsAncestor(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newClient("bob")
	alice.requireCommit(newCreate("/show/secret/a", 1), newCreate("/show/secret.txt", 2))
	bob.setGrant("bob", protocol.Grant_NONE, "/show/secret")

	require.Equal(t, []string{"/show/secret.txt"}, bob.listPaths("/show"))
	bob.requireRefusal(errcode.PermissionDenied, newClone("/show//./secret/a", "/copy", 0))
	bob.requireRefusal(errcode.PermissionDenied, newRename("/show", "/moved"))
	bob.requireRefusal(errcode.PermissionDenied, newRemove("/show", true))
	result := bob.cloneDirectory(&protocol.CloneDirectoryRequest{
		Attempt: bob.newAttempt(), SourcePath: "/show", Path: "/copy",
	})
	require.ErrorIs(t, result.Refusal.Decode(), errcode.PermissionDenied)
	alice.requireCommit(newRemove("/show", true))
	bob.requireRefusal(errcode.PermissionDenied, newRestore("/show", 0))

	bob.setGrant("bob", writeLevel, "/show")
	bob.requireCommit(newRestore("/show", 0))
}

func TestPinnedBaseOutlastsItsGrant(t *testing.T) {
	bob := newFixture(t).newClient("bob")
	pinned, unpinned := bob.requireCommit(newCreate("/show/a", 1)), bob.requireCommit(newCreate("/show/b", 1))
	bob.pinnedVersions = []uint64{pinned.Version}
	bob.renewLease(&protocol.RenewLeaseRequest{})
	bob.setGrant("bob", protocol.Grant_NONE, "/show")

	require.Empty(t, bob.renewLease(&protocol.RenewLeaseRequest{}).RejectedPins)
	bob.requireCommit(newPatch("/home/a", pinned, 2))
	bob.requireRefusal(errcode.PermissionDenied, newPatch("/home/b", unpinned, 2))
}
