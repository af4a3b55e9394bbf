package spool

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func newTestSpool(t *testing.T) *Spool {
	s := NewDirectory(t.TempDir(), "").NewSpool(cowstore.FileInfo{Path: "/file"})
	s.directory.minFreeSize = 0
	t.Cleanup(s.Close)
	return &s
}

func TestLocalCopyIsSyncedWithBothOfItsDirectoryEntries(t *testing.T) {
	s := newTestSpool(t)
	calls := synctrace.TraceCalls(t, func() error {
		s.WriteAt([]byte("x"), 0)
		_, err := s.saveCopy("file")
		return err
	})
	require.Equal(t, []string{"rename", "fsync", "fsync", "fsync"}, calls)
}

// A tree of small files that exceeds a quota leaves a copy of each file.
func TestSmallSpoolChecksFreeSpace(t *testing.T) {
	s := newTestSpool(t)
	s.directory.minFreeSize = math.MaxInt64
	s.WriteAt([]byte("x"), 0)
	_, err := s.saveCopy("file")
	require.ErrorContains(t, err, "has less than")
}
