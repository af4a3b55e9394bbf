package operations_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestPutRepairsUndetectedDamageInALargeFile(t *testing.T) {
	f := startFixture(t, 3)
	localPath, content := filepath.Join(t.TempDir(), "file"), clustertest.GenerateContent(4*clustertest.BlockSize)
	require.NoError(t, errors.Join(os.WriteFile(localPath, content, 0o600), os.Truncate(localPath, 1<<30)))
	f.MustRun(t, "put", localPath, "/file")
	for _, index := range []int{1, 3} {
		require.Equal(t, 3, f.CorruptCopies(t, content[index*clustertest.BlockSize:][:clustertest.BlockSize]))
	}
	f.MustRun(t, "put", "--force", localPath, "/file")
	reader, err := f.Dial(t).Open(t.Context(), "/file")
	require.NoError(t, err)
	defer reader.Close()
	stored := make([]byte, len(content))
	_, err = reader.ReadAt(stored, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, stored))
}

func TestLostBlockIsCorruptOnlyWhileAllReplicasAnswer(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 2)
	require.Equal(t, 3, f.CorruptCopies(t, f.contents["/file"][:clustertest.BlockSize]))
	reader, err := f.Dial(t).Open(t.Context(), "/file")
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, cowstore.ErrCorrupt)

	f.killNodes(f.listNodes(blockServerRole)[0])
	require.Contains(t, f.MustFail(t, exitRefused, "get", "/file", "-", "--timeout", "10s"), "no replica served block")
}

func TestNodesShareAFileSystemThatFills(t *testing.T) {
	t.Parallel()
	directory, options := t.TempDir(), clustertest.NewOptions()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=256m"); err != nil {
		t.Skipf("this test needs to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	options.BlockServerCount = 4
	_, err := devcluster.Create(directory, clustertest.Executable, options)
	require.NoError(t, err)
	f := &fixture{clustertest.Open(t, directory), t, map[string][]byte{}}
	require.NoError(t, f.Up(t.Context()))
	f.putFile("/kept", 20)

	localPath := filepath.Join(t.TempDir(), "content")
	require.NoError(t, os.WriteFile(localPath, clustertest.GenerateContent(8<<20), 0o600))
	requireRefusalAndRecovery := func(deletedPaths ...string) {
		var result clustertest.Result
		for index := 0; result.ExitCode == 0; index++ {
			result = f.Run(t, "put", localPath, fmt.Sprint(deletedPaths[0], ".", index))
		}
		require.Equal(t, exitRefused, result.ExitCode)
		require.Contains(t, result.Stderr, "the cluster is full")
		f.requireContent("/kept")
		f.MustRun(t, append([]string{"rm"}, deletedPaths...)...)
		waitUntil(t, "uploads resume", func() bool { return f.Run(t, "put", localPath, deletedPaths[0]).ExitCode == 0 })
	}
	for _, path := range []string{"/a", "/b", "/c", "/d", "/e"} {
		f.MustRun(t, "put", localPath, path)
	}
	requireRefusalAndRecovery("/a", "/b")

	// Another program takes the reserve too.
	f.MustRun(t, "gc", "run", "--wait")
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 256<<20), 0o600), unix.ENOSPC)
	requireRefusalAndRecovery("/c", "/d", "/e")
	f.WaitUntilHealthy(t)
	f.MustRun(t, "verify", "--data")
}
