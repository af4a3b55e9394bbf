package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A replica without a result searches for a peer that has swept after each of promptSearchCount polls, and then ever
// more rarely, down to once in maxSearchPollCount polls. After a power loss, no peer may have a result either.
const promptSearchCount, maxSearchPollCount = 3, 8

// sweeper decides which cycles to sweep, and discards their spooled results afterwards.
type sweeper struct {
	worker *Worker
	// handledCycle is the newest released cycle that was swept, or found impossible to sweep.
	handledCycle uint64
	// After missCount searches in a row that swept no replica of handledCycle, the next waits until nextSearchTime.
	missCount      int
	nextSearchTime time.Duration

	// mutex guards what the poll loop reports.
	mutex   sync.Mutex
	dryRun  *protocol.DryRunResult
	failure string
}

func (s *sweeper) getReport() (dryRun *protocol.DryRunResult, failure string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.dryRun, s.failure
}

// followDirective handles the dry run and the release that the leader last announced, and reports whether either was
// new. What it cannot finish, it repeats after the next poll.
func (s *sweeper) followDirective(ctx context.Context) (hasProgress bool) {
	directive := s.worker.directive.Load()
	var err error
	if dryRun, _ := s.getReport(); directive.DryRunCycle != dryRun.GetCycle() {
		hasProgress, err = true, s.evaluateDryRun(ctx, directive.DryRunCycle)
	}
	if directive.ReleasedCycle != s.handledCycle && !directive.Paused {
		hasProgress, err = true, errors.Join(err, s.sweepReleasedCycles(ctx, directive.ReleasedCycle))
	}
	if err == nil && !directive.Paused {
		var hasCaughtUp bool
		hasCaughtUp, err = s.catchUpReplicas(ctx)
		hasProgress = hasProgress || hasCaughtUp
	}
	if err != nil && ctx.Err() == nil {
		s.worker.options.Logger.Info("sweep is postponed", "error", err)
	}
	return hasProgress && err == nil
}

func (s *sweeper) evaluateDryRun(ctx context.Context, cycle uint64) error {
	result, err := s.worker.sweepFromSpool(ctx, cycle)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.dryRun = &protocol.DryRunResult{
		Cycle:               cycle,
		BlockCount:          result.blockCount,
		ByteCount:           result.byteCount,
		OmittedReplicaCount: uint64(result.omittedReplicaCount),
	}
	s.mutex.Unlock()
	s.worker.spools.removeCycle(cycle)
	return nil
}

// sweepReleasedCycles starts with the newest cycle, which subsumes the older ones. Those still serve the replicas that
// the newest could not.
func (s *sweeper) sweepReleasedCycles(ctx context.Context, newest uint64) error {
	result, err := s.worker.sweepFromSpool(ctx, newest)
	if err != nil {
		return err
	}
	s.recordFailure(newest, result)
	for _, cycle := range slices.Backward(s.worker.spools.listCycles()) {
		if cycle < newest {
			if _, err := s.worker.sweepFromSpool(ctx, cycle); err != nil {
				return err
			}
		}
		if cycle <= newest {
			s.worker.spools.removeCycle(cycle)
		}
	}
	s.handledCycle, s.missCount, s.nextSearchTime = newest, 0, 0
	return nil
}

// catchUpReplicas sweeps the replicas that are still behind handledCycle, and reports whether it swept
// the last of them.
func (s *sweeper) catchUpReplicas(ctx context.Context) (bool, error) {
	scheduler := s.worker.options.Scheduler
	if scheduler.Now() < s.nextSearchTime {
		return false, nil
	}
	result, err := s.worker.sweepFromPeers(ctx, s.handledCycle)
	if result.sweptReplicaCount > 0 || result.omittedReplicaCount == 0 {
		s.missCount = 0
	} else if s.missCount++; s.missCount > promptSearchCount {
		interval := s.worker.getPollInterval()
		backoff := sched.Backoff{Initial: 2 * interval, Limit: maxSearchPollCount * interval}
		s.nextSearchTime = scheduler.Now() + backoff.ComputeDelay(s.missCount-promptSearchCount-1)
	}
	hasCaughtUp := err == nil && result.sweptReplicaCount > 0 && result.omittedReplicaCount == 0
	if hasCaughtUp {
		s.recordFailure(s.handledCycle, result)
	}
	return hasCaughtUp, err
}

func (s *sweeper) recordFailure(cycle uint64, result sweepResult) {
	failure := ""
	if result.firstFailure != nil {
		failure = fmt.Sprintf("%d partition replicas did not sweep cycle %d: %s",
			result.omittedReplicaCount, cycle, errcode.Convert(result.firstFailure).Message)
		s.worker.options.Logger.Warn("replicas wait for a peer or a later cycle",
			"cycle", cycle, "replica_count", result.omittedReplicaCount, "error", result.firstFailure)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = failure
}
