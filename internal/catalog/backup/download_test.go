package backup

import (
	"io"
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
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestDownloadReportsMissingAuditRecords(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	database, directory := state.NewDatabase(machine, state.NewLocalLog(machine)), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000000000000-00000000.v1.gz"), []byte("corrupt"), 0o600))
	auditService := audit.NewService(sched.System, database, nil)
	auditService.NewArchiver(audit.ArchiverOptions{
		Directory: directory, ListOtherVoters: func() []*protocol.CatalogReplica { return nil },
	})
	service := NewService(Options{
		Scheduler: sched.System, Database: database, Logger: slog.New(slog.DiscardHandler), Audit: auditService,
		ListCommands: func(uint64) ([][]byte, error) { return [][]byte{{0}}, nil },
	})
	mux, network := &rpc.Mux{}, rpctest.NewNetwork()
	rpc.HandleWithPayload(mux, protocol.ReadBackup, service.handleRead)
	network.Attach("catalog", mux)

	client := Client{Caller: network.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}), Timeout: time.Hour}
	missing, err := client.Download(t.Context(), "catalog", true, io.Discard)
	require.NoError(t, err)
	require.Len(t, missing, 1)
	require.Equal(t, [2]uint64{1, 1<<14 - 1}, [2]uint64{missing[0].First, missing[0].Last})
}
