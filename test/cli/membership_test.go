package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestClientsAndBlockServersOutliveEveryCatalogReplica(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions("lease_ttl=15m")
	options.BlockServerCount = 3
	cluster := clustertest.Start(t, options)
	idleClient := cluster.Dial(t)
	idleConnection, err := cluster.OpenConnection()
	require.NoError(t, err)
	defer idleConnection.Close()
	site := installation{t, filepath.Dir(cluster.AdminConfigPath()), devcluster.AddressSet{}}
	for number := 1; number <= options.CatalogCount; number++ {
		name, previousName := fmt.Sprint("new-", number), fmt.Sprint("catalog-", number)
		address := site.allocateAddress()
		runWithoutConfig(t, 0, "init", "catalog", name, "--dir", site.directory, "--address", address,
			"--metrics-address", site.allocateAddress())
		site.startNode("catalog", name)
		cluster.MustRun(t, "catalog", "add", name, address)
		cluster.WaitUntilHealthy(t)
		testwait.Until(t, clustertest.Timeout, 50*time.Millisecond, func() bool {
			saved, _ := os.ReadFile(filepath.Join(site.directory, "block-server-1/data/CATALOGS"))
			return strings.Contains(string(saved), address) && slices.Contains(idleConnection.Catalog.ListAddresses(), address)
		}, func() any { return "expected that processes learn of " + name })
		cluster.MustRun(t, "catalog", "remove", previousName)
		require.NoError(t, cluster.StopNode(t.Context(), previousName))
		cluster.WaitUntilHealthy(t)
	}

	require.NoError(t, cluster.KillNode(t.Context(), "block-server-1"))
	require.NoError(t, cluster.StartNode(t.Context(), "block-server-1"))
	// An upload requires all three block servers.
	putContent(t, cluster, "/later", []byte("content"))
	_, err = idleClient.Stat(t.Context(), "/later")
	require.NoError(t, err)
}

func TestBlockServerFindsACatalogThatWasReplacedInItsAbsence(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 4
	cluster := clustertest.Start(t, options)
	require.NoError(t, cluster.StopNode(t.Context(), "block-server-4"))
	site := installation{t, filepath.Dir(cluster.AdminConfigPath()), devcluster.AddressSet{}}
	address := site.allocateAddress()
	runWithoutConfig(t, 0, "init", "catalog", "new", "--dir", site.directory, "--address", address,
		"--metrics-address", site.allocateAddress())
	site.startNode("catalog", "new")
	cluster.MustRun(t, "catalog", "add", "new", address)
	// The removal is refused until the new replica votes.
	testwait.Until(t, clustertest.Timeout, 200*time.Millisecond, func() bool {
		exitCode := cluster.Run(t, "catalog", "remove", "catalog-1").ExitCode
		return exitCode == 0 || exitCode == exitNotFound
	}, func() any { return "expected that catalog-1 is removed" })
	require.NoError(t, cluster.StopNode(t.Context(), "catalog-1"))
	require.NoError(t, cluster.StartNode(t.Context(), "block-server-4"))
	cluster.MustRun(t, "status", "--wait", "--timeout", "2m")
}
