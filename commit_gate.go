package cowstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/sched"
)

const (
	// While commits take longer than slowCommitLatency, no transaction begins if maxSlowCommits are in progress.
	slowCommitLatency = 250 * time.Millisecond
	maxSlowCommits    = 16
)

// commitGate delays new transactions while the cluster is saturated. Waiting before a transaction has a base version
// and buffers costs nothing, whereas waiting in a commit makes conflicts and their retries more likely. Only commits
// count, because they end by themselves: open transactions never block a caller's next Begin.
type commitGate struct {
	scheduler   sched.Scheduler
	commitEnded sched.Signal
	commitCount atomic.Int64
	isSlow      atomic.Bool
}

func newCommitGate(scheduler sched.Scheduler) *commitGate {
	return &commitGate{scheduler: scheduler, commitEnded: sched.NewSignal()}
}

func (g *commitGate) isSaturated() bool {
	return g.isSlow.Load() && g.commitCount.Load() >= maxSlowCommits
}

// waitForCapacity admits at most one waiter for each commit that ends. That waiter may never commit, so the others also
// proceed when they find no commit in progress.
func (g *commitGate) waitForCapacity(ctx context.Context, timeout time.Duration) error {
	deadline := g.scheduler.Now() + timeout
	for isBlocked := g.isSaturated(); isBlocked; {
		if g.scheduler.Now() >= deadline {
			return errcode.Overloaded.Errorf("this client still has %d slow commits in progress after timeout=%s", g.commitCount.Load(), timeout)
		}
		isWoken := g.scheduler.Wait(ctx, g.commitEnded, slowCommitLatency)
		if err := ctx.Err(); err != nil {
			return err
		}
		isBlocked = g.isSaturated() || !isWoken && g.commitCount.Load() > 0
	}
	return nil
}

func (g *commitGate) startCommit() (finish func(error)) {
	g.commitCount.Add(1)
	startedAt := g.scheduler.Now()
	return func(err error) {
		// A commit that timed out indicates an outage, which the next one should report by its own error.
		g.isSlow.Store(!errcode.IsTransient(err) && g.scheduler.Now()-startedAt > slowCommitLatency)
		g.commitCount.Add(-1)
		g.commitEnded.Notify()
	}
}
