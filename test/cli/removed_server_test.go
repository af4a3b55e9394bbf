package cli_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestDevUpDoesNotWaitForARemovedServer(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 4
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "server", "remove", "block-server-4")
	// A wait for a missing node lasts for 15 s every time, whereas a loaded machine delays only some attempts.
	shortest := time.Hour
	for range 3 {
		cluster.WaitUntilHealthy(t)
		start := time.Now()
		cluster.MustRun(t, "dev", "up", "--dir", filepath.Dir(cluster.AdminConfigPath()))
		shortest = min(shortest, time.Since(start))
	}
	require.Less(t, shortest, 15*time.Second)
}
