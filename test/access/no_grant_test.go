package access_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestUserWithoutAnyGrantCannotReadKnownBlocks(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist := addUser(t, cluster, "artist", "/show")
	artist.runCommand(0, "put", writeLocalFile(t, 2), "/show/scene")
	_, address, request := artist.locateRoot("/show/scene")
	require.NoError(t, artist.getBlock(address, request))

	cluster.MustRun(t, "grant", "artist", "none", "/show")
	waitUntilDenied := func(call func() error) {
		testwait.Until(t, clustertest.Timeout, pollInterval,
			func() bool { return errors.Is(call(), errcode.PermissionDenied) }, func() any { return call() })
	}
	waitUntilDenied(func() error { return artist.getBlock(address, request) })
	for _, node := range listNodes(t, cluster) {
		if node.Role == devcluster.RoleProxy {
			waitUntilDenied(func() error {
				_, _, err := protocol.WalkTree.CallWithPayload(t.Context(), artist.Caller, node.Address, nil, nil)
				return err
			})
		}
	}

	cluster.MustRun(t, "grant", "artist", "read", "/show")
	require.NoError(t, artist.getBlock(address, request))
}
