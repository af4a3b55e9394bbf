package blockio

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
)

// Under overload, only the requests that accept the longest delay find room in a disk's queue, so that delay expresses
// a request's priority. 0 is the disk's own limit. journal/overload.md has the measurements.
var (
	readRefusalDelays = map[flow.Priority]time.Duration{
		flow.PriorityRetry: 40 * time.Millisecond, flow.PriorityNormal: 280 * time.Millisecond,
	}
	putRefusalDelays = map[flow.Priority]time.Duration{
		flow.PriorityRetry: 500 * time.Millisecond, flow.PriorityNormal: time.Second,
	}
)

// choosePriority returns the priority of the next try of call. An operation is admitted once, and its later steps go
// first.
func choosePriority(call *retry.Call, isLaterStep bool) flow.Priority {
	switch {
	case isLaterStep:
		return flow.PriorityHigh
	case call.IsDemoted():
		return flow.PriorityRetry
	}
	return flow.PriorityNormal
}

// Gate makes the downloads of a new read later steps once one of them has succeeded. A nil Gate is open.
type Gate struct {
	client    *Client
	onRefusal func()
	// The loadTable's mutex guards loads.
	loads  []*Load
	isOpen atomic.Bool
	// Either the first refusal or the first Open uses refusal. The former sets backoff, which ends when the Gate opens.
	refusal    sync.Once
	backoff    context.Context
	endBackoff context.CancelFunc
}

// NewGate returns a closed Gate. onRefusal is called at most once, when a download has been shed. The caller opens the
// Gate when the read ends.
func (c *Client) NewGate(onRefusal func()) *Gate {
	return &Gate{client: c, onRefusal: onRefusal}
}

// Open gives the remaining downloads a high priority, and ends their backoff. It is idempotent.
func (g *Gate) Open() {
	if g == nil {
		return
	}
	g.isOpen.Store(true)
	if g.refusal.Do(func() {}); g.endBackoff != nil {
		g.endBackoff()
	}
}

func (g *Gate) isClosed() bool { return g != nil && !g.isOpen.Load() }

// recordRefusal returns the context of the backoff of a download that has ctx. It keeps later reads from sharing the
// loads, and with them their low priority and their deadline.
func (g *Gate) recordRefusal(ctx context.Context) context.Context {
	if !g.isClosed() {
		return ctx
	}
	g.refusal.Do(func() {
		g.backoff, g.endBackoff = context.WithCancel(context.Background())
		g.onRefusal()
		g.client.loads.mutex.Lock()
		defer g.client.loads.mutex.Unlock()
		for _, load := range g.loads {
			g.client.loads.removeSpans(load)
		}
	})
	return cmp.Or(g.backoff, ctx)
}
