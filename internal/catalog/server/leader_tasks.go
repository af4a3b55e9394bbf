package server

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A leader task is stalled once one of its steps has lasted stallEpochCount epochs and minStallDuration.
const (
	stallEpochCount  = 12
	minStallDuration = 5 * time.Second
)

const noStep = math.MaxInt64

// leaderTask is a loop that runs while this replica leads. Between its steps, it waits on its taskContext.
type leaderTask struct {
	name string
	run  func(context.Context)
	// stepStartTime is when the current or next step starts on the scheduler's clock, or noStep.
	stepStartTime atomic.Int64
}

func newLeaderTask(name string, run func(context.Context)) *leaderTask {
	task := &leaderTask{name: name, run: run}
	task.stepStartTime.Store(noStep)
	return task
}

// taskContext is the context of one task in one term.
type taskContext struct {
	context.Context
	task *leaderTask
}

// taskScheduler records the steps of leader tasks, so that no task has to report its own progress.
type taskScheduler struct{ sched.Scheduler }

// Wait implements sched.Scheduler. A wait for a signal without a timeout is part of the current step.
func (s taskScheduler) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	if current, ok := ctx.(taskContext); ok && (signal == nil || timeout != sched.NoTimeout) {
		current.task.stepStartTime.Store(noStep)
		defer func() { current.task.stepStartTime.Store(int64(s.Now())) }()
	}
	return s.Scheduler.Wait(ctx, signal, timeout)
}

// Run runs the leader's tasks whenever this replica leads, until ctx ends. Each task follows the terms by itself, so
// one that outlasts its term delays no other.
func (s *Server) Run(ctx context.Context) {
	defer s.Backups.WaitForWriters()
	loops := []func(context.Context){
		s.Combiner.RunFollower, s.Backups.RunFollower, s.Backups.ExpireDownloads, s.followTerms, s.Watches.Run,
	}
	loops = append(loops, func(ctx context.Context) { s.changes.Run(state.AllowFollowerRead(ctx)) })
	for _, task := range s.tasks {
		loops = append(loops, func(ctx context.Context) { s.runInEachTerm(ctx, task) })
	}
	sched.RunAll(ctx, s.scheduler, loops...)
}

func (s *Server) runInEachTerm(ctx context.Context, task *leaderTask) {
	for {
		term, err := s.log.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		task.stepStartTime.Store(int64(s.scheduler.Now()))
		task.run(taskContext{term, task})
		task.stepStartTime.Store(noStep)
	}
}

func (s *Server) reportStalledTasks(reader state.Reader, status *protocol.ClusterStatus) {
	limit := max(stallEpochCount*namespace.GetSettings(reader).EpochInterval, minStallDuration)
	for _, task := range s.tasks {
		if duration := s.scheduler.Now() - time.Duration(task.stepStartTime.Load()); duration > limit {
			status.Alerts = append(status.Alerts, &protocol.Alert{
				Name: "leader_task_stalled",
				Message: fmt.Sprintf("the %s task of catalog leader %s has made no progress for %s",
					task.name, s.name, units.FormatDuration(duration.Truncate(time.Second))),
				Remedy:   fmt.Sprintf("check that the disks and the backup directory of %s answer; otherwise restart it", s.name),
				Critical: true,
			})
		}
	}
}
