package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

const (
	// The pause after a large commit is from minPauseFactor to maxPauseFactor times its duration. The minimum is low
	// because a long duration is mostly replication, which leaves the appliers idle too.
	minPauseFactor, maxPauseFactor = 0.125, 3
	// targetBacklogDuration is within a client's default timeout.
	targetBacklogDuration = 20 * time.Second
)

// serveLargeCommit keeps the commit's cost for a pause, if small commits have arrived meanwhile. The slowest replica
// then catches up, so that its reads do not wait for one large commit after the other.
func (a *admission) serveLargeCommit(
	ctx context.Context, request flow.Request, commit func(context.Context) (rpc.Message, error),
) (rpc.Message, error) {
	// The wait, and the commit's own latency, must not hold a credit that small commits could use.
	flow.GetTicket(ctx).Suspend()
	ticket, err := a.largeCommits.Acquire(ctx, request)
	if err != nil {
		return rpc.Message{}, err
	}
	startTime, smallCount := a.scheduler.Now(), a.commits.GetStatistics().AdmittedCount
	response, err := commit(flow.WithTicket(ctx, ticket))
	pause := a.pauses.computePause(request.Cost, a.largeCommits.GetStatistics().WaitingCost, a.scheduler.Now()-startTime)
	if a.commits.GetStatistics().AdmittedCount == smallCount {
		ticket.Release()
		return response, err
	}
	a.scheduler.Go(func() {
		a.scheduler.Wait(context.Background(), nil, pause)
		ticket.Release()
	})
	return response, err
}

// pausePolicy makes the pauses as long as the backlog of large commits allows.
type pausePolicy struct {
	// peakCost is the highest backlog since there was none. The current one would let a burst's last commits time out.
	peakCost atomic.Int64
}

func (p *pausePolicy) computePause(cost, waitingCost int64, commitDuration time.Duration) time.Duration {
	peakCost := int64(0)
	if waitingCost > 0 {
		peakCost = max(p.peakCost.Load(), waitingCost)
	}
	p.peakCost.Store(peakCost)
	roundCost := max(cost, largeCommitCapacity)
	period := targetBacklogDuration * time.Duration(roundCost) / time.Duration(roundCost+peakCost)
	// A commit that has waited for something other than the log must not stop the others for as long again.
	commitDuration = min(commitDuration, maxQueueDelay)
	return min(max(period-commitDuration, time.Duration(minPauseFactor*float64(commitDuration))),
		maxPauseFactor*commitDuration)
}
