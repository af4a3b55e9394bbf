package mirror_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfTheSourceDoesNotRevertTheDestination(t *testing.T) {
	t.Parallel()
	a := startSite(t, filepath.Join(t.TempDir(), "a.toml"), "read", 1, 3)
	b := startSite(t, filepath.Join(t.TempDir(), "b.toml"), "write", 1, 3)
	backupPath := filepath.Join(t.TempDir(), "backup")
	a.putText(t, "/show/scene", "before the backup")
	a.MustRun(t, "catalog", "backup", backupPath)
	a.putText(t, "/show/scene", "after the backup")
	a.MustRun(t, "snapshot", "create", "/show", "approved")
	a.MustRun(t, listMirrorArguments("run", a, b)...)

	replica, err := a.GetNode("catalog-1")
	require.NoError(t, err)
	require.NoError(t, a.KillNode(t.Context(), replica.Name))
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	a.MustRun(t, "catalog", "restore", backupPath, "--dir", filepath.Dir(a.AdminConfigPath()))
	require.NoError(t, a.Up(t.Context()))

	require.Contains(t, a.MustFail(t, exitConflict, listMirrorArguments("run", a, b)...), "restored from a backup")
	b.requireText(t, "after the backup", "/show/scene")
	b.requireText(t, "after the backup", "/show/scene", "--snapshot", "approved")
	a.MustRun(t, listMirrorArguments("run", a, b, "--overwrite")...)
	b.requireText(t, "before the backup", "/show/scene")
	a.MustRun(t, listMirrorArguments("run", a, b)...)
}
