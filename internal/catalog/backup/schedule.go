package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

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

// RunLeader has the scheduled backups written until ctx ends, by a follower if possible.
func (s *Service) RunLeader(ctx context.Context) {
	s.cancelJob()
	s.termStartTime.Store(int64(s.options.Scheduler.Now()))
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
	written, err := s.writeSharedBackup(ctx, reader, status.Schedule)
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

// writeSharedBackup accepts a follower's backup only if it appears in this replica's directory.
func (s *Service) writeSharedBackup(
	ctx context.Context, reader state.Reader, schedule *protocol.BackupSchedule,
) (*protocol.BackupRecord, error) {
	written := s.delegateBackup(ctx, reader, func(written *protocol.BackupRecord) error {
		_, err := os.Stat(filepath.Join(schedule.Directory, filepath.Base(written.Path)))
		return err
	})
	if written != nil {
		return written, nil
	}
	return s.saveBackup(ctx, reader, schedule, new(atomic.Uint64))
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

// deleteOldFiles deletes the surplus and the interrupted backups between oldestName and newestName, except for the
// ancestors of those that remain.
func deleteOldFiles(schedule *protocol.BackupSchedule, prefix, oldestName, newestName string) error {
	entries, err := os.ReadDir(schedule.Directory)
	keptCount, isParent := uint32(1), map[string]bool{}
	for _, entry := range slices.Backward(entries) {
		name, isTemporary := strings.CutPrefix(entry.Name(), ".")
		path := filepath.Join(schedule.Directory, entry.Name())
		switch {
		case !strings.HasPrefix(name, prefix) || name < oldestName || !isTemporary && !strings.HasSuffix(name, fileSuffix):
		case name < newestName && (isTemporary || keptCount >= schedule.KeepCount && !isParent[name]):
			err = errors.Join(err, os.Remove(path))
		case !isTemporary:
			parentName, readError := readParentName(path)
			if readError != nil {
				return errors.Join(err, readError)
			}
			if isParent[parentName] = true; name < newestName {
				keptCount++
			}
		}
	}
	return err
}
