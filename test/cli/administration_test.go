package cli_test

import (
	"bufio"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestCommandsOfSeveralUsers(t *testing.T) {
	t.Parallel()
	cluster := startSingleCatalogCluster(t)
	client, configPath := cluster.Dial(t), filepath.Join(t.TempDir(), "mira.toml")
	cluster.MustRun(t, "user", "add", "mira", "--output", configPath)

	createSymlink := func(t *testing.T, target, path string) {
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Symlink(target, path)
		})
		require.NoError(t, err)
	}

	t.Run("grant and quota refuse a path through a symlink", func(t *testing.T) {
		putContent(t, cluster, "/shows/v2/contracts/fees", []byte("secret"))
		createSymlink(t, "v2", "/shows/latest")
		cluster.MustRun(t, "grant", "mira", "write", "/shows")
		users := cluster.MustRun(t, "user", "ls")
		cluster.MustFail(t, exitUsage, "grant", "mira", "none", "/shows/latest/contracts")
		cluster.MustFail(t, exitUsage, "grant", "mira", "read", "/shows/latest/contracts")
		require.Equal(t, users, cluster.MustRun(t, "user", "ls"))
		cluster.MustFail(t, exitUsage, "quota", "set", "/shows/latest", "1")
		cluster.MustFail(t, exitUsage, "quota", "set", "/shows/latest/cache", "none")
		putContent(t, cluster, "/shows/latest/cache/file", []byte("large"))

		cluster.MustRun(t, "grant", "mira", "none", "/shows/v2/contracts/")
		cluster.MustFail(t, exitRefused, "get", "/shows/latest/contracts/fees", "-", "--config", configPath)
		cluster.MustRun(t, "quota", "set", "/shows/v2/cache", "1")
		cluster.MustFail(t, exitRefused, "put", writeLocalFile(t, []byte("large")), "/shows/latest/cache/second")
		cluster.MustRun(t, "quota", "set", "/shows/v2/cache", "none")
		putContent(t, cluster, "/shows/latest/cache/second", []byte("large"))
	})
	t.Run("grant and quota below a later symlink can be removed", func(t *testing.T) {
		for index, target := range []string{"/shows/v2", "/current1"} { // The second symlink is a loop.
			link := fmt.Sprint("/current", index)
			cluster.MustRun(t, "grant", "mira", "write", link+"/shot/scene")
			cluster.MustRun(t, "quota", "set", link+"/shot", "1")
			createSymlink(t, target, link)
			cluster.MustRun(t, "grant", "mira", "none", link+"/shot")
			cluster.MustRun(t, "quota", "set", link+"/shot", "none")
			cluster.MustRun(t, "rm", link)
			putContent(t, cluster, link+"/shot/scene", []byte("large"))
			cluster.MustFail(t, exitRefused, "rm", link+"/shot/scene", "--config", configPath)
		}
	})
	t.Run("resolve as another user settles nothing", func(t *testing.T) {
		transaction, err := client.Begin(t.Context())
		require.NoError(t, err)
		defer transaction.Abort()
		cluster.MustFail(t, exitOutcomeUnknown, "resolve", fmt.Sprint(transaction.ID()), "--config", configPath)
	})
}

func TestWaitingDrainEndsWhenItIsCanceled(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 4
	cluster := clustertest.Start(t, options)
	// The drain cannot finish while one of the three remaining servers is stopped.
	cluster.MustRun(t, "dev", "stop", "block-server-4", "--dir", filepath.Dir(cluster.AdminConfigPath()))
	command := cluster.NewCommand(t, "server", "drain", "block-server-1")
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(progress)
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "partitions to move")

	cluster.MustRun(t, "server", "drain", "block-server-1", "--cancel")
	// A command that keeps waiting prints its progress every 10 s.
	for lineCount := 1; lines.Scan() && !strings.Contains(lines.Text(), "canceled"); lineCount++ {
		require.Less(t, lineCount, 3, "the command keeps waiting")
	}
	require.Error(t, command.Wait())
	require.Equal(t, exitFailure, command.ProcessState.ExitCode())
}
