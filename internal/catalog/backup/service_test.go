package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestBackupOfAnEarlierReleaseMayBeMovedOnceTheLeaderHasSeenIt(t *testing.T) {
	service := NewService(Options{Scheduler: sched.System})
	newest := &protocol.BackupRecord{Path: filepath.Join(t.TempDir(), "1"+fileSuffix)}
	require.ErrorIs(t, service.checkSharedDirectory(newest), os.ErrNotExist)
	require.NoError(t, os.WriteFile(newest.Path, nil, 0o600))
	require.NoError(t, service.checkSharedDirectory(newest))
	require.NoError(t, os.Remove(newest.Path))
	require.NoError(t, service.checkSharedDirectory(newest))
}

func TestBackupOfAnEarlierReleaseMayBeMovedBeforeTheUpgrade(t *testing.T) {
	const name = "catalog-c-1-20260102T030405Z" + fileSuffix
	writeTime := time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	service, directory := NewService(Options{Scheduler: sched.System}), t.TempDir()
	record := &protocol.BackupRecord{Path: filepath.Join(directory, name)}
	checkDirectory := func(record *protocol.BackupRecord, modifiedTime time.Time) error {
		require.NoError(t, os.Chtimes(directory, modifiedTime, modifiedTime))
		return service.checkSharedDirectory(record)
	}
	require.NoError(t, checkDirectory(record, writeTime))
	require.ErrorIs(t, checkDirectory(record, writeTime.Add(-time.Hour)), os.ErrNotExist)
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		marked := newMarkedRecord(record, level)
		require.Equal(t, level == feature.Level3, marked.Path == record.Path)
		require.ErrorIs(t, checkDirectory(marked, writeTime), os.ErrNotExist)
	}
}
