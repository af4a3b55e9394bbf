// Package backup copies the catalog to files, on a schedule and on request, and restores it after the loss of
// every replica.
//
// While backups are scheduled, a GC cycle is released only once a backup at or after its revision is durable, so the
// newest backup never references a swept block. docs/operations/backup.md describes the procedures.
package backup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Logger    *slog.Logger
	ClusterID string
	Caller    rpc.Caller
	// ListOtherVoters is that of consensus.Replica. It is nil without replication.
	ListOtherVoters func() []*protocol.CatalogReplica
	// Audit exports the archived audit records. It may be nil.
	Audit *audit.Service
	// LocalDirectory receives the backups until a schedule is set. If it is empty, there are none until then.
	LocalDirectory string
	// ListCommands returns the commands that follow baseIndex in this replica's log. It is nil without replication.
	ListCommands func(baseIndex uint64) ([][]byte, error)
}

// Service is the backup service of one catalog replica.
type Service struct {
	options         Options
	scheduleChanged sched.Signal
	// wakeup follows a change of the schedule and the end of a writer.
	wakeup sched.Signal
	// failure is the error of this term's last scheduled backup, or nil.
	failure atomic.Pointer[error]
	// download is the download in progress, unless a request is reading from it.
	download    atomic.Pointer[download]
	newestLocal atomic.Pointer[localBackup]
	// newestOfReplicas is the result of the leader's last survey, and termStartTime is on the scheduler's clock.
	newestOfReplicas atomic.Pointer[protocol.LocalBackup]
	termStartTime    atomic.Int64
	// job is the last backup that a leader has requested, or nil.
	job        atomic.Pointer[followerJob]
	jobStarted sched.Signal
	// copyCount is the number of block servers that accepted the last local backup that was sent.
	copyCount atomic.Uint32
	// writers are the goroutines that write backups. busyDirectories has the directory of each.
	writers         *sched.Group
	busyDirectories sync.Map
}

// NewService returns a Service. The state machine must have RegisterCommands applied.
func NewService(options Options) *Service {
	if options.ListOtherVoters == nil {
		options.ListOtherVoters = func() []*protocol.CatalogReplica { return nil }
	}
	return &Service{
		options: options, scheduleChanged: sched.NewSignal(), wakeup: sched.NewSignal(), jobStarted: sched.NewSignal(),
		writers: sched.NewGroup(options.Scheduler, 0),
	}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetBackupStatus, s.handleGetStatus)
	rpc.Handle(mux, protocol.SetBackupSchedule, s.handleSetSchedule)
	rpc.HandleWithPayload(mux, protocol.ReadBackup, s.handleRead)
	rpc.Handle(mux, protocol.WriteBackup, s.handleWrite)
	rpc.Handle(mux, protocol.GetLocalBackup, s.handleGetLocal)
}

func (s *Service) handleSetSchedule(ctx context.Context, schedule *protocol.BackupSchedule) (*protocol.Empty, error) {
	if schedule.Directory != "" {
		schedule.Directory = filepath.Clean(schedule.Directory)
		// The read makes the leader, and no other replica, test its directory.
		if err := s.options.Database.Read(ctx, func(state.Reader) error { return validateSchedule(schedule) }); err != nil {
			return nil, err
		}
	}
	defer s.scheduleChanged.Notify()
	defer s.wakeup.Notify()
	s.failure.Store(nil)
	return setScheduleCommand.Propose(ctx, s.options.Database, schedule)
}

// validateSchedule does not create the directory: if a mount is missing, backups must not go to the disk beneath it.
func validateSchedule(schedule *protocol.BackupSchedule) error {
	if schedule.Interval <= 0 || schedule.KeepCount == 0 {
		return errcode.InvalidArgument.Errorf("backup interval=%s and keep=%d must be above 0",
			time.Duration(schedule.Interval), schedule.KeepCount)
	}
	if !filepath.IsAbs(schedule.Directory) {
		return errcode.InvalidArgument.Errorf("backup directory=%q must be an absolute path on the catalog machines",
			schedule.Directory)
	}
	if _, err := os.ReadDir(schedule.Directory); err != nil {
		return errcode.InvalidArgument.Errorf("create or mount the backup directory on every catalog machine: %s",
			err.Error())
	}
	return nil
}

func (s *Service) handleGetStatus(ctx context.Context, _ *protocol.Empty) (*protocol.BackupStatus, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.BackupStatus, error) {
		return s.GetStatus(reader), nil
	})
}

// GetStatus describes the schedule and its newest backup. A failure is known to the leader only.
func (s *Service) GetStatus(reader state.Reader) *protocol.BackupStatus {
	status := &protocol.BackupStatus{
		Schedule: scheduleTable.Get(reader, singletonKey), Newest: newestTable.Get(reader, singletonKey),
	}
	switch {
	case status.Schedule == nil && s.options.LocalDirectory != "":
		status = s.getLocalStatus()
	case status.Schedule.GetDirectory() == "":
		status.Schedule = nil
	case status.Newest != nil:
		status.Newest.Path = filepath.Clean(status.Newest.Path)
		epochCount := namespace.GetEpoch(reader) - status.Newest.Epoch
		status.Age = int64(epochCount) * int64(namespace.GetSettings(reader).EpochInterval)
	}
	if failure := s.failure.Load(); failure != nil && status.Schedule != nil {
		status.Failure = (*failure).Error()
	}
	return status
}

// ReportStatus adds an alert if the last backup failed, or if no backup would survive the cluster's machines.
func (s *Service) ReportStatus(reader state.Reader, cluster *protocol.ClusterStatus) {
	const scheduleCommand = "cowstore catalog backup-schedule --directory DIRECTORY"
	const scheduleRemedy = "mount a network file system on every catalog machine, and run: " + scheduleCommand
	addAlert := func(name, message, remedy string) {
		cluster.Alerts = append(cluster.Alerts, &protocol.Alert{Name: name, Message: message, Remedy: remedy})
	}
	switch status := s.GetStatus(reader); {
	case status.Schedule == nil:
		addAlert("backups_disabled", "the catalog is not backed up: losing its machines loses every file", scheduleRemedy)
	case status.IsLocal && status.Failure != "":
		addAlert("backup_failed", "the catalog backup failed: "+status.Failure, scheduleRemedy)
	case status.IsLocal && s.newestOfReplicas.Load().GetCopyCount() > 0:
		addAlert("backups_local", "the catalog's backups are only on the cluster's own machines", scheduleRemedy)
	case status.IsLocal:
		addAlert("backups_local", "the catalog's backups are only on its own machines: losing those loses every file",
			scheduleRemedy)
	case status.Failure != "":
		addAlert("backup_failed",
			"the catalog backup failed, and deleted space does not return until one succeeds: "+status.Failure,
			fmt.Sprintf("make %s writable on every catalog machine, or run: %s", status.Schedule.Directory, scheduleCommand))
	}
}
