// Package upgrade_test runs clusters of real processes that mix this source tree with the previous release, which it
// builds from the repository's history.
package upgrade_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/statecheck"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	previousName   = "v0.3.0"
	repositoryRoot = "../.."

	exitFailure  = 1
	exitConflict = 4
	exitRefused  = 5
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// release is the name of a directory beside clustertest.Executable that has the programs cowstore and faults.
type release string

const (
	previous release = "previous"
	current  release = "."
)

func (r release) getPath(program string) string {
	return filepath.Join(filepath.Dir(clustertest.Executable), string(r), program)
}

var releaseCommits = map[release]string{previous: "0c21937"}

var buildReleases = sync.OnceValue(func() error {
	commands := [][]string{{"go", "build", "-buildvcs=false", "-o", current.getPath("faults"), "../faults"}}
	for program, commit := range releaseCommits {
		source, archive := program.getPath(""), current.getPath(commit+".tar")
		commands = append(commands, [][]string{
			{"git", "-C", repositoryRoot, "archive", "--prefix", string(program) + "/", "-o", archive, commit},
			{"tar", "-C", current.getPath(""), "-xf", archive},
			{"go", "build", "-C", source, "-buildvcs=false", "-o", source, "./cmd/cowstore", "./test/faults"},
		}...)
	}
	for _, arguments := range commands {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%q: %w\n%s", arguments, err, output)
		}
	}
	return nil
})

// fixture is a development cluster that an earlier release created.
type fixture struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
	// releases has the release that each node last started with.
	releases map[string]release
}

var (
	catalogNames = []string{"catalog-1", "catalog-2", "catalog-3"}
	serverNames  = []string{"block-server-1", "block-server-2", "block-server-3", "block-server-4"}
	nodeNames    = slices.Concat(catalogNames, serverNames)
)

func startFixture(t *testing.T, settings ...string) *fixture {
	t.Parallel()
	require.NoError(t, buildReleases(), "this test requires a clone that has the commits %v", releaseCommits)
	f := &fixture{t: t, directory: t.TempDir(), releases: map[string]release{}}
	options := clustertest.NewOptions(settings...)
	options.BlockServerCount = len(serverNames)
	clustertest.CreateWithRelease(t, previous.getPath("cowstore"), f.directory, options)
	result := clustertest.RunCommand(t, f.newCommand(previous, "dev up --dir ."))
	f.Cluster = clustertest.Open(t, f.directory)
	require.Zero(t, result.ExitCode, result.Stderr)
	for _, name := range nodeNames {
		f.releases[name] = previous
	}
	t.Cleanup(f.requireNoDivergence)
	return f
}

// newCommand returns a cowstore command that runs in the cluster's directory, by default as the administrator.
func (f *fixture) newCommand(program release, commandLine string) *exec.Cmd {
	command := clustertest.NewCommand(f.t, strings.Fields(commandLine)...)
	command.Path, command.Dir = program.getPath("cowstore"), f.directory
	command.Env = append(command.Env, "COWSTORE_CONFIG=admin.toml")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runCommands returns the output of the last command.
func (f *fixture) runCommands(program release, commandLines ...string) (output string) {
	f.t.Helper()
	for _, commandLine := range commandLines {
		output = clustertest.RequireExitCode(f.t, 0, f.newCommand(program, commandLine)).Stdout
	}
	return output
}

// requireFailure requires a command to exit with exitCode and an error that matches the regular expression pattern.
func (f *fixture) requireFailure(program release, commandLine string, exitCode int, pattern string) {
	f.t.Helper()
	require.Regexp(f.t, pattern, clustertest.RequireExitCode(f.t, exitCode, f.newCommand(program, commandLine)).Stderr)
}

func (f *fixture) stopNodes(names ...string) {
	for _, name := range names {
		require.NoError(f.t, f.StopNode(f.t.Context(), name))
	}
}

func (f *fixture) startProcesses(program release, names ...string) {
	cluster, err := devcluster.Open(f.directory, program.getPath("cowstore"))
	require.NoError(f.t, err)
	cluster.ExitWithParent = true
	for _, name := range names {
		f.releases[name] = program
		require.NoError(f.t, cluster.StartNode(f.t.Context(), name))
	}
}

func (f *fixture) startNodes(program release, names ...string) {
	f.startProcesses(program, names...)
	for _, name := range names {
		f.waitUntilReady(name)
	}
}

// restartNodes follows docs/operations/deployment.md: it restarts one node at a time, and waits until that node is
// ready.
func (f *fixture) restartNodes(program release, names ...string) {
	for _, name := range names {
		f.stopNodes(name)
		f.startNodes(program, name)
	}
}

func (f *fixture) waitUntilReady(name string) {
	f.waitUntil(name+" is ready", func() bool {
		node, err := f.GetNode(name)
		require.NoError(f.t, err)
		require.True(f.t, node.Running, "%s has exited", name)
		response, err := http.Get("http://" + node.MetricsAddress + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	testwait.Until(f.t, clustertest.Timeout, 50*time.Millisecond, condition, func() any {
		return "expected: " + description
	})
}

func (f *fixture) eraseDisks(names ...string) {
	f.stopNodes(names...)
	for _, name := range names {
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory, name, provision.DataDirectoryName)))
	}
}

// getLeader returns the leader and the followers of the healthy cluster.
func (f *fixture) getLeader() (leader string, followers []string) {
	leader = f.WaitUntilHealthy(f.t).Leader
	return leader, slices.DeleteFunc(slices.Clone(catalogNames), func(name string) bool { return name == leader })
}

// electLeader restarts leaders until one runs program.
func (f *fixture) electLeader(program release) {
	f.waitUntil("the leader runs the other release", func() bool {
		leader, _ := f.getLeader()
		if f.releases[leader] != program {
			f.restartNodes(f.releases[leader], leader)
		}
		return f.releases[leader] == program
	})
}

// compareReplicas runs a garbage collection cycle, which compares the replicas' states, and requires equal states.
func (f *fixture) compareReplicas() {
	f.runCommands(current, "gc run --wait")
	f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool {
		f.requireNoDivergence()
		return status.Healthy && !slices.ContainsFunc(status.Nodes, func(node *protocol.NodeStatus) bool {
			return node.Role == devcluster.RoleCatalog && node.StateCheck != statecheck.Match
		})
	})
}

// requireNoDivergence reads the logs, because a divergent replica repairs itself.
func (f *fixture) requireNoDivergence() {
	pattern := regexp.MustCompile(`.*(differ in state|state differed|panic:).*`)
	for _, name := range nodeNames {
		log, err := os.ReadFile(filepath.Join(f.directory, name, "node.log"))
		require.NoError(f.t, err)
		require.Empty(f.t, string(pattern.Find(log)), "log of %s", name)
	}
}

// upgradeStatus is the output of `upgrade status`.
type upgradeStatus struct {
	Level          int
	SupportedLevel int `json:"supported_level"`
	Nodes, Clients []struct{ Name, Release string }
}

// requireLevel also requires that `upgrade status` reports the release of every node.
func (f *fixture) requireLevel(expected int) (status upgradeStatus) {
	f.t.Helper()
	f.RunJSON(f.t, &status, "upgrade", "status")
	require.Equal(f.t, []int{expected, 3}, []int{status.Level, status.SupportedLevel})
	require.Len(f.t, status.Nodes, len(nodeNames))
	names := map[release]string{previous: previousName, current: feature.GetLocalProgram().Release}
	for _, node := range status.Nodes {
		require.Equal(f.t, names[f.releases[node.Name]], node.Release, node.Name)
	}
	return status
}
