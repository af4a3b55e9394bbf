package credits

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// MaxDirectClientCount clients without a proxy may begin operations at one replica in each admissionPeriod.
	MaxDirectClientCount = 2048
	admissionPeriod      = time.Second
	maxRetryDelay        = 10 * time.Second
)

// ClientLimiter bounds the packets of clients without a proxy, which share none. The clients of a period are those that
// ask first, so none is excluded for long. The others are told to send nothing for a time that grows with their number.
type ClientLimiter struct {
	scheduler sched.Scheduler
	maxCount  int
	getLevel  func() feature.Level

	mutex     sync.Mutex
	admitted  map[clientKey]bool
	periodEnd time.Duration
	// refusalCount counts the current period.
	refusalCount int
}

// clientKey has the user for the sake of networks without connections.
type clientKey struct {
	connectionID uint64
	userName     string
}

// NewClientLimiter returns a limiter that admits maxCount clients at a time. It admits all below feature.Level3, at
// which there are no proxies, and clients of v0.3.0 ignore the delay of a refusal.
func NewClientLimiter(scheduler sched.Scheduler, maxCount int, getLevel func() feature.Level) *ClientLimiter {
	return &ClientLimiter{
		scheduler: scheduler, maxCount: maxCount, getLevel: getLevel,
		admitted: map[clientKey]bool{}, periodEnd: scheduler.Now(),
	}
}

// WrapHandler is an argument of rpc.Mux.Wrap. It never refuses a commit, or any other later step of an operation.
func (l *ClientLimiter) WrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if protocol.GetForwardingClass(method) != protocol.ForwardIdempotent {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		peer := rpc.GetPeer(ctx)
		if _, isForwarded := rpc.GetProxy(ctx); !isForwarded && peer.Role != rpc.RoleServer &&
			rpc.GetPriority(ctx) < flow.PriorityHigh {
			delay := l.admitClient(clientKey{rpc.GetConnectionID(ctx), peer.Name})
			if delay > 0 && l.getLevel() >= feature.Level3 {
				refusal := errcode.Convert(errcode.Overloaded.Errorf(
					"the catalog is overloaded: a replica serves at most %d clients without a proxy at once", l.maxCount))
				refusal.RetryDelay = delay
				return rpc.Message{}, refusal
			}
		}
		return next(ctx, body, payload)
	}
}

// admitClient returns 0, or the time for which a refused client is to wait.
func (l *ClientLimiter) admitClient(client clientKey) (retryDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := l.scheduler.Now(); now >= l.periodEnd {
		clear(l.admitted)
		l.periodEnd, l.refusalCount = now+admissionPeriod, 0
	}
	if len(l.admitted) < l.maxCount {
		l.admitted[client] = true
	}
	if l.admitted[client] {
		return 0
	}
	// The refused clients return at the rate at which they can be admitted.
	l.refusalCount++
	return min(time.Duration(l.refusalCount)*admissionPeriod/time.Duration(l.maxCount), maxRetryDelay)
}
