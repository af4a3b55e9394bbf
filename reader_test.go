package cowstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"testing/fstest"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestReaderImplementsTheStandardInterfaces(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		for _, content := range [][]byte{nil, original[:blockSize+100]} {
			info := client.PutFile("/a", content)
			reader := client.MustOpen("/a")
			require.Equal(t, info, reader.Info())
			require.NoError(t, iotest.TestReader(reader, content))
			require.NoError(t, reader.Close())
			require.ErrorIs(t, getError(reader.ReadAt(make([]byte, 1), 0)), fs.ErrClosed)
		}
	})
}

func TestDiffExtentsAndDigestsReadNoFileData(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		before := client.MustOpen("/a")
		client.CommitEdit("/a", 2, patchA)
		patched := client.MustOpen("/a")
		client.CommitEdit("/a", 100, patchB)

		ranges, err := before.Diff(patched)
		require.NoError(t, err)
		require.Equal(t, []cowstore.Range{{Offset: 2 * blockSize, Length: blockSize}}, ranges)
		ranges, err = client.MustOpen("/a").ListExtents()
		require.NoError(t, err)
		require.Equal(t, []cowstore.Range{{Length: 8 * blockSize}, {Offset: 100 * blockSize, Length: blockSize}}, ranges)
		digest, err := patched.ReadDigest(2)
		require.NoError(t, err)
		require.Equal(t, cowstore.ComputeDigest(patchA), digest)
		require.Less(t, client.Statistics().DownloadedBytes, uint64(blockSize))
	})
}

func TestReadDirFollowsPagesWithoutALease(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction := client.MustBegin()
		for index := range 5000 {
			require.NoError(t, transaction.Copy("/a", fmt.Sprintf("/frames/%04d", index)))
		}
		result, err := transaction.Commit(t.Context())
		require.NoError(t, err)

		lister := cluster.Dial(t)
		require.Equal(t, result.Files, collectEntries(t, lister.ReadDir(t.Context(), "/frames")))
		require.Equal(t, map[string]int{"ListDirectory": 2}, lister.Link.TakeCallCounts())
	})
}

func TestFS(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/a", nil)
		client.PutFile("/show/shot/scene.usd", []byte("scene"))
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Mkdir("/empty"), transaction.Symlink("shot/scene.usd", "/show/latest"))
		})
		fileSystem := client.FS(t.Context())
		require.NoError(t, fstest.TestFS(fileSystem, "a", "empty", "show/latest", "show/shot/scene.usd"))

		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Symlink("/show", "/empty/link"), transaction.Symlink("loop", "/loop"))
		})
		for _, name := range []string{"empty/link/latest", "empty/link/shot/scene.usd"} {
			content, err := fs.ReadFile(fileSystem, name)
			require.NoError(t, err)
			require.Equal(t, "scene", string(content))
		}
		require.ErrorIs(t, getError(fileSystem.Open("empty/link/missing")), fs.ErrNotExist)
		require.ErrorIs(t, getError(fileSystem.Open("loop")), cowstore.ErrLimitExceeded)
	})
}
