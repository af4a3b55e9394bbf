package backup

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Until a schedule is set, a replica writes backups to its own disk, and copies them to block servers. They are not
// logged, and no GC cycle waits for them, because a full disk would then stop reclamation.
const (
	localInterval  = time.Hour
	localKeepCount = 3
	// absentVoterWait is how long a new leader waits for a voter that may have the newest backup.
	absentVoterWait = 5 * time.Minute
)

// localBackup is a file in Options.LocalDirectory.
type localBackup struct {
	path         string
	modifiedTime time.Time
}

func (s *Service) getLocalSchedule() *protocol.BackupSchedule {
	return &protocol.BackupSchedule{
		Directory: s.options.LocalDirectory, Interval: int64(localInterval), KeepCount: localKeepCount,
	}
}

func (s *Service) getLocalStatus() *protocol.BackupStatus {
	status := &protocol.BackupStatus{IsLocal: true, Schedule: s.getLocalSchedule()}
	if newest := s.newestOfReplicas.Load(); newest.GetPath() != "" {
		status.Newest, status.Age = &protocol.BackupRecord{Path: newest.Path}, newest.Age
	}
	return status
}

// computeAge is positive for a time in the future too, so that a step of the clock cannot suspend the backups.
func (s *Service) computeAge(file *localBackup) time.Duration {
	return s.options.Scheduler.WallTime().Sub(file.modifiedTime).Abs()
}

// writeDueLocalBackup reads the replicas' directories first, so that neither a restart nor an election causes a backup.
func (s *Service) writeDueLocalBackup(ctx context.Context, reader state.Reader) error {
	isComplete, err := s.surveyLocalBackups(ctx, reader)
	isWaiting := !isComplete && s.options.Scheduler.Now() < time.Duration(s.termStartTime.Load())+absentVoterWait
	if err != nil || isWaiting || !isIntervalOver(s.getLocalStatus()) {
		return err
	}
	if s.delegateBackup(ctx, reader, func(*protocol.BackupRecord) error { return nil }) == nil {
		if _, err := s.writeLocalBackup(ctx, reader, new(atomic.Uint64)); err != nil {
			return err
		}
	}
	_, err = s.surveyLocalBackups(ctx, reader)
	return err
}

// surveyLocalBackups updates newestOfReplicas, and reports whether every voter has answered.
func (s *Service) surveyLocalBackups(ctx context.Context, reader state.Reader) (isComplete bool, err error) {
	newest, err := s.handleGetLocal(ctx, nil)
	if err != nil {
		return false, err
	}
	followers := s.listFollowers(reader)
	isComplete = len(followers) == len(s.options.ListOtherVoters()) || state.GetLevel(reader) < feature.Level3
	for _, follower := range followers {
		// The wait ends a step of the leader's task, so that silent followers do not count as its stall.
		_ = sched.Sleep(ctx, s.options.Scheduler, 0)
		callContext, cancel := s.options.Scheduler.WithTimeout(ctx, surveyCallTimeout)
		other, err := protocol.GetLocalBackup.Call(callContext, s.options.Caller, follower.Address, &protocol.Empty{})
		cancel()
		if isComplete = isComplete && err == nil; other.GetPath() != "" && (newest.Path == "" || other.Age < newest.Age) {
			newest = other
		}
	}
	s.newestOfReplicas.Store(newest)
	return isComplete, nil
}

func (s *Service) handleGetLocal(context.Context, *protocol.Empty) (*protocol.LocalBackup, error) {
	if err := s.findNewestLocalBackup(); err != nil {
		return nil, err
	}
	newest := s.newestLocal.Load()
	if newest == nil {
		return &protocol.LocalBackup{}, nil
	}
	return &protocol.LocalBackup{
		Path: newest.path, Age: int64(s.computeAge(newest)), CopyCount: s.copyCount.Load(),
	}, nil
}

func (s *Service) writeLocalBackup(
	ctx context.Context, reader state.Reader, processedBytes *atomic.Uint64,
) (*protocol.BackupRecord, error) {
	written, err := s.saveBackup(ctx, reader, s.getLocalSchedule(), processedBytes)
	if err != nil {
		return nil, err
	}
	s.rotateBackups(reader, s.getLocalSchedule(), written)
	return written, s.findNewestLocalBackup()
}

// findNewestLocalBackup updates newestLocal.
func (s *Service) findNewestLocalBackup() error {
	if err := os.MkdirAll(s.options.LocalDirectory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.options.LocalDirectory)
	var newest *localBackup
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), formatFilePrefix(s.options.ClusterID)) {
			file := &localBackup{filepath.Join(s.options.LocalDirectory, entry.Name()), info.ModTime()}
			if newest == nil || s.computeAge(file) < s.computeAge(newest) {
				newest = file
			}
		}
	}
	s.newestLocal.Store(newest)
	return err
}
