package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/atomicfile/synctrace"
)

func TestDownloadIsSyncedBeforeItsRename(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		return writeAtomically(filepath.Join(t.TempDir(), "file"), 0o600, func(*os.File) error { return nil })
	})
	require.Equal(t, []string{"fsync", "rename"}, calls)
}
