package atomicfile

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func TestSaveSyncsBeforeAndAfterTheRename(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		return Save(filepath.Join(t.TempDir(), "file"), func(io.Writer) error { return nil })
	})
	require.Equal(t, []string{"fsync", "rename", "fsync"}, calls)
}

func TestSaveReplacesOnlyRegularFiles(t *testing.T) {
	link, fifo := filepath.Join(t.TempDir(), "stdout"), filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, os.Symlink("/proc/self/fd/1", link))
	require.NoError(t, syscall.Mkfifo(fifo, 0o600))
	for _, path := range []string{link, fifo} {
		require.ErrorContains(t, Save(path, func(io.Writer) error { return nil }), "not a regular file")
	}
}
