package transfer

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func TestDownloadsAreSyncedBeforeTheirRenames(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		var partials partialSet
		for range 2 {
			_, err := partials.createFile(filepath.Join(t.TempDir(), "file"), 0o600)
			require.NoError(t, err)
		}
		return partials.publishFiles()
	})
	require.Equal(t, []string{"fsync", "fsync", "rename", "rename"}, calls)
}
