package server

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maximumDelay bounds the mean latency of the admitted requests of one method.
	maximumDelay = 200 * time.Millisecond
	// minimumConcurrency requests are always admitted. That fills the batches of the log, and absorbs short pauses.
	minimumConcurrency = 2048
)

// wrapHandler adds admission control to the methods whose rate follows the clients' load, and lets followers serve
// reads. Renewals, resolutions, heartbeats and consensus are never refused, because losing them creates more work.
func (s *Server) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	switch {
	case protocol.IsServedByFollowers(method):
		return limitDelay(s.scheduler, func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			return next(state.AllowFollowerRead(ctx), body, payload)
		})
	case method == protocol.Commit.Descriptor || method == protocol.Merge.Descriptor:
		return limitDelay(s.scheduler, next)
	}
	return next
}

// limitDelay refuses a request, before decoding it, if those in progress will take longer than maximumDelay.
func limitDelay(scheduler sched.Scheduler, next rpc.Handler) rpc.Handler {
	limiter := &concurrencyLimiter{periodStart: scheduler.Now()}
	refusal := errcode.Overloaded.Errorf("the catalog is overloaded: it has more than %s of requests in progress",
		maximumDelay)
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		if !limiter.admitRequest() {
			return rpc.Message{}, refusal
		}
		defer func() { limiter.finishRequest(scheduler.Now()) }()
		return next(ctx, body, payload)
	}
}

// concurrencyLimiter admits as many concurrent requests as lately finished in maximumDelay. By Little's law, that
// bounds their mean latency on any hardware.
type concurrencyLimiter struct {
	mutex               sync.Mutex
	runningCount, limit int
	// finishedCount counts from periodStart.
	finishedCount int
	periodStart   time.Duration
}

func (l *concurrencyLimiter) admitRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runningCount >= max(l.limit, minimumConcurrency) {
		return false
	}
	l.runningCount++
	return true
}

func (l *concurrencyLimiter) finishRequest(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	l.finishedCount++
	if elapsed := now - l.periodStart; elapsed >= maximumDelay {
		l.limit = int(time.Duration(l.finishedCount) * maximumDelay / elapsed)
		l.finishedCount, l.periodStart = 0, now
	}
}
