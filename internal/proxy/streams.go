package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A stream without requests for streamIdleTimeout stops asking for credits.
	streamIdleTimeout = 2 * time.Second
	creditTimeout     = 3 * time.Second
	creditRetryDelay  = 200 * time.Millisecond
)

const (
	readTargetDelay = 20 * time.Millisecond
	// maxQueueDelay lets the backlog of an election, or of a lost proxy, drain. New requests go first meanwhile.
	maxQueueDelay = 3 * time.Second
)

// MaxQueuedRequestCount bounds the new and the retried requests that wait for the credits of the leader and a follower.
const MaxQueuedRequestCount = 2 * (maxWaitingReadCost + maxWaitingWriteCost)

const maxWaitingReadCost, maxWaitingWriteCost = 14_000, 4000

// laneOptions has the queue of each lane. A commit's latency limit is five times a read's, and large requests stay in
// order. The bounds hold about 3 s of a busy proxy's requests.
var laneOptions = [protocol.LaneCount]flow.Options{
	protocol.ReadLane:  {MaxWaitingCost: maxWaitingReadCost, TargetDelay: readTargetDelay, MaxDelay: maxQueueDelay},
	protocol.WriteLane: {MaxWaitingCost: maxWaitingWriteCost, TargetDelay: 5 * readTargetDelay, MaxDelay: maxQueueDelay},
	protocol.BulkLane:  {MaxWaitingCost: 1 << 16},
}

// flushPacer is a Caller that can bound its packets.
type flushPacer interface {
	SetFlushInterval(address string, interval time.Duration)
}

// streamSet is the rpc.Caller for catalog replicas. A forwarded request first waits for credits.
type streamSet struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	// activated is notified when a stream is added to pending.
	activated sched.Signal

	mutex sync.Mutex
	// streams has each replica that has been called, by address.
	streams map[string]*stream
	// pending has the streams whose credits nobody follows yet.
	pending []*stream
}

// stream is the traffic to one replica.
type stream struct {
	*streamSet
	address string
	lanes   [protocol.LaneCount]*flow.Queue
	lookups lookupTable
	// lastAnswer is a time of the scheduler.
	lastAnswer   atomic.Int64
	requestCount atomic.Int64

	// streamSet.mutex guards the remaining fields. isActive is set while the stream is pending or followed.
	isActive bool
	lastUse  time.Duration
}

func newStreamSet(scheduler sched.Scheduler, caller rpc.Caller) *streamSet {
	return &streamSet{scheduler: scheduler, caller: caller, activated: sched.NewSignal(), streams: map[string]*stream{}}
}

// Call implements rpc.Caller.
func (s *streamSet) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	origin := rpc.GetEnvelope(ctx).Origin
	lane, cost := protocol.ComputeCredits(method, body)
	if origin == nil || cost == 0 {
		return s.caller.Call(ctx, address, method, body, payload)
	}
	target := s.useStream(address)
	defer target.requestCount.Add(-1)
	request := flow.Request{User: origin.GetPrincipal(), Cost: cost, Priority: selectPriority(ctx, method)}
	ticket := target.lanes[lane].TryAcquire(request)
	send := func(beforeSend func()) (message rpc.Message, err error) {
		if ticket == nil {
			ticket, err = target.acquireCredits(ctx, lane, request)
		}
		if beforeSend(); err != nil {
			return rpc.Message{}, err
		}
		defer ticket.Release()
		// The request has been admitted, so the replica must not put it last.
		ctx := rpc.WithPriority(ctx, max(rpc.GetPriority(ctx), flow.PriorityNormal))
		if message, err = s.caller.Call(ctx, address, method, body, payload); !rpc.IsUnanswered(err) {
			target.lastAnswer.Store(int64(s.scheduler.Now()))
		}
		return message, err
	}
	if ticket == nil && method == protocol.Lookup.Descriptor {
		return target.lookups.mergeLookup(ctx, s.scheduler, lookupKey{*origin, request.Priority, string(body)}, send)
	}
	return send(func() {})
}

// selectPriority lets no commit go first. Every commit is a later step, so under overload all would wait in order of
// arrival, and none would be in time. A shed one is sent again, and makes its client hold back new operations.
func selectPriority(ctx context.Context, method *rpc.Descriptor) flow.Priority {
	switch protocol.GetForwardingClass(method) {
	case protocol.ForwardEssential:
		return flow.PriorityHigh
	case protocol.ForwardMutation:
		return min(rpc.GetPriority(ctx), flow.PriorityNormal)
	default:
		return rpc.GetPriority(ctx)
	}
}

// useStream counts a request, which the caller subtracts again.
func (s *streamSet) useStream(address string) *stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used, now := s.streams[address], s.scheduler.Now()
	if used == nil {
		used = &stream{streamSet: s, address: address}
		used.lastAnswer.Store(int64(now))
		for lane, options := range laneOptions {
			options.Name, options.Capacity = "the catalog", protocol.InitialWindow
			used.lanes[lane] = flow.New(s.scheduler, options)
		}
		s.streams[address] = used
	}
	if used.lastUse = now; !used.isActive {
		used.isActive, s.pending = true, append(s.pending, used)
		s.activated.Notify()
	}
	used.requestCount.Add(1)
	return used
}

// acquireCredits fails with errcode.Overloaded or errcode.Unreachable.
func (s *stream) acquireCredits(ctx context.Context, lane protocol.Lane, request flow.Request) (*flow.Ticket, error) {
	for {
		start := s.scheduler.Now()
		ticket, err := s.lanes[lane].Acquire(ctx, request)
		switch now, maxDelay := s.scheduler.Now(), laneOptions[lane].MaxDelay; {
		case err == nil:
			return ticket, nil
		case ctx.Err() != nil:
			return nil, errcode.Unreachable.Errorf("the request to %s was not sent: %s", s.address, err.Error())
		case maxDelay == 0 || now-max(start, time.Duration(s.lastAnswer.Load())) < maxDelay/2:
			return nil, err
		}
		// The replica is silent, as during an election, which must be only a delay.
	}
}

// run follows the credits of each stream in use, until ctx ends.
func (s *streamSet) run(ctx context.Context) {
	group := sched.NewGroup(s.scheduler, 0)
	for ctx.Err() == nil && s.scheduler.Wait(ctx, s.activated, sched.NoTimeout) {
		s.mutex.Lock()
		activated := s.pending
		s.pending = nil
		s.mutex.Unlock()
		for _, followed := range activated {
			group.Go(func() error {
				followed.followCredits(ctx)
				return nil
			})
		}
	}
	_ = group.Wait() // No task fails.
}

// followCredits returns when ctx ends or the stream is idle.
func (s *stream) followCredits(ctx context.Context) {
	known := &protocol.CreditWindows{}
	for ctx.Err() == nil && !s.deactivateIfIdle() {
		pollContext, cancel := s.scheduler.WithTimeout(ctx, creditTimeout)
		windows, err := protocol.AwaitCredits.Call(pollContext, s.caller, s.address, known)
		cancel()
		if err != nil || len(windows.Sizes) < len(s.lanes) {
			known = &protocol.CreditWindows{}
			_ = sched.Sleep(ctx, s.scheduler, creditRetryDelay) // It fails only when ctx ends.
			continue
		}
		known = windows
		for lane, queue := range s.lanes {
			queue.SetCapacity(max(windows.Sizes[lane], 1))
		}
		if pacer, ok := s.caller.(flushPacer); ok {
			pacer.SetFlushInterval(s.address, time.Duration(windows.FlushInterval))
		}
	}
}

// deactivateIfIdle also forgets the windows, which the replica gives to other proxies.
func (s *stream) deactivateIfIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isActive = s.requestCount.Load() > 0 || s.scheduler.Now()-s.lastUse < streamIdleTimeout; !s.isActive {
		for _, queue := range s.lanes {
			queue.SetCapacity(protocol.InitialWindow)
		}
	}
	return !s.isActive
}

// GetQueueStatistics describes the queues of each lane by its name, summed over the replicas. The capacity is that of
// the streams in use.
func (p *Proxy) GetQueueStatistics() map[string]flow.Statistics {
	p.streams.mutex.Lock()
	defer p.streams.mutex.Unlock()
	totals := map[string]flow.Statistics{}
	for lane, name := range [protocol.LaneCount]string{"read", "write", "bulk"} {
		var total flow.Statistics
		for _, counted := range p.streams.streams {
			statistics := counted.lanes[lane].GetStatistics()
			if counted.isActive {
				total.Capacity += statistics.Capacity
			}
			total.RunningCost += statistics.RunningCost
			total.WaitingCost += statistics.WaitingCost
			total.WaitingCount += statistics.WaitingCount
			total.AdmittedCount += statistics.AdmittedCount
			total.ShedCount += statistics.ShedCount
			total.WaitTime += statistics.WaitTime
		}
		totals[name] = total
	}
	return totals
}
