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

// newTestSpool skips the test on a file system without O_TMPFILE.
func newTestSpool(t *testing.T) *spool {
	s := newSpool(t.TempDir(), cowstore.FileInfo{})
	var err error
	if s.file, err = openUnnamedFile(s.directory); err != nil {
		t.Skipf("cannot create an unnamed file: %v", err)
	}
	s.minFreeSize = 0
	t.Cleanup(s.close)
	return &s
}

func TestLocalCopyIsSyncedWithBothOfItsDirectoryEntries(t *testing.T) {
	s := newTestSpool(t)
	calls := synctrace.TraceCalls(t, func() error {
		s.writeAt([]byte("x"), 0)
		_, err := s.saveCopy("file", 1)
		return err
	})
	require.Equal(t, []string{"fsync", "fsync", "fsync"}, calls)
}

// A tree of small files that exceeds a quota leaves a copy of each file.
func TestSmallSpoolChecksFreeSpace(t *testing.T) {
	s := newTestSpool(t)
	s.minFreeSize = math.MaxInt64
	s.writeAt([]byte("x"), 0)
	_, err := s.saveCopy("file", 1)
	require.ErrorContains(t, err, "has less than")
}

func TestRecoveryDirectoryUnderALinkedMountPointIsRefused(t *testing.T) {
	mountPoint, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(mountPoint, link))
	require.ErrorContains(t, checkRecoveryDirectory(Options{Directory: mountPoint, RecoveryDirectory: link}),
		"under the mount point")
	require.ErrorContains(t, checkRecoveryDirectory(Options{Directory: link, RecoveryDirectory: mountPoint}),
		"under the mount point")
}
