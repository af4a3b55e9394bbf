// Package mount_test checks `cowstore mount` through the kernel, against clusters of real processes.
package mount_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const blockSize = clustertest.BlockSize

var runSlowTests = flag.Bool("slow", false, "also run Blender, and longer exercisers")

func TestMain(m *testing.M) {
	if path := os.Getenv(mapperVariable); path != "" {
		runMapper(path)
	}
	clustertest.Main(shardRunner{m})
}

// requireFUSE skips the test if this user cannot mount.
func requireFUSE(t testing.TB) {
	t.Helper()
	clustertest.RequirePrograms(t, "fusermount3")
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("mounting requires read and write access to /dev/fuse: %v", err)
	}
}

func startCluster(t testing.TB, settings ...string) *clustertest.Cluster {
	requireFUSE(t)
	return clustertest.Start(t, clustertest.NewOptions(settings...))
}

// runScenarios runs each scenario on its own mount of one cluster that retains versions.
func runScenarios(t *testing.T, scenarios map[string]func(*testing.T, *mount)) {
	cluster := startCluster(t, "retention=1h")
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) { run(t, startMount(t, cluster)) })
	}
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	testwait.Until(t, clustertest.Timeout, 5*time.Millisecond, condition, nil)
}

// mount is a `cowstore mount` process that serves a directory of its own. client stands for another machine.
type mount struct {
	t                 testing.TB
	cluster           *clustertest.Cluster
	client            *cowstore.Client
	root, directory   string
	recoveryDirectory string
	process           *exec.Cmd
	stdout            bytes.Buffer
}

func newMount(t testing.TB, cluster *clustertest.Cluster) *mount {
	m := &mount{t: t, cluster: cluster, client: cluster.Dial(t), root: "/" + rand.Text(), directory: t.TempDir()}
	m.update(func(transaction *cowstore.Transaction) error { return transaction.Mkdir(m.root) })
	return m
}

func startMount(t testing.TB, cluster *clustertest.Cluster, flags ...string) *mount {
	m := newMount(t, cluster)
	m.start(m.newCommand(flags...))
	return m
}

// startPeer mounts the same directory of the store a second time.
func (m *mount) startPeer(flags ...string) *mount {
	peer := &mount{t: m.t, cluster: m.cluster, client: m.client, root: m.root, directory: m.t.TempDir()}
	peer.start(peer.newCommand(flags...))
	return peer
}

// newCommand returns a mount without a time limit, which unmounts if the test process dies.
func (m *mount) newCommand(flags ...string) *exec.Cmd {
	m.recoveryDirectory = cmp.Or(m.recoveryDirectory, m.t.TempDir())
	arguments := []string{
		"mount", m.directory, "--json", "--root", m.root, "--config", m.cluster.AdminConfigPath(), "--recovery-directory",
		m.recoveryDirectory,
	}
	command := exec.Command(clustertest.Executable, append(arguments, flags...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

func (m *mount) start(process *exec.Cmd) {
	m.stdout.Reset()
	m.process, process.Stdout, process.Stderr = process, &m.stdout, m.t.Output()
	require.NoError(m.t, process.Start())
	m.t.Cleanup(func() {
		if process.ProcessState == nil {
			m.stop()
		}
	})
	waitUntil(m.t, m.isMounted)
}

func (m *mount) isMounted() bool {
	var usage unix.Statfs_t
	return unix.Statfs(m.directory, &usage) == nil && usage.Type == unix.FUSE_SUPER_MAGIC
}

// stop unmounts, and returns the number of bytes that the mount uploaded.
func (m *mount) stop() int {
	require.NoError(m.t, m.process.Process.Signal(syscall.SIGTERM))
	require.NoError(m.t, m.process.Wait())
	require.False(m.t, m.isMounted())
	var traffic map[string]int
	require.NoError(m.t, json.Unmarshal(m.stdout.Bytes(), &traffic))
	return traffic["uploaded_bytes"]
}

func (m *mount) getPath(name string) string { return filepath.Join(m.directory, name) }

// openFile returns a file that is closed at the end of the test.
func (m *mount) openFile(name string, flags int) *os.File {
	m.t.Helper()
	file, err := os.OpenFile(m.getPath(name), flags, 0o644)
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = file.Close() })
	return file
}

// beginSave truncates or creates a file and writes content, without closing it.
func (m *mount) beginSave(name, content string) *os.File {
	m.t.Helper()
	file := m.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	_, err := file.WriteString(content)
	require.NoError(m.t, err)
	return file
}

func (m *mount) writeFile(name, content string) {
	m.t.Helper()
	require.NoError(m.t, m.beginSave(name, content).Close())
}

func (m *mount) readFile(name string) string {
	m.t.Helper()
	content, err := os.ReadFile(m.getPath(name))
	require.NoError(m.t, err)
	return string(content)
}

// findNames returns the names in the mount's top directory that match pattern.
func (m *mount) findNames(pattern string) []string {
	names, err := filepath.Glob(m.getPath(pattern))
	require.NoError(m.t, err)
	for index, name := range names {
		names[index] = filepath.Base(name)
	}
	return names
}

// getSingleMatch returns the committed content of the only file that matches pattern.
func (m *mount) getSingleMatch(pattern string) string {
	m.t.Helper()
	names := m.findNames(pattern)
	require.Len(m.t, names, 1)
	return m.getContent(names[0])
}

func (m *mount) waitForSingleMatch(pattern string) string {
	m.t.Helper()
	waitUntil(m.t, func() bool { return len(m.findNames(pattern)) > 0 })
	return m.getSingleMatch(pattern)
}

// runScript runs a bash script in the mount's directory, and returns its output.
func (m *mount) runScript(script string) string {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), clustertest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$MOUNT"; `+script)
	local := m.t.TempDir()
	command.Env = append(os.Environ(), "MOUNT="+m.directory, "LOCAL="+local, "HOME="+local, "TMPDIR="+local, "LC_ALL=C")
	output, err := command.CombinedOutput()
	require.NoError(m.t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

// The remaining methods use the library, and so see only what is committed.

func (m *mount) update(build func(*cowstore.Transaction) error) {
	m.t.Helper()
	_, err := m.client.Update(m.t.Context(), build)
	require.NoError(m.t, err)
}

func (m *mount) putStream(name string, write func(io.Writer) error) {
	m.t.Helper()
	m.update(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Create(m.t.Context(), path.Join(m.root, name), cowstore.Force())
		if err != nil {
			return err
		}
		return write(file)
	})
}

func (m *mount) putContent(name, content string) {
	m.t.Helper()
	m.putStream(name, func(file io.Writer) error {
		_, err := io.WriteString(file, content)
		return err
	})
}

func (m *mount) getContent(name string) string {
	m.t.Helper()
	reader, err := m.client.Open(m.t.Context(), path.Join(m.root, name))
	require.NoError(m.t, err)
	defer reader.Close()
	return readContent(m.t, reader)
}

func (m *mount) statEntry(name string) (cowstore.FileInfo, error) {
	return m.client.Stat(m.t.Context(), path.Join(m.root, name))
}

func (m *mount) countVersions(name string) (count int) {
	m.t.Helper()
	for _, err := range m.client.History(m.t.Context(), path.Join(m.root, name)) {
		require.NoError(m.t, err)
		count++
	}
	return count
}

func readContent(t testing.TB, file io.ReaderAt) string {
	t.Helper()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<40))
	require.NoError(t, err)
	return string(content)
}
