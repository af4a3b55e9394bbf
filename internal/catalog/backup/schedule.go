package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	fileSuffix = ".backup"
	// minPollInterval bounds the rate of retries when epochs are short.
	minPollInterval = time.Second
)

// RunLeader writes the scheduled backups, and ends abandoned downloads, until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.failure.Store(nil)
	defer func() { s.download.Swap(nil).close() }()
	for ctx.Err() == nil {
		var epochInterval time.Duration
		err := s.options.Database.ReadLocal(func(reader state.Reader) error {
			epochInterval = namespace.GetSettings(reader).EpochInterval
			return s.writeDueBackup(ctx, reader)
		})
		if err == nil {
			s.failure.Store(nil)
		} else if s.failure.Swap(&err) == nil && ctx.Err() == nil {
			s.options.Logger.Error("catalog backup failed", "error", err)
		}
		s.closeIdleDownload()
		s.options.Scheduler.Wait(ctx, s.scheduleChanged, max(epochInterval, minPollInterval))
	}
}

// writeDueBackup also writes a backup when a GC cycle waits for one, so that a long interval does not
// delay reclamation.
func (s *Service) writeDueBackup(ctx context.Context, reader state.Reader) error {
	status := s.GetStatus(reader)
	schedule := status.Schedule
	if schedule == nil ||
		status.Newest != nil && status.Age < schedule.Interval && !gc.IsWaitingForBackup(reader) {
		return nil
	}
	// Names sort by revision, whatever the clocks did.
	name := fmt.Sprintf("%s%020d-%s%s", s.getFilePrefix(), reader.Revision(),
		s.options.Scheduler.WallTime().UTC().Format("20060102T150405Z"), fileSuffix)
	written := &protocol.BackupRecord{
		Path: filepath.Join(schedule.Directory, name), Revision: reader.Revision(), Epoch: namespace.GetEpoch(reader),
	}
	err := atomicfile.Save(written.Path, func(output io.Writer) error { return s.writeBackup(ctx, output, reader) })
	if err != nil {
		return err
	}
	if _, err := recordBackupCommand.Propose(ctx, s.options.Database, written); err != nil {
		return err
	}
	s.options.Logger.Info("wrote catalog backup", "path", written.Path, "revision", written.Revision)
	if err := s.deleteOldFiles(schedule, name); err != nil {
		s.options.Logger.Warn("old catalog backups were not deleted", "error", err)
	}
	return nil
}

// getFilePrefix lets clusters share a directory.
func (s *Service) getFilePrefix() string { return "catalog-" + s.options.ClusterID + "-" }

// deleteOldFiles deletes the surplus backups that precede newestName, and the temporary files of interrupted ones.
func (s *Service) deleteOldFiles(schedule *protocol.BackupSchedule, newestName string) error {
	entries, err := os.ReadDir(schedule.Directory)
	keptCount := uint32(1)
	for _, entry := range slices.Backward(entries) {
		name, isTemporary := strings.CutPrefix(entry.Name(), ".")
		switch {
		case !strings.HasPrefix(name, s.getFilePrefix()) || name >= newestName:
		case !isTemporary && !strings.HasSuffix(name, fileSuffix):
		case !isTemporary && keptCount < schedule.KeepCount:
			keptCount++
		default:
			err = errors.Join(err, os.Remove(filepath.Join(schedule.Directory, entry.Name())))
		}
	}
	return err
}
