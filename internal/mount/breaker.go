package mount

import (
	"sync"
	"time"
)

// queueDrainTimeout is the longest gap between a reply and the request that the kernel had queued behind it.
const queueDrainTimeout = 250 * time.Millisecond

// circuitBreaker fails the requests that directly follow a timeout. The kernel serializes many calls on one directory,
// and repeats a failed lookup, so each of them would otherwise add a timeout to those before it.
type circuitBreaker struct {
	// probe returns once the catalog has answered, or the mount has stopped.
	probe func()

	mutex sync.Mutex
	// The current run of failures began at openedAt, and its last one was at failedAt.
	openedAt, failedAt time.Time
	// recovered is closed when the running probe returns. It is nil if none runs.
	recovered chan struct{}
}

func (b *circuitBreaker) recordFailure() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.failedAt) > queueDrainTimeout {
		b.openedAt = time.Now()
	}
	b.failedAt = time.Now()
	if b.recovered != nil {
		return
	}
	b.recovered = make(chan struct{})
	go func() {
		b.probe()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		close(b.recovered)
		b.recovered = nil
	}()
}

// admitRequest gives the probe a moment to succeed before it refuses the first request of a run.
func (b *circuitBreaker) admitRequest() bool {
	b.mutex.Lock()
	recovered, openedAt, failedAt := b.recovered, b.openedAt, b.failedAt
	b.mutex.Unlock()
	if recovered == nil || time.Since(failedAt) > queueDrainTimeout {
		return true
	}
	select {
	case <-recovered:
		return true
	case <-time.After(time.Until(openedAt.Add(queueDrainTimeout))):
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failedAt = time.Now()
	return false
}
