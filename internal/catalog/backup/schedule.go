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
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	fileSuffix     = ".backup"
	fileTimeLayout = "20060102T150405Z"
	// minPollInterval bounds the rate of retries when epochs are short.
	minPollInterval = time.Second
)

// RunLeader writes the scheduled backups until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.failure.Store(nil)
	for ctx.Err() == nil {
		directory, pollInterval := s.readSchedule()
		if directory != "" {
			s.startWriter(ctx, directory)
			s.waitForWriter(ctx, directory)
		}
		s.options.Scheduler.Wait(ctx, s.scheduleChanged, pollInterval)
	}
}

func (s *Service) readSchedule() (directory string, pollInterval time.Duration) {
	pollInterval = minPollInterval
	_ = s.options.Database.ReadLocal(func(reader state.Reader) error { // The next poll repeats a failed read.
		directory = s.GetStatus(reader).Schedule.GetDirectory()
		pollInterval = max(namespace.GetSettings(reader).EpochInterval, minPollInterval)
		return nil
	})
	return directory, pollInterval
}

// startWriter writes the due backup in a goroutine of its own, because a system call on a network file system may
// never return. A directory has at most one writer, which may belong to an earlier term.
func (s *Service) startWriter(ctx context.Context, directory string) {
	if _, isBusy := s.busyDirectories.LoadOrStore(directory, nil); isBusy {
		return
	}
	s.writers.Go(func() error {
		defer s.wakeup.Notify()
		defer s.busyDirectories.Delete(directory)
		err := s.options.Database.ReadLocal(func(reader state.Reader) error { return s.writeDueBackup(ctx, reader) })
		if err == nil {
			s.failure.Store(nil)
		} else if ctx.Err() == nil && s.failure.Swap(&err) == nil {
			s.options.Logger.Error("catalog backup failed", "error", err)
		}
		return nil
	})
}

// waitForWriter also returns if the schedule no longer has directory.
func (s *Service) waitForWriter(ctx context.Context, directory string) {
	for {
		_, isBusy := s.busyDirectories.Load(directory)
		scheduledDirectory, _ := s.readSchedule()
		if !isBusy || scheduledDirectory != directory || !s.options.Scheduler.Wait(ctx, s.wakeup, sched.NoTimeout) {
			return
		}
	}
}

// WaitForWriters follows the last RunLeader, and precedes the closing of the state.
func (s *Service) WaitForWriters() {
	_ = s.writers.Wait() // They return no error.
}

func isIntervalOver(status *protocol.BackupStatus) bool {
	return status.Newest == nil || status.Age >= status.Schedule.Interval
}

// writeDueBackup also writes a backup when a GC cycle waits for one, so that a long interval does not
// delay reclamation.
func (s *Service) writeDueBackup(ctx context.Context, reader state.Reader) error {
	status := s.GetStatus(reader)
	if status.IsLocal {
		return s.writeDueLocalBackup(ctx, reader)
	}
	if err := s.checkSharedDirectory(newestTable.Get(reader, singletonKey)); err != nil {
		return err
	}
	if status.Schedule == nil || !isIntervalOver(status) && !gc.IsWaitingForBackup(reader) {
		return nil
	}
	written, err := s.saveBackup(ctx, reader, status.Schedule)
	if err != nil {
		return err
	}
	if err := s.markDirectory(written); err != nil {
		return err
	}
	logged := newMarkedRecord(written, state.GetLevel(reader))
	if _, err := recordBackupCommand.Propose(ctx, s.options.Database, logged); err != nil {
		return err
	}
	s.rotateBackups(reader, status.Schedule, written)
	return nil
}

func (s *Service) saveBackup(
	ctx context.Context, reader state.Reader, schedule *protocol.BackupSchedule,
) (*protocol.BackupRecord, error) {
	writeTime := s.options.Scheduler.WallTime().UTC().Format(fileTimeLayout)
	name := s.formatNamePrefix(reader.Revision()) + writeTime + fileSuffix
	written := &protocol.BackupRecord{
		Path: filepath.Join(schedule.Directory, name), Revision: reader.Revision(), Epoch: namespace.GetEpoch(reader),
	}
	return written, atomicfile.Save(written.Path, func(output io.Writer) error {
		return s.writeBackup(ctx, output, reader, nil)
	})
}

// rotateBackups follows each new backup.
func (s *Service) rotateBackups(
	reader state.Reader, schedule *protocol.BackupSchedule, written *protocol.BackupRecord,
) {
	s.options.Logger.Info("wrote catalog backup", "path", written.Path, "revision", written.Revision)
	prefix, oldestName := formatFilePrefix(s.options.ClusterID), s.getOldestDeletableName(reader)
	if err := deleteOldFiles(schedule, prefix, oldestName, filepath.Base(written.Path)); err != nil {
		s.options.Logger.Warn("old catalog backups were not deleted", "error", err)
	}
}

// getOldestDeletableName keeps the backups of earlier eras while the operator may still restore one.
func (s *Service) getOldestDeletableName(reader state.Reader) string {
	if !gc.IsRestorePending(reader) {
		return ""
	}
	return s.formatNamePrefix(block.GetEra(reader.Revision()) * block.RevisionStride)
}

// formatFilePrefix lets clusters share a directory.
func formatFilePrefix(clusterID string) string { return "catalog-" + clusterID + "-" }

// formatNamePrefix makes names sort by revision, whatever the clocks did.
func (s *Service) formatNamePrefix(revision uint64) string {
	return fmt.Sprintf("%s%020d-", formatFilePrefix(s.options.ClusterID), revision)
}

// deleteOldFiles deletes the surplus and the interrupted backups between oldestName and newestName.
func deleteOldFiles(schedule *protocol.BackupSchedule, prefix, oldestName, newestName string) error {
	entries, err := os.ReadDir(schedule.Directory)
	keptCount := uint32(1)
	for _, entry := range slices.Backward(entries) {
		name, isTemporary := strings.CutPrefix(entry.Name(), ".")
		switch {
		case !strings.HasPrefix(name, prefix) || name < oldestName || name >= newestName:
		case !isTemporary && !strings.HasSuffix(name, fileSuffix):
		case !isTemporary && keptCount < schedule.KeepCount:
			keptCount++
		default:
			err = errors.Join(err, os.Remove(filepath.Join(schedule.Directory, entry.Name())))
		}
	}
	return err
}
