package cli_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestTransferCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions("retention=1h"))
	for name, test := range map[string]func(*testing.T, *clustertest.Cluster){
		"descriptors": testGetToDescriptor,
		"symlinks":    testPathsThroughSymlinks,
		"quota":       testPutOverQuota,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

func testGetToDescriptor(t *testing.T, cluster *clustertest.Cluster) {
	putContent(t, cluster, "/frame", []byte("frame"))
	require.Equal(t, "frame", cluster.MustRun(t, "get", "/frame", "/dev/stdout"))
	for _, name := range []string{"/dev/stdout", "/proc/self/fd/1", "/dev/stderr", "/dev/fd/3"} {
		local := writeLocalFile(t, []byte("header "))
		output, err := os.OpenFile(local, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		command := cluster.NewCommand(t, "get", "/frame", name)
		switch name {
		case "/dev/stderr":
			command.Stderr = output
		case "/dev/fd/3":
			command.ExtraFiles = []*os.File{output}
		default:
			command.Stdout = output
		}
		require.NoError(t, errors.Join(command.Run(), output.Close()))
		content, err := os.ReadFile(local)
		require.NoError(t, err)
		require.Equal(t, "header frame", string(content), name)
	}
	cluster.MustFail(t, exitUsage, "get", "-r", "/frame", "/proc/self/fd/1")
	fifo := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifo, 0o600))
	cluster.MustFail(t, exitUsage, "get", "-r", "/frame", fifo)
	require.Contains(t, cluster.MustFail(t, exitFailure, "get", "/frame", "/dev/fd/900"), "bad file descriptor")
}

func testPathsThroughSymlinks(t *testing.T, cluster *clustertest.Cluster) {
	local := t.TempDir()
	require.NoError(t, errors.Join(
		os.Mkdir(local+"/v1", 0o700), os.Symlink("v1", local+"/latest"), os.Symlink("latest/set", local+"/alias")))
	cluster.MustRun(t, "put", "-r", local, "/asset")
	require.Equal(t, "/asset/v1/set", putContent(t, cluster, "/asset/latest/set", []byte("set")).Path)
	cluster.MustRun(t, "clone", "/asset/latest/set", "/asset/latest/copy")
	require.Len(t, runJSON[[]fileInfo](t, cluster, "ls", "/asset/latest/"), 2)
	requireContent(t, cluster, []byte("set"), "/asset/latest/copy")
	requireContent(t, cluster, []byte("set"), "/asset/alias")
	require.Equal(t, "symlink", runJSON[fileInfo](t, cluster, "stat", "/asset/latest").Type)
	cluster.MustRun(t, "rm", "-r", "/asset/latest/")
	requireContent(t, cluster, []byte("set"), "/asset/v1/set")
}

func testPutOverQuota(t *testing.T, cluster *clustertest.Cluster) {
	cluster.MustRun(t, "mkdir", "/fx")
	cluster.MustRun(t, "quota", "set", "/fx", "1KiB")
	content := bytes.Repeat([]byte("x"), 2000)
	local := writeLocalFile(t, content)
	require.Contains(t, cluster.MustFail(t, exitRefused, "put", local, "/fx/cache"), "would grow by")
	require.Contains(t, cluster.MustFail(t, exitRefused, "put", "-r", filepath.Dir(local), "/fx/tree"), "would grow by")

	command := cluster.NewCommand(t, "put", "-", "/fx/cache")
	command.Stdin = bytes.NewReader(content)
	message := clustertest.RequireExitCode(t, exitRefused, command).Stderr
	recoveryPath := regexp.MustCompile(`/fx/[^"]*recovered[^"]*`).FindString(message)
	require.Empty(t, runJSON[[]fileInfo](t, cluster, "ls", "/fx"))
	cluster.MustFail(t, exitRefused, "restore", recoveryPath)
	cluster.MustRun(t, "quota", "set", "/fx", "none")
	cluster.MustRun(t, "restore", recoveryPath)
	requireContent(t, cluster, content, recoveryPath)
}
