package blockio

import (
	"cmp"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A handshake costs more than a request, and a quiet client of a large cluster would need one for most of its requests.
// journal/many-clients.md has the measurements.
const (
	// largePoolSize is the number of open connections from which a get avoids opening another. Below it, a client soon has
	// a connection to every server, and leaving the preferred member would only waste cache space.
	largePoolSize = 32
	// A put that starts at least quietPutInterval after the previous one reuses its partition,
	// up to maxPartitionUseCount times.
	quietPutInterval     = 250 * time.Millisecond
	maxPartitionUseCount = 16
	medianStepDivisor    = 16
)

// ConnectionPool describes the open connections of an rpc.Caller that has them.
type ConnectionPool interface {
	CountConnections() int
	IsConnected(address string) bool
}

// chooseFirstMember returns the index of the member that a download asks first. A proxy and a long read amortize their
// handshakes, so they keep to the member that caches the block.
func (d *download) chooseFirstMember(route *protocol.Route) int {
	preferred := route.FindPreferredMember(d.selection.GetKey().Transaction)
	pool, hasPool := d.client.caller.(ConnectionPool)
	if hasPool && !d.client.isForwarder && !d.isBulk && pool.CountConnections() >= largePoolSize {
		for offset := range route.Members {
			if index := (preferred + offset) % len(route.Members); pool.IsConnected(route.Members[index].Address) {
				return index
			}
		}
	}
	return preferred
}

// partitionAffinity keeps a quiet client's puts on the same three connections, and spreads a busy client's. Every draw
// is uniform. Preferring connected servers instead would starve a new server, which has no blocks for anyone to read.
type partitionAffinity struct {
	mutex          sync.Mutex
	draw           uint64
	remainingCount int
	lastUseTime    time.Duration
	// medianLatency estimates that of the puts through a proxy, or is 0 before the first.
	medianLatency time.Duration
}

// drawIndex returns an index below routeCount, or 0.
func (a *partitionAffinity) drawIndex(scheduler sched.Scheduler, routeCount int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := scheduler.Now()
	if a.remainingCount == 0 || now-a.lastUseTime < quietPutInterval {
		a.draw, a.remainingCount = scheduler.Uint64(), maxPartitionUseCount
	}
	a.remainingCount--
	a.lastUseTime = now
	return int(a.draw % uint64(max(routeCount, 1)))
}

// recordLatency follows a put through a proxy, for which another partition costs no handshake. It ends the reuse of one
// that was slow: a put waits for the slowest of three hosts, so a few slow hosts delay a quarter of the partitions.
func (a *partitionAffinity) recordLatency(latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.medianLatency = cmp.Or(a.medianLatency, latency)
	if latency > a.medianLatency*3/2 {
		a.remainingCount = 0
	}
	a.medianLatency += time.Duration(cmp.Compare(latency, a.medianLatency)) * a.medianLatency / medianStepDivisor
}
