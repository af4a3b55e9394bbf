package combiner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestPatchThatLosesItsGrantDuringTheFoldIsRefused(t *testing.T) {
	runCombiner(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		release := cluster.CombinerLink.HoldRequests(protocol.PutBlocks.Descriptor)
		_, wait := startMerge(t, client, "/a", 0, patchA)
		require.NoError(t, accesstest.SetGrant(cluster.Leader.Database, clienttest.User, protocol.Grant_READ, "/"))
		release()
		require.ErrorContains(t, wait(), "no write grant")
		client.RequireContent("/a", original)
	})
}
