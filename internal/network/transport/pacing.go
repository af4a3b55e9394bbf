package transport

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// flushBurst writes may exceed a connection's rate, so that light traffic never waits.
const flushBurst = 4

// flushPacer limits the mean rate of a connection's writes. Frames accumulate in between, and share packets. Only the
// holder of the stream's write permit uses it.
type flushPacer struct {
	// getInterval is nil for a connection without a limit.
	getInterval func() time.Duration
	// dueTime is when the writes so far would have ended at exactly that rate.
	dueTime time.Duration
}

// recordWrite returns the time until the next write.
func (p *flushPacer) recordWrite() time.Duration {
	if p.getInterval == nil {
		return 0
	}
	interval := p.getInterval()
	if interval == 0 {
		return 0
	}
	now := sched.System.Now()
	p.dueTime = max(p.dueTime, now) + interval
	return max(0, p.dueTime-now-flushBurst*interval)
}

// SetFlushInterval sets the mean time between two writes to the present connection to address.
func (c *Client) SetFlushInterval(address string, interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pooled := c.connections[address]; pooled != nil {
		pooled.flushInterval.Store(int64(interval))
	}
}
