package transport

import (
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// progressUnit is how many bytes of a request must arrive within each transferTimeout.
const progressUnit = 128 << 10

// Traffic counts the bytes that sockets have carried, including those of TLS.
type Traffic struct{ SentBytes, ReceivedBytes atomic.Uint64 }

// ClientTraffic is the total of all Clients of the process.
var ClientTraffic Traffic

// transferClock runs while a payload moves in either direction of a connection. It is safe for concurrent use.
type transferClock struct {
	// elapsed is a time.Duration, and countedUntil a time of sched.System.
	elapsed, countedUntil atomic.Int64
}

// recordProgress counts the time since startTime, except what the other direction has counted.
func (c *transferClock) recordProgress(startTime time.Duration) {
	now := int64(sched.System.Now())
	c.elapsed.Add(max(0, now-max(int64(startTime), c.countedUntil.Swap(now))))
}

// StartTransferTimer implements rpc.ProgressMeter. It opens the connection if there is none.
func (c *Client) StartTransferTimer(address string) func() time.Duration {
	pooled := c.acquireConnection(address)
	defer c.releaseConnection(pooled)
	initial := pooled.clock.elapsed.Load()
	return func() time.Duration { return time.Duration(pooled.clock.elapsed.Load() - initial) }
}

// responseReader reads the content of a response, and advances the stream's transferClock.
type responseReader struct{ *stream }

func (r responseReader) Read(destination []byte) (int, error) {
	if r.reader.Buffered() == 0 {
		defer r.socket.clock.recordProgress(sched.System.Now())
	}
	return r.reader.Read(destination)
}

// requestReader reads the content of a request, and renews the socket's deadline after each progressUnit.
type requestReader struct {
	*stream
	remainingBytes int
}

func (r *requestReader) Read(destination []byte) (int, error) {
	if r.remainingBytes <= 0 {
		r.remainingBytes = progressUnit
		if err := r.socket.SetReadDeadline(time.Now().Add(transferTimeout)); err != nil {
			return 0, err
		}
	}
	count, err := r.reader.Read(destination)
	r.remainingBytes -= count
	return count, err
}
