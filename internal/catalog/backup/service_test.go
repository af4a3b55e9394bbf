package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestDisablingBackupsIsRefusedUnlessItTakesEffect(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	RegisterCommands(machine)
	database := state.NewDatabase(machine, state.NewLocalLog(machine))
	service := NewService(Options{Scheduler: sched.System, Database: database, LocalDirectory: t.TempDir()})
	_, err = service.handleSetSchedule(t.Context(), &protocol.BackupSchedule{})
	require.ErrorContains(t, err, "upgrade finalize")

	require.NoError(t, database.RaiseLevel(t.Context(), feature.Level2))
	_, err = service.handleSetSchedule(t.Context(), &protocol.BackupSchedule{})
	require.NoError(t, err)
	status, err := service.handleGetStatus(t.Context(), nil)
	require.NoError(t, err)
	require.Nil(t, status.Schedule)
}

func TestBackupOfAnEarlierReleaseMayBeMovedOnceTheLeaderHasSeenIt(t *testing.T) {
	service := NewService(Options{Scheduler: sched.System})
	newest := &protocol.BackupRecord{Path: filepath.Join(t.TempDir(), "1"+fileSuffix)}
	require.ErrorIs(t, service.checkSharedDirectory(newest), os.ErrNotExist)
	require.NoError(t, os.WriteFile(newest.Path, nil, 0o600))
	require.NoError(t, service.checkSharedDirectory(newest))
	require.NoError(t, os.Remove(newest.Path))
	require.NoError(t, service.checkSharedDirectory(newest))
}
