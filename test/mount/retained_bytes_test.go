package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// The refusal precedes the upload, because a refused upload would be kept, and so take space too.
func TestRewritesStopAtTheRetainedLimit(t *testing.T) {
	const quota = 1 << 20
	m := startMount(t, startCluster(t, "retention=1h"))
	m.cluster.MustRun(t, "quota", "set", m.root, "1MiB")
	var content []byte
	for range 7 {
		content = clustertest.GenerateContent(quota)
		require.NoError(t, os.WriteFile(m.getPath("cache"), content, 0o644))
	}
	for range 3 {
		require.ErrorIs(t, os.WriteFile(m.getPath("cache"), clustertest.GenerateContent(quota), 0o644), unix.EDQUOT)
	}
	require.True(t, string(content) == m.getContent("cache"))
	for entry, err := range m.client.ReadDirWithDeleted(t.Context(), m.root) {
		require.NoError(t, err)
		require.True(t, !entry.IsDeleted || entry.Size < quota, entry.Path)
	}

	m.cluster.MustRun(t, "purge", m.root)
	m.writeFile("cache", "new")
	require.Equal(t, "new", m.getContent("cache"))
}
