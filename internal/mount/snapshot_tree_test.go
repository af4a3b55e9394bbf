package mount

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestLiveMountReleasesAnIdleSnapshot(t *testing.T) {
	const filePath = "/show/shot/file"
	clienttest.RunWithFile(t, filePath, nil, func(t *testing.T, c *clienttest.Cluster, writer *clienttest.Client) {
		client := c.Dial(t)
		root, err := client.Stat(t.Context(), "/show/shot")
		require.NoError(t, err)
		options := Options{Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Timeout: time.Minute}
		fs := newFileSystem(t.Context(), client.Client, root, options)
		router := &snapshotRouter{newSupervisor(fs, fs.volume, options), newSnapshotHandler(fs.volume, nil, options)}
		lookUp := func(parentID uint64, name string, expected fuse.Status) uint64 {
			var out fuse.EntryOut
			require.Equal(t, expected, router.Lookup(nil, &fuse.InHeader{NodeId: parentID}, name, &out), name)
			require.Equal(t, expected.Ok(), out.NodeId != 0, name)
			return out.NodeId
		}
		_, err = writer.CreateSnapshot(t.Context(), "/show", "daily", cowstore.SnapshotOptions{})
		require.NoError(t, err)
		past := lookUp(lookUp(fuse.FUSE_ROOT_ID, ".cowstore-snapshots", fuse.OK), "daily", fuse.OK)
		removed := writer.MustUpdate(func(transaction *cowstore.Transaction) error {
			require.NoError(t, transaction.Rename("/show/shot", "/show/renamed"))
			require.NoError(t, transaction.Rename("/show", "/archive"))
			return transaction.Remove("/archive/renamed/file")
		})

		time.Sleep(2 * snapshotIdleTimeout)
		lookUp(past, "file", fuse.OK)
		require.NoError(t, writer.RemoveSnapshot(t.Context(), "/archive", "daily"))
		time.Sleep(24 * time.Hour)
		require.True(t, c.IsPurged(uint64(removed.Version)))
		lookUp(past, "file", fuse.Status(syscall.ESTALE))
	})
}
