package gc

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// deposedLog loses its leadership after each proposal.
type deposedLog struct{ state.Log }

func (deposedLog) ReadBarrier(context.Context) error { return errcode.NotLeader }

func TestConfigurationSucceedsIfTheTermEndsAfterItsCommit(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	namespace.RegisterCommands(machine)
	RegisterCommands(machine)
	log := state.NewLocalLog(machine)
	require.NoError(t, namespace.Initialize(t.Context(), state.NewDatabase(machine, log), settings.Default()))
	service := NewService(Options{Database: state.NewDatabase(machine, deposedLog{log})})
	status, err := service.handleConfigure(t.Context(), &protocol.ConfigureGCRequest{Paused: new(true)})
	require.NoError(t, err)
	require.True(t, status.Paused)
}
