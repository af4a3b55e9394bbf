package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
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
	checkDirectory := func(separator string, modifiedTime time.Time) error {
		require.NoError(t, os.Chtimes(directory, modifiedTime, modifiedTime))
		return service.checkSharedDirectory(&protocol.BackupRecord{Path: directory + separator + name})
	}
	require.NoError(t, checkDirectory("/", writeTime))
	require.ErrorIs(t, checkDirectory("/", writeTime.Add(-time.Hour)), os.ErrNotExist)
	require.ErrorIs(t, checkDirectory(markedSeparator, writeTime), os.ErrNotExist)
}
