package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxResponseAge is how long an answer of the leader shows that the proxy reaches it.
const maxResponseAge = 500 * time.Millisecond

// leaderCheck tells clients whether the proxy reaches the leader. It calls the leader only when a client asks and no
// other request has been answered lately.
type leaderCheck struct {
	scheduler sched.Scheduler
	catalog   *catalogclient.Client
	requested sched.Signal

	mutex sync.Mutex
	// startTime is that of the check in progress, if isRunning is set.
	isRunning bool
	startTime time.Duration
}

func newLeaderCheck(scheduler sched.Scheduler, catalog *catalogclient.Client) *leaderCheck {
	return &leaderCheck{scheduler: scheduler, catalog: catalog, requested: sched.NewSignal()}
}

func (c *leaderCheck) serveProbe(_ context.Context, probe *protocol.ProxyProbe) (*protocol.ProxyHealth, error) {
	lastResponse, now := c.catalog.GetLastLeaderResponse(), c.scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRunning {
		return &protocol.ProxyHealth{LeaderSilence: int64(now - c.startTime), Padding: probe.Padding}, nil
	}
	if now-lastResponse > maxResponseAge {
		c.isRunning, c.startTime = true, now
		c.requested.Notify()
	}
	return &protocol.ProxyHealth{Padding: probe.Padding}, nil
}

func (c *leaderCheck) run(ctx context.Context) {
	for ctx.Err() == nil && c.scheduler.Wait(ctx, c.requested, sched.NoTimeout) {
		// A refusal, as of a removed proxy, is no contact either.
		_ = sched.Poll(ctx, c.scheduler, maxResponseAge, func() (bool, error) {
			_, err := catalogclient.Call(ctx, c.catalog, protocol.GetSettings, &protocol.Empty{})
			return err == nil, nil
		})
		c.mutex.Lock()
		c.isRunning = false
		c.mutex.Unlock()
	}
}
