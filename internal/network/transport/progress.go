package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A peer's delayed acknowledgements explain neither minBacklogSegmentCount unacknowledged segments nor minBacklogTime.
const minBacklogSegmentCount, minBacklogTime = 3, 100 * time.Millisecond

// Traffic counts the bytes that sockets have carried, including those of TLS.
type Traffic struct{ SentBytes, ReceivedBytes atomic.Uint64 }

// ClientTraffic is the total of all Clients of the process.
var ClientTraffic Traffic

// transferClock runs while a payload moves in either direction of a connection. It is safe for concurrent use.
type transferClock struct {
	// elapsed is a time.Duration, and countedUntil a time of sched.System.
	elapsed, countedUntil atomic.Int64
}

func (c *transferClock) recordProgress(startTime time.Duration) {
	c.addInterval(startTime, sched.System.Now())
}

// addInterval omits the time that has been counted.
func (c *transferClock) addInterval(startTime, endTime time.Duration) {
	for counted := c.countedUntil.Load(); counted < int64(endTime); counted = c.countedUntil.Load() {
		if c.countedUntil.CompareAndSwap(counted, int64(endTime)) {
			c.elapsed.Add(max(0, int64(endTime)-max(int64(startTime), counted)))
			return
		}
	}
}

// recordBacklogProgress counts the time for which the peer has been acknowledging what the last write left in the
// kernel's queue. On a slow link that takes longer than a request's timeout.
func (s *rawSocket) recordBacklogProgress() {
	lastWriteTime := time.Duration(s.lastWriteAt.Load())
	if sched.System.Now()-lastWriteTime < minBacklogTime {
		return
	}
	_ = s.raw.Control(func(descriptor uintptr) { // A closed socket makes no progress.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Unacked < minBacklogSegmentCount && info.Notsent_bytes == 0 {
			return
		}
		idleMilliseconds := info.Last_ack_recv
		if info.Unacked == 0 {
			// A peer that has stopped reading still acknowledges window probes.
			idleMilliseconds = info.Last_data_sent
		}
		s.clock.addInterval(lastWriteTime, sched.System.Now()-time.Duration(idleMilliseconds)*time.Millisecond)
	})
}

// StartTransferTimer implements rpc.ProgressMeter. It opens the connection if there is none.
func (c *Client) StartTransferTimer(address string) func() time.Duration {
	pooled := c.acquireConnection(address)
	defer c.releaseConnection(pooled)
	initial := pooled.clock.elapsed.Load()
	startTime := sched.System.Now()
	return func() time.Duration {
		if socket := pooled.socket.Load(); socket != nil {
			socket.recordBacklogProgress()
		}
		return min(time.Duration(pooled.clock.elapsed.Load()-initial), sched.System.Now()-startTime)
	}
}

// responseReader reads the content of a response, and advances the stream's transferClock.
type responseReader struct{ *stream }

func (r responseReader) Read(destination []byte) (int, error) {
	if r.reader.Buffered() == 0 {
		defer r.socket.clock.recordProgress(sched.System.Now())
	}
	return r.reader.Read(destination)
}
