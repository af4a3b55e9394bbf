package mount

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func newTestSpool(t *testing.T) *spool {
	s := newSpoolDirectory(Options{RecoveryDirectory: t.TempDir()}).newSpool(cowstore.FileInfo{Path: "/file"})
	s.directory.minFreeSize = 0
	t.Cleanup(s.close)
	return &s
}

func TestLocalCopyIsSyncedWithBothOfItsDirectoryEntries(t *testing.T) {
	s := newTestSpool(t)
	calls := synctrace.TraceCalls(t, func() error {
		s.writeAt([]byte("x"), 0)
		_, err := s.saveCopy("file")
		return err
	})
	require.Equal(t, []string{"rename", "fsync", "fsync", "fsync"}, calls)
}

// A tree of small files that exceeds a quota leaves a copy of each file.
func TestSmallSpoolChecksFreeSpace(t *testing.T) {
	s := newTestSpool(t)
	s.directory.minFreeSize = math.MaxInt64
	s.writeAt([]byte("x"), 0)
	_, err := s.saveCopy("file")
	require.ErrorContains(t, err, "has less than")
}

func TestRecoveryDirectoryUnderALinkedMountPointIsRefused(t *testing.T) {
	mountPoint, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(mountPoint, link))
	for directory, recoveryDirectory := range map[string]string{mountPoint: link, link: mountPoint} {
		_, err := resolveRecoveryDirectory(Options{Directory: directory, RecoveryDirectory: recoveryDirectory})
		require.ErrorContains(t, err, "under the mount point")
	}
}
