package operations_test

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// An archive in testdata/formats holds a whole cluster as an earlier release left it: configuration files, a catalog
// replica's state and log, three stores and a backup. A release that changes a stored format adds an archive and
// keeps the old ones.
const (
	archiveDirectory = "testdata/formats"
	// archiveHost is a loopback address that no other test uses. It is fixed, because a replica's log holds its address.
	archiveHost = "127.67.83.1"
)

var (
	newArchiveName = flag.String("write-archive", "",
		"write the current formats to "+archiveDirectory+"/`NAME`.tar.gz")
	archiveServerNames = []string{"b1", "b2", "b3"}
	archiveContent     = strings.Repeat("0123456789", 1000)
)

// archivedCluster is the directory of a cluster that `cowstore init` created.
type archivedCluster struct {
	t            *testing.T
	directory    string
	catalogNames []string
}

// newArchivedCluster waits until no other test process uses host.
func newArchivedCluster(t *testing.T, host string, catalogNames ...string) archivedCluster {
	waitUntil(t, host+" is free", func() bool {
		lock, err := net.Listen("tcp", host+":7399")
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	c := archivedCluster{t, t.TempDir(), catalogNames}
	// The restart markers would reject the next copy of the archive.
	t.Cleanup(c.removeMarkers)
	return c
}

func (c archivedCluster) removeMarkers() {
	authority, err := provision.Open(c.directory)
	require.NoError(c.t, err)
	require.NoError(c.t, authority.RemoveMarkers())
}

func (c archivedCluster) newCommand(commandLine string) *exec.Cmd {
	command := clustertest.NewCommand(c.t, strings.Fields(commandLine)...)
	command.Dir, command.Env = c.directory, append(command.Env, "COWSTORE_CONFIG=admin.toml")
	command.Stdin = strings.NewReader(archiveContent)
	return command
}

// runCommands returns the output of the last command.
func (c archivedCluster) runCommands(commandLines ...string) (output string) {
	c.t.Helper()
	for _, commandLine := range commandLines {
		output = clustertest.RequireExitCode(c.t, 0, c.newCommand(commandLine)).Stdout
	}
	return output
}

// runWithNodes starts the nodes, calls use once the cluster is healthy, and stops them.
func (c archivedCluster) runWithNodes(use func()) {
	defer c.removeMarkers()
	var commands []*exec.Cmd
	for _, name := range c.catalogNames {
		commands = append(commands, c.newCommand("catalog run --config "+name+"/node.toml"))
	}
	for _, name := range archiveServerNames {
		commands = append(commands, c.newCommand("block-server run --config "+name+"/node.toml"))
	}
	for _, command := range commands {
		command.Stderr, command.SysProcAttr = c.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, command.Start())
		defer func() { require.NoError(c.t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) }()
	}
	c.runCommands("status --wait --timeout 1m")
	use()
}

func writeArchive(t *testing.T, path string) {
	c := newArchivedCluster(t, archiveHost, "c1")
	metricsFlag := " --metrics-address " + archiveHost + ":0"
	c.runCommands("init --dir . --insecure --catalog c1=" + archiveHost + ":7400" + metricsFlag +
		" --set block_size=4KiB --set epoch_interval=200ms --set grace_period=0")
	for index, name := range archiveServerNames {
		c.runCommands(fmt.Sprintf("init block-server %s --dir . --machine %[1]s --store data=64MiB --address %s:%d%s",
			name, archiveHost, 7410+index, metricsFlag))
	}
	c.runWithNodes(func() {
		c.runCommands("mkdir /show", "user add alice --output alice.toml", "grant alice read /show", "quota set /show 1GiB")
		c.runCommands("put - /show/first", "put - /show/deleted", "rm /show/deleted", "gc run --wait",
			"catalog backup catalog.backup")
	})
	// The restore puts the earlier changes into the state's tables. The later ones are only in the log.
	c.restoreCatalog()
	c.runWithNodes(func() { c.runCommands("patch /show/first --write 2MiB=- --to /show/second") })
	runProgram(t, exec.Command("tar", "-C", c.directory, "--owner=0", "--group=0", "--sparse", "-czf", path, "."))
}

func (c archivedCluster) restoreCatalog() {
	for _, name := range c.catalogNames {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name, provision.DataDirectoryName)))
	}
	c.runCommands("catalog restore catalog.backup --dir . --force")
}

func checkArchive(t *testing.T, path string) {
	c := newArchivedCluster(t, archiveHost, "c1")
	runProgram(t, exec.Command("tar", "-C", c.directory, "-xzf", path))
	c.runCommands("upgrade migrate --dir .")
	c.runWithNodes(func() {
		gap := string(make([]byte, 2<<20-len(archiveContent)))
		require.Equal(t, archiveContent, c.runCommands("get /show/first - --config alice.toml"))
		require.True(t, archiveContent+gap+archiveContent == c.runCommands("get /show/second -"), "content of /show/second")
		require.Equal(t, archiveContent, c.runCommands("restore /show/deleted", "get /show/deleted -"))
		c.runCommands("put - /show/new", "verify", "gc resume", "gc run --wait", "verify --data")
	})
	c.restoreCatalog()
}

func TestStoredFormats(t *testing.T) {
	if *newArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeArchive(t, filepath.Join(archiveDirectory, *newArchiveName+".tar.gz")) })
	}
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*.tar.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkArchive(t, path) })
	}
}
