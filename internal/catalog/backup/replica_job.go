package backup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// jobPollWait is how long WriteBackup waits for the end of its backup.
const jobPollWait = time.Second

// followerJob is a backup that this replica writes for the leader.
type followerJob struct {
	// processedBytes counts what the job has read and written.
	processedBytes atomic.Uint64
	cancellation   sched.Signal
	// done is closed once written or err is set.
	done    chan struct{}
	written *protocol.BackupRecord
	err     error
}

// isRunning accepts a nil j.
func (j *followerJob) isRunning() bool {
	if j == nil {
		return false
	}
	select {
	case <-j.done:
		return false
	default:
		return true
	}
}

// handleWrite starts a backup unless one is running, and reports on the last one.
func (s *Service) handleWrite(
	ctx context.Context, request *protocol.WriteBackupRequest,
) (*protocol.BackupProgress, error) {
	job := s.job.Load()
	if request.IsStart && !job.isRunning() {
		next := &followerJob{cancellation: sched.NewSignal(), done: make(chan struct{})}
		if s.job.CompareAndSwap(job, next) {
			s.jobStarted.Notify()
		}
		job = s.job.Load()
	}
	if job == nil {
		return nil, errcode.NotFound.Errorf("this replica has restarted during its backup")
	}
	if !s.options.Scheduler.Wait(ctx, job.done, jobPollWait) {
		return &protocol.BackupProgress{ProcessedBytes: job.processedBytes.Load()}, nil
	}
	return &protocol.BackupProgress{Written: job.written}, job.err
}

// RunFollower writes the backups that the leader requests, until ctx ends.
func (s *Service) RunFollower(ctx context.Context) {
	scheduler := s.options.Scheduler
	for scheduler.Wait(ctx, s.jobStarted, sched.NoTimeout) {
		job := s.job.Load()
		jobContext, cancel := context.WithCancel(state.AllowFollowerRead(ctx))
		scheduler.Go(func() {
			scheduler.Wait(jobContext, job.cancellation, sched.NoTimeout)
			cancel()
		})
		job.written, job.err = state.Query(jobContext, s.options.Database,
			func(reader state.Reader) (*protocol.BackupRecord, error) { return s.runJob(jobContext, reader, job) })
		cancel()
		close(job.done)
	}
}

// cancelJob is called by a new leader, which has better uses for its time.
func (s *Service) cancelJob() {
	if job := s.job.Load(); job != nil {
		job.cancellation.Notify()
	}
}

// runJob takes the schedule from the state, so that a caller cannot choose the directory.
func (s *Service) runJob(ctx context.Context, reader state.Reader, job *followerJob) (*protocol.BackupRecord, error) {
	status := s.GetStatus(reader)
	switch {
	case status.Schedule == nil:
		return nil, errcode.Conflict.Errorf("backups are disabled")
	case status.IsLocal:
		return s.writeLocalBackup(ctx, reader, &job.processedBytes)
	}
	if err := s.checkSharedDirectory(newestTable.Get(reader, singletonKey)); err != nil {
		return nil, err
	}
	return s.saveBackup(ctx, reader, status.Schedule, &job.processedBytes)
}
