// Package credits bounds the load that reaches one catalog replica, whatever its clients offer. It sets the windows of
// the proxies, and limits the clients that have none.
package credits

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A proxy shares a lane until it has sent nothing in it for streamIdleTimeout.
	streamIdleTimeout = time.Second
	// A proxy with less than the busiest one's cost over minUsageDivisor, such as one that only samples this replica's
	// latency, takes nothing from the others' shares.
	minUsageDivisor = 16
	// maxPollTime bounds AwaitCredits.
	maxPollTime = time.Second
	// A window is sent again once it has changed by more than its share divided by changeDivisor.
	changeDivisor = 4
)

// Service is safe for concurrent use.
type Service struct {
	scheduler sched.Scheduler
	// flushInterval is a time.Duration.
	flushInterval atomic.Int64

	mutex sync.Mutex
	// streams has the proxies by name.
	streams map[string]*stream
	lanes   [protocol.LaneCount]lane
	// meanLatency is that of the last period.
	meanLatency time.Duration
	batchDelay  time.Duration
	// updateTime is when the shares were last computed.
	updateTime time.Duration
}

// stream is the state of one proxy. Service.mutex guards it.
type stream struct {
	// idleTimes has when the proxy ceases to share each lane.
	idleTimes [protocol.LaneCount]time.Duration
	// recentCosts has the finished cost, which is halved after each period.
	recentCosts [protocol.LaneCount]int64
	// suspendedCosts has the requests that wait for something other than the replica. They enlarge the windows.
	suspendedCosts [protocol.LaneCount]int64
	changed        sched.Signal
}

// NewService returns the service of one catalog replica.
func NewService(scheduler sched.Scheduler) *Service {
	s := &Service{scheduler: scheduler, streams: map[string]*stream{}, lanes: newLanes(), updateTime: scheduler.Now()}
	s.computeShares(scheduler.Now())
	return s
}

// RegisterHandlers adds protocol.AwaitCredits, and measures the forwarded requests to the handlers that mux has.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	mux.Wrap(s.wrapHandler)
	rpc.Handle(mux, protocol.AwaitCredits, s.awaitCredits)
}

// GetFlushInterval returns the mean time between two writes of each proxy.
func (s *Service) GetFlushInterval() time.Duration { return time.Duration(s.flushInterval.Load()) }

func (s *Service) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if !method.IsForwardable {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		proxy, isForwarded := rpc.GetProxy(ctx)
		laneIndex, cost := protocol.ComputeCredits(method, body)
		if !isForwarded || cost == 0 {
			return next(ctx, body, payload)
		}
		request := &request{service: s, proxyName: proxy.Name, lane: laneIndex, cost: cost}
		defer request.finish(s.scheduler.Now())
		return next(flow.WithSuspendObserver(ctx, request.suspend), body, payload)
	}
}

// request is a forwarded request in progress. Service.mutex guards its flags.
type request struct {
	service                 *Service
	proxyName               string
	lane                    protocol.Lane
	cost                    int64
	isSuspended, isFinished bool
}

func (r *request) suspend() {
	s := r.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !r.isSuspended && !r.isFinished {
		r.isSuspended = true
		source := s.getStream(r.proxyName)
		source.suspendedCosts[r.lane] += r.cost
		source.changed.Notify()
	}
}

func (r *request) finish(start time.Duration) {
	s, now := r.service, r.service.scheduler.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.isFinished = true
	source := s.getStream(r.proxyName)
	source.recentCosts[r.lane] += r.cost
	wasIdle := now >= source.idleTimes[r.lane]
	if source.idleTimes[r.lane] = now + streamIdleTimeout; wasIdle {
		s.computeShares(now)
		source.changed.Notify()
	}
	period := &s.lanes[r.lane].period
	if period.cost += r.cost; r.isSuspended {
		source.suspendedCosts[r.lane] -= r.cost
	} else {
		period.timedCount++
		period.latencySum += now - start
	}
	s.updateShares(now)
}

// getStream requires the mutex. Only the CA issues names, so the map stays small.
func (s *Service) getStream(proxyName string) *stream {
	found := s.streams[proxyName]
	if found == nil {
		found = &stream{changed: sched.NewSignal()}
		for index := range found.idleTimes {
			found.idleTimes[index] = s.updateTime
		}
		s.streams[proxyName] = found
	}
	return found
}

// updateShares requires the mutex.
func (s *Service) updateShares(now time.Duration) {
	if elapsed := now - s.updateTime; elapsed >= measurementPeriod {
		var total usage
		for index := range s.lanes {
			total.timedCount += s.lanes[index].period.timedCount
			total.latencySum += s.lanes[index].period.latencySum
			s.lanes[index].endPeriod(elapsed)
		}
		s.meanLatency = total.getMeanLatency()
		s.updateTime = now
		s.computeShares(now)
		for _, source := range s.streams {
			for index := range source.recentCosts {
				source.recentCosts[index] /= 2
			}
		}
	}
}

func (s *Service) computeShares(now time.Duration) {
	var streamCounts [protocol.LaneCount]int64
	var activeCount int64
	var maxCosts [protocol.LaneCount]int64
	for _, source := range s.streams {
		for index, cost := range source.recentCosts {
			maxCosts[index] = max(maxCosts[index], cost)
		}
	}
	for _, source := range s.streams {
		isActive := false
		for index, idleTime := range source.idleTimes {
			if now < idleTime && source.recentCosts[index] >= maxCosts[index]/minUsageDivisor {
				streamCounts[index]++
				isActive = true
			}
		}
		if isActive {
			activeCount++
		}
	}
	for index := range s.lanes {
		s.lanes[index].computeShare(streamCounts[index])
	}
	s.batchDelay = computeBatchDelay(streamCounts[protocol.WriteLane], s.lanes[protocol.WriteLane].getPeakRate())
	s.flushInterval.Store(int64(computeFlushInterval(activeCount, s.meanLatency)))
}

func (s *Service) awaitCredits(ctx context.Context, known *protocol.CreditWindows) (*protocol.CreditWindows, error) {
	deadline := s.scheduler.Now() + maxPollTime
	for {
		windows, hasChanged, changed := s.computeWindows(rpc.GetPeer(ctx).Name, known)
		if hasChanged || s.scheduler.Now() >= deadline || ctx.Err() != nil {
			return windows, nil
		}
		s.scheduler.Wait(ctx, changed, measurementPeriod)
	}
}

func (s *Service) computeWindows(
	proxyName string, known *protocol.CreditWindows,
) (windows *protocol.CreditWindows, hasChanged bool, changed sched.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.scheduler.Now()
	s.updateShares(now)
	source := s.getStream(proxyName)
	windows = &protocol.CreditWindows{FlushInterval: s.flushInterval.Load(), BatchDelay: int64(s.batchDelay)}
	hasChanged = len(known.Sizes) < len(s.lanes) ||
		differsBy(windows.BatchDelay, known.BatchDelay, known.BatchDelay/changeDivisor) ||
		differsBy(windows.FlushInterval, known.FlushInterval, max(known.FlushInterval, int64(time.Millisecond))/changeDivisor)
	for index, lane := range s.lanes {
		share := lane.share
		if now >= source.idleTimes[index] {
			// Many proxies may begin at once, before any of them is counted.
			share = min(share, protocol.InitialWindow)
		}
		if protocol.Lane(index) == protocol.BulkLane && source.suspendedCosts[index] > 0 {
			// A request above the share passes only an empty window. It would wait until the suspended ones have ended.
			share = max(share, protocol.MaxCommitCredits)
		}
		size := share + source.suspendedCosts[index]
		windows.Sizes = append(windows.Sizes, size)
		hasChanged = hasChanged || differsBy(size, known.Sizes[index], share/changeDivisor)
	}
	return windows, hasChanged, source.changed
}

func differsBy(left, right, tolerance int64) bool { return max(left-right, right-left) > tolerance }
