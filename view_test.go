package cowstore_test

import (
	"io"
	"io/fs"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// openSnapshotOfShot returns a view in which /shot has the file d/a, with the content original, and a link to it.
func openSnapshotOfShot(t *testing.T, client *clienttest.Client) *cowstore.View {
	_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
		require.NoError(t, transaction.Rename("/a", "/shot/d/a", cowstore.WithExtendedAttribute("user.a", []byte("old"))))
		return transaction.Symlink("d/a", "/shot/link")
	})
	require.NoError(t, err)
	_, err = client.CreateSnapshot(t.Context(), "/shot", "v1", cowstore.SnapshotOptions{})
	require.NoError(t, err)
	view, err := client.OpenSnapshot(t.Context(), "/shot/d", "v1")
	require.NoError(t, err)
	return view
}

func TestOpenViewOutlastsItsSnapshotAndItsDirectory(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		view := openSnapshotOfShot(t, client)
		require.NoError(t, client.RemoveSnapshot(t.Context(), "/shot", "v1"))
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Remove("/shot", cowstore.Recursive())
		})
		require.NoError(t, err)
		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)

		shot, err := fs.Sub(view.FS(t.Context()), "shot")
		require.NoError(t, err)
		require.NoError(t, fstest.TestFS(shot, "d/a", "link"))
		page, err := view.ListPage(t.Context(), "/shot/d", nil)
		require.NoError(t, err)
		require.Equal(t, map[string][]byte{"user.a": []byte("old")}, page.Entries[0].ExtendedAttributes)
		reader, err := page.Entries[0].Open(t.Context())
		require.NoError(t, err)
		require.NoError(t, view.Close())
		_, err = page.Entries[0].Open(t.Context())
		require.ErrorIs(t, err, fs.ErrClosed)

		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, original, content)
		require.NoError(t, reader.Close())
		requireNoGarbage(t, cluster, client)
	})
}

func TestRestoreOfAFileBringsBackItsAttributes(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		view := openSnapshotOfShot(t, client)
		defer view.Close()
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			_, err := transaction.Create(t.Context(), "/shot/d/a", cowstore.Force(), cowstore.WithMode(0o600),
				cowstore.WithExtendedAttribute("user.b", nil), cowstore.WithExtendedAttribute("user.a", []byte("new")))
			return err
		})
		require.NoError(t, err)
		_, err = view.Clone(t.Context(), "/shot/d/a", "/shot/d/a")
		require.ErrorIs(t, err, fs.ErrExist)
		for _, path := range []string{"/shot/d/a", "/shot/link"} {
			_, err = view.Restore(t.Context(), path)
			require.NoError(t, err)
		}
		for difference, err := range view.DiffTrees(t.Context(), "/shot", "/shot") {
			require.Fail(t, "the trees differ", "%v, %v", difference, err)
		}
	})
}
