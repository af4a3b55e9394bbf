package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// maxUnqueuedLength bounds the responses that are sent at once.
	maxUnqueuedLength = 256 << 10
	// The window grows while transmissions take less than targetSendTime, and shrinks otherwise.
	minWindow, maxWindow = 4, 256
	targetSendTime       = 500 * time.Millisecond
	// maxSendTime is the longest that a transmission occupies the window, so that slow readers cannot keep the link idle.
	maxSendTime = time.Second
)

// sendQueue sends a relay's responses in order, a few at a time. If all shared the link, a copy for another relay would
// take as long as the whole queue, at each level of the tree (journal/relays.md).
type sendQueue struct {
	scheduler sched.Scheduler

	mutex sync.Mutex
	// A reader's transmission starts only while activeCount is below window.
	window, activeCount int
	waiting             []*transmission
}

// transmission is the sending of one response.
type transmission struct{ started, finished chan struct{} }

// startTransmission waits for room in the window, unless isUrgent. The caller finishes the result, also after an error.
func (q *sendQueue) startTransmission(ctx context.Context, isUrgent bool) (*transmission, error) {
	added := &transmission{started: make(chan struct{}), finished: make(chan struct{})}
	q.mutex.Lock()
	if isUrgent || q.activeCount < q.window {
		q.activateTransmission(added)
	} else {
		q.waiting = append(q.waiting, added)
	}
	q.mutex.Unlock()
	q.scheduler.Wait(ctx, added.started, sched.NoTimeout)
	return added, ctx.Err()
}

// finishTransmission accepts nil.
func (q *sendQueue) finishTransmission(ended *transmission) {
	if ended == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(t *transmission) bool { return t == ended })
	close(ended.finished)
}

// activateTransmission requires the mutex.
func (q *sendQueue) activateTransmission(next *transmission) {
	q.activeCount++
	close(next.started)
	startedAt := q.scheduler.Now()
	q.scheduler.Go(func() {
		q.scheduler.Wait(context.Background(), next.finished, maxSendTime)
		q.advanceWindow(q.scheduler.Now() - startedAt)
	})
}

func (q *sendQueue) advanceWindow(sendTime time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	if sendTime >= targetSendTime {
		q.window = max(q.window-1, minWindow)
	} else if len(q.waiting) > 0 {
		q.window = min(q.window+1, maxWindow)
	}
	for ; len(q.waiting) > 0 && q.activeCount < q.window; q.waiting = q.waiting[1:] {
		q.activateTransmission(q.waiting[0])
	}
}
