package proxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// journal/draining-a-backlog.md has the measurements behind these values.
const (
	backlogPeriod = 50 * time.Millisecond
	// minBacklogWindow lets late operations progress whatever the latency. They start with initialBacklogWindow.
	minBacklogWindow, initialBacklogWindow = 1, 16
	// maxBacklogHoldTime frees the window of requests that wait for a turn or a lock.
	maxBacklogHoldTime = 250 * time.Millisecond
)

// spareLatencies has the mean latency up to which a lane shows that the catalog has spare capacity.
var spareLatencies = [protocol.LaneCount]time.Duration{
	protocol.ReadLane: 25 * time.Millisecond, protocol.WriteLane: 50 * time.Millisecond,
}

// backlogLimiter gives the requests with flow.PriorityRetry only the catalog's spare capacity. A priority alone would
// let them fill every window, and so keep the latency of an overload until the last of them has been served. A slow
// lane limits the others too, because reads wait for the commits before them.
type backlogLimiter struct {
	scheduler sched.Scheduler
	// queues has nil for a lane without a spare latency.
	queues [protocol.LaneCount]*flow.Queue
	// congested is notified after each period without spare capacity.
	congested sched.Signal

	mutex     sync.Mutex
	periodEnd time.Duration
	// excessLatencies sums, over the period's requests, the latency less the lane's spare latency.
	excessLatencies [protocol.LaneCount]time.Duration
	// admissions has those of the last maxBacklogHoldTime, oldest first.
	admissions []backlogAdmission
}

type backlogAdmission struct {
	ticket *flow.Ticket
	expiry time.Duration
}

func newBacklogLimiter(scheduler sched.Scheduler) *backlogLimiter {
	limiter := &backlogLimiter{scheduler: scheduler, congested: sched.NewSignal(), periodEnd: scheduler.Now()}
	for index, latency := range spareLatencies {
		if latency > 0 {
			limiter.queues[index] = newLaneQueue(scheduler, protocol.Lane(index), initialBacklogWindow)
		}
	}
	return limiter
}

// acquireWindow returns a nil ticket for a request that it does not limit. It fails as flow.Queue.Acquire does.
func (b *backlogLimiter) acquireWindow(
	ctx context.Context, laneIndex protocol.Lane, request flow.Request,
) (*flow.Ticket, error) {
	if request.Priority != flow.PriorityRetry || b.queues[laneIndex] == nil {
		return nil, nil
	}
	b.mutex.Lock()
	b.releaseExpired()
	b.mutex.Unlock()
	ticket, err := b.queues[laneIndex].Acquire(ctx, request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.admissions = append(b.admissions, backlogAdmission{ticket, b.scheduler.Now() + maxBacklogHoldTime})
	return ticket, err
}

// releaseExpired requires the mutex.
func (b *backlogLimiter) releaseExpired() {
	for len(b.admissions) > 0 && b.admissions[0].expiry <= b.scheduler.Now() {
		b.admissions[0].ticket.Release()
		b.admissions = b.admissions[1:]
	}
}

// recordLatency takes the time for which a request has held its credits, and whether others wait for them.
func (b *backlogLimiter) recordLatency(laneIndex protocol.Lane, latency time.Duration, hasWaiters bool) {
	// One request that has waited for a turn or a lock must not outweigh the others.
	excess := min(latency, 2*spareLatencies[laneIndex]) - spareLatencies[laneIndex]
	if hasWaiters {
		excess = spareLatencies[laneIndex]
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.excessLatencies[laneIndex] += excess
	if now := b.scheduler.Now(); now >= b.periodEnd {
		b.releaseExpired()
		b.adjustWindows(slices.Max(b.excessLatencies[:]) > 0)
		b.periodEnd, b.excessLatencies = now+backlogPeriod, [protocol.LaneCount]time.Duration{}
	}
}

func (b *backlogLimiter) adjustWindows(isCongested bool) {
	if isCongested {
		b.congested.Notify()
	}
	for _, queue := range b.queues {
		if queue == nil {
			continue
		}
		statistics := queue.GetStatistics()
		switch window := statistics.Capacity; {
		case isCongested:
			queue.SetCapacity(max(window/2, minBacklogWindow))
		case statistics.WaitingCount > 0 || window < initialBacklogWindow:
			queue.SetCapacity(window + window/8 + 1)
		default:
			queue.SetCapacity(max(window-window/8, initialBacklogWindow))
		}
	}
}
