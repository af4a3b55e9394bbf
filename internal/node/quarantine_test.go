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
	statFile = func(string) (os.FileInfo, error) { return nil, syscall.EIO }
	defer func() { statFile = os.Stat }()
	require.ErrorIs(t, kept.finishMove(), syscall.EIO)
	require.DirExists(t, string(kept))
}
