package namespace

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

const (
	// minTaskRowRate, in rows a second, takes about a tenth of the applier's time.
	minTaskRowRate = 4096
	// taskRateMargin lets an epoch have that many times the rows of the previous one, and still end in time.
	taskRateMargin = 1.25
)

// taskPacer spreads the tasks that an epoch makes due over that epoch. Without it they saturate the leader's applier,
// and the reads of a slower follower wait until it has caught up (journal/paced-background-work.md).
type taskPacer struct {
	// rowRate, in rows a second, applies from startTime until deadline.
	rowRate             float64
	startTime, deadline time.Duration
	// rowCount counts the rows since startTime, and roundStartTime is the end of the last pause.
	rowCount       uint64
	roundStartTime time.Duration
}

// beginEpoch expects as many rows a second as there were since its previous call.
func (p *taskPacer) beginEpoch(now, epochInterval time.Duration) {
	recentRate := float64(p.rowCount) / max(now-p.startTime, epochInterval).Seconds()
	*p = taskPacer{
		rowRate: max(taskRateMargin*recentRate, minTaskRowRate), startTime: now, deadline: now + epochInterval,
		roundStartTime: now,
	}
}

// computePause follows a round of rowCount rows. After the deadline, a pause lasts as long as its round.
func (p *taskPacer) computePause(now time.Duration, rowCount uint64) time.Duration {
	elapsed := now - p.roundStartTime
	pause := elapsed
	if now < p.deadline {
		pause = max(time.Duration(float64(rowCount)/p.rowRate*float64(time.Second))-elapsed, 0)
	}
	p.rowCount, p.roundStartTime = p.rowCount+rowCount, now+pause
	return pause
}

// runTasksOfEachEpoch runs the due tasks after each notification of epochAdvanced, until ctx ends.
func (s *Service) runTasksOfEachEpoch(ctx context.Context, epochAdvanced sched.Signal) {
	scheduler := s.options.Scheduler
	var pacer taskPacer
	for scheduler.Wait(ctx, epochAdvanced, sched.NoTimeout) {
		err := s.readLocal(func(reader state.Reader) { pacer.beginEpoch(scheduler.Now(), GetSettings(reader).EpochInterval) })
		if err == nil {
			err = s.runDueTasks(ctx, func(rowCount uint64) {
				scheduler.Wait(ctx, nil, pacer.computePause(scheduler.Now(), rowCount))
			})
		}
		s.logFailure(ctx, "run catalog tasks", err)
	}
}

// runDueTasks proposes rounds of batches until no task is due, and calls pause after each. A round has one batch, plus
// two for each taskBatchRowCount commits during the previous round. So purging outpaces any number of writers although
// it pauses for half of the time, and under light load a commit waits for at most one batch.
func (s *Service) runDueTasks(ctx context.Context, pause func(rowCount uint64)) error {
	for batchCount := uint64(1); ctx.Err() == nil; {
		var isDue bool
		if err := s.readLocal(func(reader state.Reader) { isDue = hasDueTasks(reader) }); !isDue {
			return err
		}
		previousCommitCount := s.counters.commits.Load()
		rowCount, err := s.proposeTaskBatches(ctx, batchCount)
		if err != nil {
			return err
		}
		batchCount = 1 + 2*(s.counters.commits.Load()-previousCommitCount)/taskBatchRowCount
		pause(rowCount)
	}
	return nil
}

func (s *Service) proposeTaskBatches(ctx context.Context, batchCount uint64) (uint64, error) {
	var rowCount atomic.Uint64
	group := sched.NewGroup(s.options.Scheduler, 0)
	for range batchCount {
		group.Go(func() error {
			response, err := runTasksCommand.Propose(ctx, s.options.Database, &catalogpb.RunTasks{RowLimit: taskBatchRowCount})
			rowCount.Add(response.GetRowCount())
			return err
		})
	}
	err := group.Wait()
	s.counters.taskRows.Add(rowCount.Load())
	return rowCount.Load(), err
}
