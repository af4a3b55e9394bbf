package cowstore_test

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestSymlinksResolveAsOnALocalFileSystem(t *testing.T) {
	test := func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		localRoot := t.TempDir()
		require.NoError(t, os.MkdirAll(localRoot+"/versions/v2", 0o700))
		for _, path := range []string{"/f", "/versions/f", "/versions/v2/f"} {
			client.PutFile(path, []byte(path))
			require.NoError(t, os.WriteFile(localRoot+path, []byte(path), 0o600))
		}
		targets := map[string]string{
			"current": "versions/v2", "sibling": "current/../f", "parent": "current/..", "chain": "parent/v2/./f",
			"absent": "missing/../f", "below-file": "f/../f", "slash": "f/", "loop": "loop", "directory": "current/",
		}
		for name, target := range targets {
			client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Symlink(target, "/"+name) })
			require.NoError(t, os.Symlink(target, localRoot+"/"+name))
		}
		for link := range targets {
			for _, name := range []string{link, link + "/f"} {
				expected, expectedError := os.ReadFile(localRoot + "/" + name)
				actual, err := fs.ReadFile(client.FS(t.Context()), name)
				require.Equal(t, expectedError == nil, err == nil, "%s: %v", name, err)
				require.Equal(t, string(expected), string(actual), name)
			}
		}
		resolved, err := client.EvalSymlinks(t.Context(), "/current/new/file", false)
		require.NoError(t, err)
		require.Equal(t, "/versions/v2/new/file", resolved)
	}
	clienttest.RunWithFile(t, "/f", nil, test)
}
