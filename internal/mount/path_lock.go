package mount

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A waiting writer excludes new readers for minExclusionTime plus 1/exclusionDivisor of its wait so far, and then
	// admits them for admissionFactor times as long.
	minExclusionTime = 50 * time.Millisecond
	exclusionDivisor = 50
	admissionFactor  = 2
)

// pathLock is a readers-writer lock. With sync.RWMutex, a directory rename that waits for one slow commit would block
// the requests on every other file.
type pathLock struct{ slots *semaphore.Weighted }

func newPathLock() pathLock { return pathLock{semaphore.NewWeighted(math.MaxInt32)} }

// RLock takes the lock for reading.
func (l pathLock) RLock() { _ = l.slots.Acquire(context.Background(), 1) }

// RUnlock undoes RLock.
func (l pathLock) RUnlock() { l.slots.Release(1) }

// Lock takes the lock for writing.
func (l pathLock) Lock() {
	for startedAt := time.Now(); ; {
		exclusionTime := minExclusionTime + time.Since(startedAt)/exclusionDivisor
		ctx, cancel := context.WithTimeout(context.Background(), exclusionTime)
		err := l.slots.Acquire(ctx, math.MaxInt32)
		if cancel(); err == nil {
			return
		}
		time.Sleep(admissionFactor * exclusionTime)
	}
}

// Unlock undoes Lock.
func (l pathLock) Unlock() { l.slots.Release(math.MaxInt32) }
