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
			err := partials.addFile(filepath.Join(t.TempDir(), "file"), 0o600, func(partialFile) error { return nil })
			require.NoError(t, err)
		}
		return partials.publishFiles()
	})
	require.Equal(t, []string{"fsync", "fsync", "rename", "rename"}, calls)
}

func TestGetSyncsTheDirectoryAfterTheRename(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		return writeAtomically(filepath.Join(t.TempDir(), "file"), 0o600, func(partialFile) error { return nil })
	})
	require.Equal(t, []string{"fsync", "rename", "fsync"}, calls)
}

func TestGetTreeSyncsEveryChangedDirectory(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		copier, client, _ := newTestCopier(t)
		client.PutFile("/show/shot/file", []byte("content"))
		_, err := copier.GetTree(t.Context(), "/show", filepath.Join(t.TempDir(), "parent", "show"))
		return err
	})
	require.Equal(t, []string{"fsync", "rename", "fsync", "fsync", "fsync", "fsync"}, calls)
}
