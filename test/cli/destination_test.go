package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestMistakenSourcesAndDestinationsAreUsageErrors(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.Start(t, clustertest.NewOptions()), t.TempDir()
	require.NoError(t, os.Symlink("/frame", filepath.Join(directory, "link")))
	cluster.MustRun(t, "put", "-r", directory, "/links")
	putContent(t, cluster, "/frame", []byte("frame"))
	for _, arguments := range [][]string{
		{"put", "-r", "", "/shot"},
		{"put", "-r", writeLocalFile(t, nil), "/put/"},
		{"patch", "/frame", "--to", "/patch/"},
		{"clone", "/frame", "/clone/"},
		{"clone", "--force", "/links/link", "/frame"},
		{"mv", "--force", "/links/link", "/frame"},
		{"mv", "/frame", "/mv/"},
	} {
		if result := cluster.Run(t, arguments...); result.ExitCode != exitUsage {
			t.Errorf("%q exited with %d, expected %d", arguments, result.ExitCode, exitUsage)
		}
	}
	cluster.MustRun(t, "mv", "/links/", "/moved/")
}
