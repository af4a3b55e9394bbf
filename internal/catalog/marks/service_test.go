package marks

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The tests of the protocol are in test/mountcache.

func TestLevel2RefusesCachesAndLogsNothing(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	RegisterCommands(machine)
	database := state.NewDatabase(machine, state.NewLocalLog(machine))
	require.NoError(t, database.RaiseLevel(t.Context(), feature.Level2))
	service := NewService(Options{Scheduler: sched.System, Database: database, Logger: slog.New(slog.DiscardHandler)})
	service.leadership.Store(new(t.Context()))
	initialIndex, _ := machine.GetApplied()

	_, err = service.RenewProxyCache(t.Context(), &protocol.CacheRenewal{})
	require.ErrorContains(t, err, "the cache of a mount")
	require.NoError(t, service.expireMarks(t.Context()))
	index, _ := machine.GetApplied()
	require.Equal(t, initialIndex, index)

	require.NoError(t, database.RaiseLevel(t.Context(), feature.Level3))
	grant, err := service.RenewProxyCache(t.Context(), &protocol.CacheRenewal{})
	require.NoError(t, err)
	require.True(t, grant.HasLease)
}
