package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedStatKeepsTheQuarantinedState(t *testing.T) {
	kept := quarantine(filepath.Join(t.TempDir(), "divergent"))
	require.NoError(t, os.Mkdir(string(kept), 0o700))
	require.NoError(t, os.Symlink(kept.getPendingPath(), kept.getPendingPath()))
	require.ErrorIs(t, kept.finishMove(), syscall.ELOOP)
	require.DirExists(t, string(kept))
}
