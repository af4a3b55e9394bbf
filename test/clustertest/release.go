package clustertest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// releaseBuilds maps each earlier feature level to the build of the last release that creates clusters at that level.
var releaseBuilds = map[feature.Level]func() (executable string, err error){
	feature.Level1: sync.OnceValues(func() (string, error) { return buildCommit("92efd84") }),
	feature.Level2: sync.OnceValues(func() (string, error) { return buildCommit("0c21937") }),
}

// buildCommit builds the cowstore binary of a commit in the repository's history.
func buildCommit(commit string) (executable string, err error) {
	const script = `mkdir "$2" && git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -C "$2" -x &&
		go build -C "$2" -buildvcs=false -trimpath ./cmd/cowstore`
	directory := filepath.Join(buildDirectory, commit)
	if output, err := exec.Command("sh", "-c", script, "sh", commit, directory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s, which the clone must have: %w\n%s", commit, err, output)
	}
	return filepath.Join(directory, "cowstore"), nil
}

// BuildRelease returns the cowstore binary of the last release whose feature level is level.
func BuildRelease(level feature.Level) (executable string, err error) { return releaseBuilds[level]() }

// StartAtLevel is Start for a cluster that the release of level created, and whose upgrade has not been finalized.
func StartAtLevel(t testing.TB, options devcluster.Options, level feature.Level) *Cluster {
	t.Helper()
	if level == feature.SupportedLevel {
		return Start(t, options)
	}
	executable, err := BuildRelease(level)
	require.NoError(t, err)
	directory := t.TempDir()
	CreateWithRelease(t, executable, directory, options)
	cluster := Open(t, directory)
	require.NoError(t, cluster.Up(t.Context()))
	return cluster
}

// CreateWithRelease creates a stopped cluster in directory, with the credentials and the nodes of executable's `init`.
// This process reserves the addresses, so that no other test takes a stopped node's port. `dev up` would not.
func CreateWithRelease(t testing.TB, executable, directory string, options devcluster.Options) {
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
