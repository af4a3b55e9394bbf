package clustertest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
)

// CreateWithRelease creates a stopped cluster in directory, with the credentials and the nodes of executable's `init`.
// This process reserves the addresses, so that no other test takes a stopped node's port. `dev up` would not.
func CreateWithRelease(t testing.TB, executable, directory string, options devcluster.Options) {
	options.ProxyCount = 0 // They need feature level 3.
	_, err := devcluster.Create(directory, Executable, options)
	require.NoError(t, err)
	cluster, err := devcluster.Open(directory, executable)
	require.NoError(t, err)
	nodes, err := cluster.ListNodes()
	require.NoError(t, cmp.Or(err, cluster.Down(t.Context()), os.Remove(cluster.AdminConfigPath()),
		os.Remove(filepath.Join(directory, provision.AuthorityFileName))))
	// `init` gives all catalog replicas the same metrics address.
	const placeholderAddress = "127.0.0.1:9"
	commands := [][]string{{"--metrics-address", placeholderAddress}}
	for _, assignment := range options.Settings {
		commands[0] = append(commands[0], "--set", assignment)
	}
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, node.Name)))
		if node.Role == devcluster.RoleCatalog {
			commands[0] = append(commands[0], "--catalog", node.Name+"="+node.Address)
			continue
		}
		commands = append(commands, []string{
			"block-server", node.Name, "--address", node.Address, "--metrics-address", node.MetricsAddress,
			"--machine", node.Name, "--store", fmt.Sprint(provision.DataDirectoryName, "=", options.Capacity),
		})
	}
	for _, arguments := range commands {
		command := NewCommand(t, slices.Concat([]string{"init"}, arguments, []string{"--dir", directory})...)
		command.Path = executable
		RequireExitCode(t, 0, command)
	}
	for _, node := range nodes {
		configPath := provision.GetNodeConfigPath(directory, node.Name)
		content, err := os.ReadFile(configPath)
		require.NoError(t, err)
		content = bytes.ReplaceAll(content, []byte(placeholderAddress), []byte(node.MetricsAddress))
		require.NoError(t, os.WriteFile(configPath, content, 0o600))
	}
}
