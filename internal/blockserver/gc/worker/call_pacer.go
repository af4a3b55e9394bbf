package worker

import (
	"context"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// lowSpaceByteRate replaces initialByteRate while uploads are about to be refused.
	initialByteRate, lowSpaceByteRate = 6 << 20, 24 << 20
	// deliveryByteCost is the charge for a delivery, whose cost is its packets and the recipient's spool file.
	deliveryByteCost = 16 << 10
	// minPause is the least backlog that is worth a timer.
	minPause = time.Millisecond
)

// callPacer spaces the calls of one attempt evenly. A burst of them would fill the link of the worker's host, and delay
// the clients' requests to all of its servers. The rate grows by its first value in each growthInterval of sending, so
// a shard's duration grows only with the square root of its size. Only one goroutine may use it.
type callPacer struct {
	scheduler      sched.Scheduler
	growthInterval time.Duration
	byteRate       float64
	byteCount      float64
	nextStart      time.Duration
}

func newCallPacer(scheduler sched.Scheduler, growthInterval time.Duration, byteRate float64) *callPacer {
	return &callPacer{scheduler: scheduler, growthInterval: growthInterval, byteRate: byteRate, nextStart: scheduler.Now()}
}

// waitForTurn returns once a call that moves byteCount bytes may start, or ctx has ended.
func (p *callPacer) waitForTurn(ctx context.Context, byteCount int) {
	now := p.scheduler.Now()
	p.nextStart = max(p.nextStart, now)
	if pause := p.nextStart - now; pause >= minPause {
		p.scheduler.Wait(ctx, nil, pause)
	}
	previous := p.computeDuration()
	p.byteCount += float64(byteCount)
	p.nextStart += p.computeDuration() - previous
}

// computeDuration returns the time in which the growing rate moves byteCount.
func (p *callPacer) computeDuration() time.Duration {
	intervalBytes := p.byteRate * p.growthInterval.Seconds()
	return time.Duration((math.Sqrt(1+2*p.byteCount/intervalBytes) - 1) * float64(p.growthInterval))
}
