package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// installation follows the steps for real machines, with a separate directory as each machine.
type installation struct {
	t         *testing.T
	directory string
	addresses devcluster.AddressSet
}

func (i installation) allocateAddress() string {
	address, err := i.addresses.AllocateAddress()
	require.NoError(i.t, err)
	return address
}

func (i installation) runAsAdmin(arguments ...string) string {
	return runWithoutConfig(i.t, 0, append(arguments, "--config", filepath.Join(i.directory, "admin.toml"))...).Stdout
}

// startNode moves a node's directory to its machine and runs it. At the end of the test it must shut down cleanly.
func (i installation) startNode(role, name string) {
	machineDirectory := filepath.Join(i.t.TempDir(), name)
	require.NoError(i.t, os.Rename(filepath.Join(i.directory, name), machineDirectory))
	command := clustertest.NewCommand(i.t, role, "run", "--config", filepath.Join(machineDirectory, "node.toml"))
	var log strings.Builder
	command.Stderr = &log
	require.NoError(i.t, command.Start())
	i.t.Cleanup(func() {
		require.NoError(i.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(i.t, command.Wait(), "log of %s:\n%s", name, &log)
	})
}

func (i installation) waitUntilHealthy(nodeCount int) {
	var output clustertest.Result
	testwait.Until(i.t, clustertest.Timeout/2, 100*time.Millisecond, func() bool {
		var status struct {
			Healthy bool
			Nodes   []any
		}
		output = clustertest.RunCommand(i.t,
			clustertest.NewCommand(i.t, "status", "--json", "--config", filepath.Join(i.directory, "admin.toml")))
		require.NoError(i.t, json.Unmarshal([]byte(output.Stdout), &status), output.Stderr)
		return status.Healthy && len(status.Nodes) == nodeCount
	}, func() any { return "last status: " + output.Stdout })
}

func TestInitCreatesAClusterThatCanGrow(t *testing.T) {
	t.Parallel()
	site := installation{t, filepath.Join(t.TempDir(), "studio"), devcluster.AddressSet{}}
	catalogNames := []string{"c1", "c2", "c3"}
	// The default metrics port is not reserved, and may be allocated to a node of another test.
	const metricsFlag = "--metrics-address=127.0.0.1:0"
	initArguments := []string{"init", "--dir", site.directory, "--set", "retention=2d", metricsFlag}
	for _, name := range catalogNames {
		initArguments = append(initArguments, "--catalog", name+"="+site.allocateAddress())
	}
	runWithoutConfig(t, exitUsage, append(initArguments, "--catalog", "../outside="+site.allocateAddress())...)
	runWithoutConfig(t, 0, initArguments...)
	require.Contains(t, runWithoutConfig(t, exitFailure, initArguments...).Stderr, "already contains")
	for _, name := range []string{"authority.toml", "admin.toml", "c1/node.toml"} {
		info, err := os.Stat(filepath.Join(site.directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
	}

	for index, name := range catalogNames {
		site.startNode("catalog", name)
		server := fmt.Sprint("b", index)
		runWithoutConfig(t, 0, "init", "block-server", server, "--dir", site.directory, metricsFlag,
			"--address", site.allocateAddress(), "--machine", server, "--store", "disk1", "--store", "disk2=1GiB")
		site.startNode("block-server", server)
	}
	site.waitUntilHealthy(6)
	site.runAsAdmin("put", writeLocalFile(t, []byte("content")), "/file")
	require.Equal(t, "retention=2d\n", site.runAsAdmin("config", "get", "retention"))

	address := site.allocateAddress()
	runWithoutConfig(t, 0, "init", "catalog", "c4", "--dir", site.directory, "--address", address, metricsFlag)
	site.startNode("catalog", "c4")
	site.runAsAdmin("catalog", "add", "c4", address)
	site.waitUntilHealthy(7)
	require.Equal(t, "content", site.runAsAdmin("get", "/file", "-"))
}

func TestInitRefusesAnUnexpandedTildeAndSurroundingWhitespace(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "studio")
	runWithoutConfig(t, 0, "init", "--dir", directory, "--catalog", "c1=127.0.0.1:7400")
	arguments := []string{"init", "block-server", "b1", "--dir", directory, "--address", "127.0.0.1:7410", "--store=a"}
	for flag, expected := range map[string]string{
		"--store=~/disk": "not expanded", "--store=/srv/disk\r": "whitespace", "--store=/srv/disk =1GiB": "whitespace",
		"--machine=m1\r": "whitespace", "--rack=\ufeffr1": "whitespace", "--dir=" + directory + "\r": "whitespace",
	} {
		require.Contains(t, runWithoutConfig(t, exitUsage, append(arguments, flag)...).Stderr, expected)
	}
	runWithoutConfig(t, 0, append(arguments, "--store=./~/disk 1")...)
}
