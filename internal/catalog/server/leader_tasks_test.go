package server

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

// leaderFixture is a replica that leads in every term. It is its own Log, scheduler and log handler.
type leaderFixture struct {
	state.Log
	sched.Scheduler
	slog.Handler
	t           *testing.T
	server      *Server
	admin       *catalogclient.Client
	term        atomic.Pointer[context.Context]
	endTerm     context.CancelFunc
	clockOffset atomic.Int64
	// shouldBlockWriter makes the next backup's goroutine block until the test ends, as a system call would.
	shouldBlockWriter atomic.Bool
}

func (f *leaderFixture) Now() time.Duration {
	return f.Scheduler.Now() + time.Duration(f.clockOffset.Load())
}

func (f *leaderFixture) ReportStatus(*protocol.ClusterStatus) {}

func (f *leaderFixture) WaitForLeadership(ctx context.Context) (context.Context, error) {
	return *f.term.Load(), ctx.Err()
}

func (f *leaderFixture) Enabled(context.Context, slog.Level) bool { return true }

func (f *leaderFixture) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "wrote catalog backup" && f.shouldBlockWriter.Swap(false) {
		<-f.t.Context().Done()
	}
	return nil
}

func (f *leaderFixture) beginTerm() {
	term, cancel := context.WithCancel(f.t.Context())
	f.term.Store(&term)
	f.endTerm()
	f.endTerm = cancel
}

func startLeader(t *testing.T, additionalTasks ...*leaderTask) *leaderFixture {
	t.Parallel()
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	RegisterCommands(machine)
	f := &leaderFixture{Log: state.NewLocalLog(machine), Scheduler: sched.System, t: t, endTerm: func() {}}
	network, mux := rpctest.NewNetwork(), &rpc.Mux{}
	f.admin = catalogclient.New(f, network.NewCaller(rpc.Peer{Role: rpc.RoleAdmin}), []string{"catalog"}, time.Minute)
	f.server = New(Options{
		Scheduler: f, Logger: slog.New(f), Machine: machine, Log: f, Catalog: f.admin,
		LocalBackupDirectory: t.TempDir(),
	})
	initial := settings.Default()
	initial.EpochInterval = 100 * time.Millisecond
	require.NoError(t, namespace.Initialize(t.Context(), f.server.Database, initial))
	f.server.tasks = append(f.server.tasks, additionalTasks...)
	f.server.RegisterHandlers(mux)
	network.Attach("catalog", mux)
	f.beginTerm()
	var group sync.WaitGroup
	group.Go(func() { f.server.Run(t.Context()) })
	t.Cleanup(func() {
		group.Wait()
		require.NoError(t, machine.Close())
	})
	return f
}

func callLeader[Request, Response any](
	f *leaderFixture, method rpc.Method[Request, Response], request *Request,
) *Response {
	response, err := catalogclient.Call(f.t.Context(), f.admin, method, request)
	require.NoError(f.t, err)
	return response
}

func (f *leaderFixture) getStatus() *protocol.ClusterStatus {
	return callLeader(f, protocol.GetStatus, &protocol.Empty{})
}

func (f *leaderFixture) waitUntil(condition func() bool) {
	f.t.Helper()
	testwait.Until(f.t, time.Minute, 10*time.Millisecond, condition, func() any { return f.getStatus() })
}

func (f *leaderFixture) listAlerts(name string) []*protocol.Alert {
	return slices.DeleteFunc(f.getStatus().Alerts, func(alert *protocol.Alert) bool { return alert.Name != name })
}

func (f *leaderFixture) waitForStall(taskName string) {
	f.waitUntil(func() bool {
		f.clockOffset.Add(int64(time.Second))
		alerts := f.listAlerts("leader_task_stalled")
		return len(alerts) == 1 && alerts[0].Critical && strings.Contains(alerts[0].Message, taskName)
	})
}

func (f *leaderFixture) waitForBackup() (status *protocol.BackupStatus) {
	f.waitUntil(func() bool {
		status = callLeader(f, protocol.GetBackupStatus, &protocol.Empty{})
		return status.Newest != nil
	})
	require.FileExists(f.t, status.Newest.Path)
	return status
}

func (f *leaderFixture) scheduleBackups(directory string) {
	callLeader(f, protocol.SetBackupSchedule,
		&protocol.BackupSchedule{Directory: directory, Interval: int64(time.Hour), KeepCount: 1})
}

func TestBlockedTaskRaisesAnAlertAndDelaysNoTerm(t *testing.T) {
	f := startLeader(t, newLeaderTask("blocked", func(context.Context) { <-t.Context().Done() }))
	f.waitForStall("blocked")
	f.beginTerm()
	getEpoch := func() uint64 { return callLeader(f, protocol.OpenLease, &protocol.ClientInfo{}).Epoch }
	firstEpoch := getEpoch()
	f.waitUntil(func() bool { return getEpoch() > firstEpoch+1 })
}

func TestBlockedBackupRaisesAnAlertUntilTheDirectoryChanges(t *testing.T) {
	f := startLeader(t)
	f.waitForBackup()
	f.shouldBlockWriter.Store(true)
	f.scheduleBackups(t.TempDir())
	f.waitUntil(func() bool { return !f.shouldBlockWriter.Load() })
	f.beginTerm()
	f.waitForStall("backup")
	f.scheduleBackups(t.TempDir())
	f.waitForBackup()
	f.waitUntil(func() bool { return len(f.listAlerts("leader_task_stalled")) == 0 })
}

func TestBackupsAreLocalUntilScheduledOrDisabled(t *testing.T) {
	f := startLeader(t)
	require.True(t, f.waitForBackup().IsLocal)
	require.False(t, f.listAlerts("backups_local")[0].Critical)
	f.scheduleBackups(t.TempDir())
	require.False(t, f.waitForBackup().IsLocal)
	require.Empty(t, f.listAlerts("backups_local"))
	f.scheduleBackups("")
	require.Nil(t, callLeader(f, protocol.GetBackupStatus, &protocol.Empty{}).Schedule)
	require.Len(t, f.listAlerts("backups_disabled"), 1)
}
