package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func startSingleCatalogCluster(t *testing.T) *clustertest.Cluster {
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 3
	return clustertest.Start(t, options)
}

func requireInterruptedExit(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.Error(t, command.Wait())
	require.Equal(t, exitFailure, command.ProcessState.ExitCode())
}

func TestSignalEndsATransferThroughAPipe(t *testing.T) {
	t.Parallel()
	cluster := startSingleCatalogCluster(t)
	content := clustertest.GenerateContent(2 << 20)
	putContent(t, cluster, "/scene", content)
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
	// startPut returns once the command has opened the FIFO, and so handles signals.
	startPut := func(t *testing.T, path string) (*exec.Cmd, *os.File) {
		command := cluster.NewCommand(t, "put", "--force", fifoPath, path)
		require.NoError(t, command.Start())
		producer, err := os.OpenFile(fifoPath, os.O_WRONLY, 0)
		require.NoError(t, err)
		return command, producer
	}

	t.Run("blocked get", func(t *testing.T) {
		command := cluster.NewCommand(t, "get", "/scene", "-")
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		requireInterruptedExit(t, command)
	})
	t.Run("blocked put", func(t *testing.T) {
		command, producer := startPut(t, "/blocked")
		defer producer.Close()
		_, err := producer.Write(content)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		requireInterruptedExit(t, command)
	})
	t.Run("signal and end of input at once", func(t *testing.T) {
		for range 20 {
			command, producer := startPut(t, "/scene")
			require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, producer.Close())
			require.NoError(t, command.Process.Signal(syscall.SIGCONT))
			requireInterruptedExit(t, command)
		}
		requireContent(t, cluster, content, "/scene")
	})
}

func TestClosedStdinReplacesNoFile(t *testing.T) {
	t.Parallel()
	cluster := startSingleCatalogCluster(t)
	for redirection, exitCode := range map[string]int{"<&-": exitFailure, "</dev/null": 0} {
		command := cluster.NewCommand(t, "put", "--force", "-", "/scene")
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$0" "$@" ` + redirection}, command.Args...)
		clustertest.RequireExitCode(t, exitCode, command)
	}
}
