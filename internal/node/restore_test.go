package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

func TestRestoreOmitsCommandsThatAWitnessContradicts(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	membership := &consensuspb.Membership{Witnesses: []*consensuspb.Witness{{Name: "node", Address: "node"}}}
	machine.Apply(1, [][]byte{nil}, consensuspb.EncodeMetadata(1, membership))

	// Term 2 has the entries from index 2. Term 3 has overwritten those from index 4.
	mux, command := &rpc.Mux{}, state.EncodeNoOp()
	backup.NewService(backup.Options{
		Scheduler: sched.System, Database: state.NewDatabase(machine, nil), Logger: slog.New(slog.DiscardHandler),
		ListCommands: func(uint64) ([][]byte, error) { return [][]byte{nil, command, command, command}, nil },
	}).RegisterHandlers(mux)
	rpc.Handle(mux, protocol.SyncWitness, func(
		context.Context, *protocol.SyncWitnessRequest,
	) (*protocol.WitnessState, error) {
		return &protocol.WitnessState{TermStarts: []*protocol.TermStart{{Term: 2, Index: 2}, {Term: 3, Index: 4}}}, nil
	})
	network := rpctest.NewNetwork()
	network.Attach("node", mux)
	options := RestoreOptions{
		BackupPath: filepath.Join(t.TempDir(), "backup"), Force: true,
		Client: backup.Client{Caller: network.NewCaller(rpc.Peer{Role: rpc.RoleAdmin}), Timeout: time.Minute},
	}
	var content bytes.Buffer
	_, err = options.Client.Download(t.Context(), "node", true, &content)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(options.BackupPath, content.Bytes(), 0o600))

	options.Client.Caller = network.NewCaller(rpc.Peer{Role: rpc.RoleServer})
	var result RestoreResult
	require.NoError(t, result.loadBackup(machine, config.Catalog{}, options.BackupPath))
	require.NoError(t, result.surveyServers(t.Context(), machine, config.Catalog{}, options))
	revision, _ := machine.GetApplied()
	require.EqualValues(t, 3, revision)
	require.Equal(t, revision, result.Header.Revision)
}
