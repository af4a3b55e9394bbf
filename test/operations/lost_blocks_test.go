package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestLostBlocksReadAsCorruptAndAnUploadReplacesThem(t *testing.T) {
	f, localDirectory := startFixture(t, 3), t.TempDir()
	f.contents["/tree/file"] = clustertest.GenerateContent(3 * clustertest.BlockSize)
	require.NoError(t, os.WriteFile(filepath.Join(localDirectory, "file"), f.contents["/tree/file"], 0o600))
	f.MustRun(t, "put", "-r", localDirectory, "/tree")
	servers := f.listNodes(blockServerRole)
	f.killNodes(servers...)
	for _, server := range servers {
		require.NoError(t, os.RemoveAll(server.DataDirectory))
	}
	f.startNodes(servers...)
	waitUntil(t, "the read reports the loss", func() bool {
		return strings.Contains(f.Run(t, "get", "/tree/file", "-", "--timeout", "2s").Stderr, "serves an intact copy")
	})

	require.Contains(t, f.Run(t, "put", "-r", localDirectory, "/tree").Stderr, "has unreadable blocks")
	f.MustRun(t, "put", "-r", "--force", localDirectory, "/tree")
	f.requireContent("/tree/file")
}
