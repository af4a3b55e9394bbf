package cowstore_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestExistingDestinationMatchesErrExist(t *testing.T) {
	clienttest.RunWithFile(t, "/d/file", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		ctx, version := t.Context(), client.PutFile("/taken", nil).Version
		for name, stage := range map[string]func(*cowstore.Transaction) error{
			"Create":  func(tx *cowstore.Transaction) error { return getError(tx.Create(ctx, "/taken")) },
			"Replace": func(tx *cowstore.Transaction) error { return getError(tx.Replace(ctx, "/taken", cowstore.IfAbsent())) },
			"Mkdir":   func(tx *cowstore.Transaction) error { return tx.Mkdir("/d") },
			"Symlink": func(tx *cowstore.Transaction) error { return tx.Symlink("d", "/taken") },
			"Copy":    func(tx *cowstore.Transaction) error { return tx.Copy("/d/file", "/taken") },
			"Rename":  func(tx *cowstore.Transaction) error { return tx.Rename("/d/file", "/taken") },
		} {
			_, err := client.Update(ctx, stage)
			require.ErrorIs(t, err, fs.ErrExist, name)
			require.ErrorIs(t, err, cowstore.ErrConflict, name)
		}
		require.ErrorIs(t, getError(client.CloneDirectory(ctx, "/d", "/taken")), fs.ErrExist)

		for name, stage := range map[string]func(*cowstore.Transaction) error{
			"Remove": func(tx *cowstore.Transaction) error { return tx.Remove("/d/file", cowstore.IfVersion(version)) },
			"Rename": func(tx *cowstore.Transaction) error {
				return tx.Rename("/d/file", "/new", cowstore.SourceVersion(version))
			},
		} {
			_, err := client.Update(ctx, stage)
			require.ErrorIs(t, err, cowstore.ErrConflict, name)
			require.NotErrorIs(t, err, fs.ErrExist, name)
		}
	})
}
