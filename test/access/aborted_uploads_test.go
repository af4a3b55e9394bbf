package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestAbortedUploadsCountUntilTheyAreSwept(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.Capacity = 64 << 20
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "gc", "pause")
	mira := addUser(t, cluster, "mira", "/own")
	for range 4 {
		client := mira.dialClient()
		_, err := uploadWithoutCommit(t, client, 20)
		require.ErrorContains(t, err, "limit on uncommitted bytes")
		require.NoError(t, client.Close())
	}
	mira.runCommand(0, "put", writeLocalFile(t, 1), "/own/small")
	addUser(t, cluster, "other", "/show").runCommand(0, "put", writeLocalFile(t, 8<<20/blockSize), "/show/file")

	cluster.MustRun(t, "gc", "resume")
	cluster.MustRun(t, "gc", "run", "--wait")
	mira.runCommand(0, "put", writeLocalFile(t, 8<<20/blockSize), "/own/file")
}
