package backup

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	surveyCallTimeout = time.Second
	jobCallTimeout    = jobPollWait + 3*time.Second
	// jobStallTimeout without progress makes the leader give up on a follower.
	jobStallTimeout = 30 * time.Second
)

// listFollowers returns those that can write a backup now. Below feature level 3, the leader writes every backup.
func (s *Service) listFollowers(reader state.Reader) (followers []*protocol.CatalogReplica) {
	if state.GetLevel(reader) < feature.Level3 {
		return nil
	}
	for _, replica := range s.options.ListOtherVoters() {
		if replica.Current {
			followers = append(followers, replica)
		}
	}
	return followers
}

// delegateBackup returns the first backup that a follower writes and that passes check, or nil.
func (s *Service) delegateBackup(
	ctx context.Context, reader state.Reader, check func(*protocol.BackupRecord) error,
) *protocol.BackupRecord {
	for _, follower := range s.listFollowers(reader) {
		written, err := s.runFollowerJob(ctx, follower.Address)
		if err == nil {
			err = check(written)
		}
		if err == nil {
			return written
		} else if ctx.Err() != nil {
			break
		}
		s.options.Logger.Warn("a follower did not write the catalog backup", "replica", follower.Name, "error", err)
	}
	return nil
}

func (s *Service) runFollowerJob(ctx context.Context, address string) (*protocol.BackupRecord, error) {
	scheduler := s.options.Scheduler
	var processedBytes uint64
	for isStart, progressTime := true, scheduler.Now(); scheduler.Now()-progressTime < jobStallTimeout; isStart = false {
		// The wait ends a step of the leader's task. The leader's own attempt follows a stall, and is reported if it hangs.
		if err := sched.Sleep(ctx, scheduler, 0); err != nil {
			return nil, err
		}
		callContext, cancel := scheduler.WithTimeout(ctx, jobCallTimeout)
		progress, err := protocol.WriteBackup.Call(callContext, s.options.Caller, address,
			&protocol.WriteBackupRequest{IsStart: isStart})
		cancel()
		if err != nil || progress.Written != nil {
			return progress.GetWritten(), err
		}
		if progress.ProcessedBytes != processedBytes {
			processedBytes, progressTime = progress.ProcessedBytes, scheduler.Now()
		}
	}
	return nil, errcode.Unavailable.Errorf("the backup has made no progress for %s", jobStallTimeout)
}
