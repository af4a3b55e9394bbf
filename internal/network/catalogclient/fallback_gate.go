package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// fallbackDelayPerClient lets 2,000 clients a second turn to the replicas, which is what their handshakes allow.
	fallbackDelayPerClient = 500 * time.Microsecond
	// maxFallbackWait is how long a request waits for the replicas before it looks for a proxy again.
	maxFallbackWait = 500 * time.Millisecond
)

// fallbackGate paces a client that has lost its proxies, as all others then probably have. It is closed until the
// replicas have served one request, and again after each failure or refusal. While it is closed, one request passes
// in each interval, which grows with the number of clients.
type fallbackGate struct {
	scheduler   sched.Scheduler
	getInterval func() time.Duration

	mutex  sync.Mutex
	isOpen bool
	// opened is closed when the gate opens. It is nil, and nextTryTime is unset, until a request finds the gate closed.
	opened      chan struct{}
	nextTryTime time.Duration
}

func (c *Client) newFallbackGate() *fallbackGate {
	return &fallbackGate{scheduler: c.scheduler, getInterval: func() time.Duration {
		return time.Duration(max(c.clientCount.Load(), 1)-1) * fallbackDelayPerClient
	}}
}

// takeTurn returns a nil channel if a request may pass.
func (g *fallbackGate) takeTurn() (opened <-chan struct{}, delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, interval := g.scheduler.Now(), g.getInterval()
	if g.isOpen || interval == 0 {
		return nil, 0
	}
	if g.opened == nil {
		g.opened, g.nextTryTime = make(chan struct{}), now+time.Duration(g.scheduler.Uint64()%uint64(interval))
	}
	if now < g.nextTryTime {
		return g.opened, g.nextTryTime - now
	}
	g.nextTryTime = now + interval
	return nil, 0
}

// waitForTurn reports whether a request may pass before deadline.
func (g *fallbackGate) waitForTurn(ctx context.Context, deadline time.Duration) bool {
	for {
		opened, delay := g.takeTurn()
		remaining := deadline - g.scheduler.Now()
		if opened == nil || remaining <= 0 || ctx.Err() != nil {
			return opened == nil
		}
		g.scheduler.Wait(ctx, opened, min(delay, remaining))
	}
}

// recordResult takes that of a request which has passed.
func (g *fallbackGate) recordResult(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case isAnswer(err):
		g.isOpen = true
		g.wakeWaiters()
	case errcode.Convert(err).LeaderAddress != "":
		// One more request follows the hint.
		g.nextTryTime = g.scheduler.Now()
	default:
		g.isOpen = false
	}
}

// reset closes the gate, for the next loss of the proxies.
func (g *fallbackGate) reset() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isOpen = false
	g.wakeWaiters()
}

// wakeWaiters requires the mutex.
func (g *fallbackGate) wakeWaiters() {
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}
