package catalogclient

import (
	"sync"
	"time"
)

const (
	// transientOverload outlasts the replacement of a slow leader, during which requests pile up at any load.
	transientOverload = 5 * time.Second
	// overloadEndDelay without a refusal ends an overload.
	overloadEndDelay = 5 * time.Second
	answersPerRetry  = 10
)

// overloadBudget decides whether a refused request is retried. In a lasting overload, retries would multiply the
// requests until refusing them took all of the catalog's time.
type overloadBudget struct {
	mutex sync.Mutex
	// startTime and endTime delimit the latest overload.
	startTime, endTime time.Duration
	// credit counts the answers since startTime that have not paid for a retry.
	credit int
}

func (b *overloadBudget) recordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit++
}

// allowRetry records a refusal at time now.
func (b *overloadBudget) allowRetry(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now >= b.endTime {
		b.startTime, b.credit = now, 0
	}
	b.endTime = now + overloadEndDelay
	if now-b.startTime < transientOverload {
		return true
	}
	if b.credit < answersPerRetry {
		return false
	}
	b.credit -= answersPerRetry
	return true
}
