package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestListingOmitsAnUnreadableFileAboveAGrant(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newClient("bob")
	alice.requireCommit(newCreate("/show/budget", 1), newCreate("/show/shots/public/a", 2))
	bob.setGrant("bob", protocol.Grant_NONE, "/show")
	bob.setGrant("bob", readLevel, "/show/budget/public")
	bob.setGrant("bob", readLevel, "/show/shots/public")
	require.Equal(t, []string{"/show/shots"}, bob.listPaths("/show"))
}
