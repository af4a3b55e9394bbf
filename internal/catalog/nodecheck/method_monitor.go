package nodecheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// methodFaultTimeout ends a fault that no later request confirms or refutes, since callers avoid a faulty node.
const methodFaultTimeout = 15 * time.Second

// methodMonitor observes the results of a node's essential methods.
type methodMonitor struct {
	scheduler sched.Scheduler
	// streaks is complete before the first request. A pointer is nil unless the method's latest request has failed.
	streaks map[string]*atomic.Pointer[failureStreak]
}

// failureStreak is immutable.
type failureStreak struct {
	count     int
	lastTime  time.Duration
	lastError error
}

func installMethodMonitor(mux *rpc.Mux, scheduler sched.Scheduler) *methodMonitor {
	monitor := &methodMonitor{scheduler, map[string]*atomic.Pointer[failureStreak]{}}
	mux.Wrap(monitor.wrapHandler)
	return monitor
}

func (m *methodMonitor) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if !protocol.IsEssential(method) {
		return next
	}
	streak := new(atomic.Pointer[failureStreak])
	m.streaks[method.Name] = streak
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		response, err := next(ctx, body, payload)
		switch previous := streak.Load(); {
		case errors.Is(err, rpc.ErrWouldBlock): // The request is executed again, and that result counts.
		case errcode.Classify(err) == errcode.Internal && ctx.Err() == nil:
			streak.Store(&failureStreak{cmp.Or(previous, &failureStreak{}).count + 1, m.scheduler.Now(), err})
		case previous != nil:
			streak.Store(nil)
		}
		return response, err
	}
}

// describeFault returns CheckNodeResponse.MethodFault.
func (m *methodMonitor) describeFault() string {
	for _, name := range slices.Sorted(maps.Keys(m.streaks)) {
		streak := m.streaks[name].Load()
		if streak != nil && streak.count > 1 && m.scheduler.Now()-streak.lastTime < methodFaultTimeout {
			return fmt.Sprintf("its last %d %s requests: %s", streak.count, name, errcode.Convert(streak.lastError).Message)
		}
	}
	return ""
}
