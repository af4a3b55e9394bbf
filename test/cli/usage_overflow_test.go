package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestUsageAbove64Bits(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions())
	path := filepath.Join(t.TempDir(), "empty")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	cluster.MustRun(t, "put", path, "/show/file")
	cluster.MustRun(t, "patch", "/show/file", "--truncate", "1PiB")
	for index := range 14 {
		cluster.MustRun(t, "clone", "-r", "/show", fmt.Sprint("/show/", index))
	}
	require.Contains(t, cluster.MustRun(t, "du", "/", "--json"), `"logical_bytes": 18446744073709551616`)
}
