package backup

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Until a schedule is set, the leader writes backups to its own disk, and copies them to block servers. They are not
// logged, and no GC cycle waits for them, because a full disk would then stop reclamation.
const (
	localInterval  = time.Hour
	localKeepCount = 3
)

// localBackup is a file in Options.LocalDirectory.
type localBackup struct {
	path         string
	modifiedTime time.Time
}

func (s *Service) getLocalStatus() *protocol.BackupStatus {
	status := &protocol.BackupStatus{IsLocal: true, Schedule: &protocol.BackupSchedule{
		Directory: s.options.LocalDirectory, Interval: int64(localInterval), KeepCount: localKeepCount,
	}}
	if newest := s.newestLocal.Load(); newest != nil {
		status.Newest, status.Age = &protocol.BackupRecord{Path: newest.path}, int64(s.computeAge(newest))
	}
	return status
}

// computeAge is positive for a time in the future too, so that a step of the clock cannot suspend the backups.
func (s *Service) computeAge(file *localBackup) time.Duration {
	return s.options.Scheduler.WallTime().Sub(file.modifiedTime).Abs()
}

// writeDueLocalBackup reads the directory first, so that a series of restarts does not rotate the older backups out.
func (s *Service) writeDueLocalBackup(ctx context.Context, reader state.Reader) error {
	if err := s.findNewestLocalBackup(); err != nil {
		return err
	}
	status := s.getLocalStatus()
	if !isIntervalOver(status) {
		return nil
	}
	written, err := s.saveBackup(ctx, reader, status.Schedule)
	if err != nil {
		return err
	}
	s.rotateBackups(reader, status.Schedule, written)
	return s.findNewestLocalBackup()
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
