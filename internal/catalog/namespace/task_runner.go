package namespace

import (
	"context"
	"math"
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
	// A backlog is worked off at minTaskRowRate plus rowsPerCommit for each commit, so that it outpaces the writers.
	rowsPerCommit = 2
	// maxBatchCount bounds the batches of one round, which a commit may have to wait for.
	maxBatchCount = 8
	// The rows that GC leaves in dirtyQueue and rootQueue need no read, so lightRowFactor of them count as one. A commit
	// can cause three.
	lightRowFactor = 4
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
	// commitCount is the leader's counter at roundEndTime.
	commitCount  uint64
	roundEndTime time.Duration
}

// beginEpoch expects as many rows a second as there were since its previous call.
func (p *taskPacer) beginEpoch(now, epochInterval time.Duration, commitCount uint64) {
	recentRate := float64(p.rowCount) / max(now-p.startTime, epochInterval).Seconds()
	*p = taskPacer{
		rowRate: max(taskRateMargin*recentRate, minTaskRowRate), startTime: now, deadline: now + epochInterval,
		roundStartTime: now, commitCount: commitCount, roundEndTime: now,
	}
}

// planRound follows a round of rowCount rows, and returns the pause and the batches of the next. A round lasts a round
// trip of the log, so it has as many batches as the rate needs in that time. After the deadline, a pause lasts at most
// as long as its round.
func (p *taskPacer) planRound(now time.Duration, rowCount, commitCount uint64) (pause time.Duration, batchCount int) {
	elapsed, rowRate := now-p.roundStartTime, p.rowRate
	if now >= p.deadline {
		commitRate := float64(commitCount-p.commitCount) / max(now-p.roundEndTime, time.Millisecond).Seconds()
		rowRate = minTaskRowRate + rowsPerCommit*commitRate
	}
	pause = max(time.Duration(float64(rowCount)/rowRate*float64(time.Second))-elapsed, 0)
	if now >= p.deadline {
		pause = min(pause, elapsed)
	}
	p.rowCount, p.roundStartTime, p.commitCount, p.roundEndTime = p.rowCount+rowCount, now+pause, commitCount, now
	return pause, int(min(max(math.Ceil(rowRate*elapsed.Seconds()/taskBatchRowCount), 1), maxBatchCount))
}

// runTasksOfEachEpoch runs the due tasks after each notification of epochAdvanced, until ctx ends.
func (s *Service) runTasksOfEachEpoch(ctx context.Context, epochAdvanced sched.Signal) {
	scheduler := s.options.Scheduler
	var pacer taskPacer
	s.backlogEpoch.Store(0)
	for scheduler.Wait(ctx, epochAdvanced, sched.NoTimeout) {
		err := s.readLocal(func(reader state.Reader) {
			pacer.beginEpoch(scheduler.Now(), GetSettings(reader).EpochInterval, s.counters.commits.Load())
			s.backlogEpoch.CompareAndSwap(0, GetEpoch(reader))
		})
		if err == nil {
			err = s.runDueTasks(ctx, func(rowCount uint64) int {
				pause, batchCount := pacer.planRound(scheduler.Now(), rowCount, s.counters.commits.Load())
				scheduler.Wait(ctx, nil, pause)
				return batchCount
			})
		}
		if err == nil {
			s.backlogEpoch.Store(0)
		}
		s.logFailure(ctx, "run catalog tasks", err)
	}
}

// runDueTasks proposes rounds of batches until no task is due. It calls pause after each, which returns the batches of
// the next.
func (s *Service) runDueTasks(ctx context.Context, pause func(rowCount uint64) (batchCount int)) error {
	for batchCount := 1; ctx.Err() == nil; {
		var isDue bool
		factor := uint32(1)
		if err := s.readLocal(func(reader state.Reader) {
			if isDue = hasDueTasks(reader); hasLightRows(reader, batchCount*lightRowFactor*taskBatchRowCount) {
				factor = lightRowFactor
			}
		}); !isDue {
			return err
		}
		rowCount, err := s.proposeTaskBatches(ctx, batchCount, factor*taskBatchRowCount)
		if err != nil {
			return err
		}
		batchCount = pause(rowCount / uint64(factor))
	}
	return nil
}

// hasLightRows reports whether dirtyQueue and rootQueue, which run before any purge, have rowCount due tasks.
func hasLightRows(reader state.Reader, rowCount int) bool {
	for _, q := range listShortQueues(reader) {
		if q.prefix != dirtyQueue.prefix && q.prefix != rootQueue.prefix {
			continue
		}
		for range q.scanDue(reader, q.limit) {
			if rowCount--; rowCount == 0 {
				return true
			}
		}
	}
	return false
}

func (s *Service) proposeTaskBatches(ctx context.Context, batchCount int, rowLimit uint32) (uint64, error) {
	var rowCount atomic.Uint64
	group := sched.NewGroup(s.options.Scheduler, 0)
	for range batchCount {
		group.Go(func() error {
			response, err := runTasksCommand.Propose(ctx, s.options.Database, &catalogpb.RunTasks{RowLimit: rowLimit})
			rowCount.Add(response.GetRowCount())
			return err
		})
	}
	err := group.Wait()
	s.counters.taskRows.Add(rowCount.Load())
	return rowCount.Load(), err
}
