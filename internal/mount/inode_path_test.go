package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestPathsAreAbsoluteWhileTheFeatureLevelIsUnknown(t *testing.T) {
	clienttest.RunWithFile(t, "/show/scene", nil, func(t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client) {
		client := cluster.Dial(t)
		client.Link.SetInterceptor(protocol.OpenLease.Descriptor, clienttest.RefuseRequest)
		root, err := client.Stat(t.Context(), "/show")
		require.NoError(t, err)
		inodes := newFileSystem(t.Context(), client.Client, root, Options{}).inodes
		require.Equal(t, "/show/scene", inodes.getChildPath(inodes.getInode(fuse.FUSE_ROOT_ID), "scene"))
	})
}
