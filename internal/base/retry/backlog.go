package retry

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A Backlog drops operations once it has had over MaxBacklogLength for maxExcessTime. The length spares a program with
// a fixed number of workers, and the time spares a burst, such as that after an election.
const (
	MaxBacklogLength = 1024
	maxExcessTime    = 3 * time.Second
)

// Backlog has the shed operations that wait for a retry, in one or more Budgets. If it keeps growing, a program offers
// load whatever the latency, and each further one makes the oldest fail: they would hold its memory until their
// timeout, and then prolong the overload. Later steps of an operation never join it. The zero value is empty.
type Backlog struct {
	mutex sync.Mutex
	// waits has the context.CancelFunc of each wait, oldest first.
	waits list.List
	// excessStart is when the length last rose to MaxBacklogLength from at most half of that.
	excessStart time.Duration
	hasExcess   bool
}

// GetLength returns the number of waiting operations.
func (b *Backlog) GetLength() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waits.Len()
}

// addWait returns the context of an operation's wait, which ends if the operation is dropped, and the function that
// ends the wait. Only a new operation displaces others, so a burst loses none however long it takes.
func (b *Backlog) addWait(ctx context.Context, now time.Duration, isNew bool) (_ context.Context, endWait func()) {
	ctx, cancel := context.WithCancel(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch length := b.waits.Len(); {
	case length < MaxBacklogLength:
		b.hasExcess = b.hasExcess && length > MaxBacklogLength/2
	case !b.hasExcess:
		b.hasExcess, b.excessStart = true, now
	case isNew && now-b.excessStart > maxExcessTime:
		// Dropping two drains the excess at the rate at which it grew.
		for range min(2, length-MaxBacklogLength+1) {
			b.waits.Remove(b.waits.Front()).(context.CancelFunc)()
		}
	}
	element := b.waits.PushBack(cancel)
	return ctx, func() {
		cancel()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.waits.Remove(element)
	}
}
