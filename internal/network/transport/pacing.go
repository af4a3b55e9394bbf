package transport

import (
	"context"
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

// requestGroup is the requests of one socket read. They share a read barrier or a round of the log, and so finish
// together. Each response waits for the last one, which gives a write for each read, with almost no delay.
type requestGroup struct {
	// readAt is a value of rawSocket.lastReadAt.
	readAt int64
	// pendingCount counts the requests without a response. stream.mutex guards it.
	pendingCount int
}

// joinGroup adds the request that the calling goroutine has just read.
func (s *stream) joinGroup() *requestGroup {
	readAt := s.socket.lastReadAt.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.newestGroup == nil || s.newestGroup.readAt != readAt {
		s.newestGroup = &requestGroup{readAt: readAt}
	}
	s.newestGroup.pendingCount++
	return s.newestGroup
}

// addToBatch reports whether frame will be written within header.batchDelay, ahead of any frame that is sent later.
func (s *stream) addToBatch(frame []byte, header frameHeader) bool {
	if header.batchDelay == 0 && header.group == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if group := header.group; group != nil {
		if group.pendingCount--; group.pendingCount == 0 {
			return false
		}
	}
	if header.batchDelay == 0 || len(s.batch)+len(frame) > maximumQueuedSize {
		return false
	}
	if s.batch = append(s.batch, frame...); s.batchTimer == nil {
		s.batchTimer = time.AfterFunc(header.batchDelay, func() {
			// A failure closes the connection, which the reader reports to the senders.
			_ = s.runExclusiveWrite(context.Background(), func() error { return s.writeParts(s.takeBatch()) })
		})
	}
	return true
}

// takeBatch requires the write permit.
func (s *stream) takeBatch() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames := s.batch
	if s.batchTimer != nil {
		s.batchTimer.Stop()
	}
	s.batch, s.batchTimer = nil, nil
	return frames
}

// SetFlushInterval sets the mean time between two writes to the present connection to address.
func (c *Client) SetFlushInterval(address string, interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pooled := c.connections[address]; pooled != nil {
		pooled.flushInterval.Store(int64(interval))
	}
}
