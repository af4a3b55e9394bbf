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
	readTargetDelay = 20 * time.Millisecond
	// maxQueueDelay lets the backlog of an election, or of a lost proxy, drain. New requests go first meanwhile.
	maxQueueDelay = 3 * time.Second
	// readOverloadDelay replaces it in a lasting overload, whose refusals would otherwise outlast it by maxQueueDelay.
	readOverloadDelay = 200 * time.Millisecond
)

// MaxQueuedRequestCount bounds the new and the retried requests that wait for the credits of the leader and a follower.
const MaxQueuedRequestCount = 2 * (maxWaitingReadCost + maxWaitingWriteCost)

const maxWaitingReadCost, maxWaitingWriteCost = 14_000, 4000

// laneOptions has the queue of each lane. A commit's latency limit is five times a read's, and large requests stay in
// order. The bounds hold about 3 s of a busy proxy's requests.
var laneOptions = [protocol.LaneCount]flow.Options{
	protocol.ReadLane: {
		MaxWaitingCost: maxWaitingReadCost, TargetDelay: readTargetDelay, MaxDelay: maxQueueDelay,
		OverloadDelay: readOverloadDelay,
	},
	protocol.WriteLane: {MaxWaitingCost: maxWaitingWriteCost, TargetDelay: 5 * readTargetDelay, MaxDelay: maxQueueDelay},
	protocol.BulkLane:  {MaxWaitingCost: 1 << 16},
}

var laneNames = [protocol.LaneCount]string{"read", "write", "bulk"}

// lane holds the requests of one protocol.Lane that wait for credits. It precedes the choice of the replica, so they
// keep their order and their age when that changes.
type lane struct {
	*flow.Queue
	scheduler sched.Scheduler
	index     protocol.Lane
	backlog   *backlogLimiter
	// lastAnswer is a time of the scheduler.
	lastAnswer   atomic.Int64
	waitingCount atomic.Int64
	// batchDelay is a time.Duration that the latency of its requests includes, and that is no sign of load.
	batchDelay atomic.Int64
	// source has the replicaWindow. It is the stream of the last request, and streamSet.mutex guards it.
	source *stream

	mutex sync.Mutex
	// The capacity is the lower of the replica's window and the congestionController's.
	replicaWindow, hostWindow int64
}

// setWindow changes one of the lane's two windows.
func (l *lane) setWindow(window *int64, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*window = size
	l.SetCapacity(min(l.replicaWindow, l.hostWindow))
}

func newLanes(scheduler sched.Scheduler) (lanes [protocol.LaneCount]*lane) {
	backlog := newBacklogLimiter(scheduler)
	for index := range protocol.LaneCount {
		lanes[index] = &lane{
			Queue: newLaneQueue(scheduler, index, protocol.InitialWindow), scheduler: scheduler, index: index, backlog: backlog,
			replicaWindow: protocol.InitialWindow, hostWindow: noHostWindow,
		}
		lanes[index].lastAnswer.Store(int64(scheduler.Now()))
	}
	return lanes
}

func newLaneQueue(scheduler sched.Scheduler, index protocol.Lane, capacity int64) *flow.Queue {
	options := laneOptions[index]
	options.Name, options.Capacity = "the catalog", capacity
	return flow.New(scheduler, options)
}

// forwardRequest sends a client's request to the catalog within the credits of its lane.
func (p *Proxy) forwardRequest(
	ctx context.Context, method *rpc.Descriptor, body, payload []byte,
) (rpc.Message, error) {
	laneIndex, cost := protocol.ComputeCredits(method, body)
	if cost == 0 {
		return p.Catalog.Forward(ctx, method, body, payload, nil)
	}
	used, peer := p.streams.lanes[laneIndex], rpc.GetPeer(ctx)
	request := flow.Request{User: peer.GetPrincipal(), Cost: cost, Priority: selectPriority(ctx, method)}
	send := func(beforeSend func()) (rpc.Message, error) {
		admit := func(ctx context.Context, try func(context.Context) error) error {
			return used.runAdmitted(ctx, request, func(ctx context.Context) error {
				beforeSend()
				return try(ctx)
			})
		}
		return p.Catalog.Forward(ctx, method, body, payload, admit)
	}
	if method == protocol.GetWritablePartitions.Descriptor {
		return p.samples.shareSample(ctx, p.options.Scheduler, send)
	}
	if method == protocol.Lookup.Descriptor && used.waitingCount.Load() > 0 {
		return p.lookups.mergeLookup(ctx, p.options.Scheduler, lookupKey{peer, request.Priority, string(body)}, send)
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

// runAdmitted is a catalogclient.AdmitFunc for request.
func (l *lane) runAdmitted(ctx context.Context, request flow.Request, try func(context.Context) error) error {
	backlogTicket, err := l.backlog.acquireWindow(ctx, l.index, request)
	if err != nil {
		return convertWaitError(ctx, err)
	}
	defer backlogTicket.Release()
	ticket := l.TryAcquire(request)
	if ticket == nil {
		if ticket, err = l.acquireCredits(ctx, request); err != nil {
			return convertWaitError(ctx, err)
		}
	}
	defer ticket.Release()
	start := l.scheduler.Now()
	// The request has been admitted, so the replica must not put it last.
	if err = try(rpc.WithPriority(ctx, max(rpc.GetPriority(ctx), flow.PriorityNormal))); !rpc.IsUnanswered(err) {
		now := l.scheduler.Now()
		l.lastAnswer.Store(int64(now))
		l.backlog.recordLatency(l.index, now-start-time.Duration(l.batchDelay.Load()), l.waitingCount.Load() > 0)
	}
	return err
}

// acquireCredits sheds no request while the replica is silent, as during an election, which must be only a delay.
func (l *lane) acquireCredits(ctx context.Context, request flow.Request) (*flow.Ticket, error) {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	for maxDelay := laneOptions[l.index].MaxDelay; ; {
		start := l.scheduler.Now()
		ticket, err := l.Acquire(ctx, request)
		if silence := l.scheduler.Now() - max(start, time.Duration(l.lastAnswer.Load())); err == nil ||
			ctx.Err() != nil || maxDelay == 0 || silence < maxDelay/2 {
			return ticket, err
		}
	}
}

// convertWaitError returns errcode.Overloaded or errcode.Unreachable, which both say that nothing was sent.
func convertWaitError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errcode.Unreachable.Errorf("the request was not sent to the catalog: %s", err.Error())
	}
	return err
}

// GetQueueStatistics describes the queue of each lane by its name, and that of its late requests.
func (p *Proxy) GetQueueStatistics() map[string]flow.Statistics {
	statistics := map[string]flow.Statistics{}
	for index, name := range laneNames {
		described := p.streams.lanes[index]
		statistics[name] = described.GetStatistics()
		if queue := described.backlog.queues[index]; queue != nil {
			statistics["late_"+name] = queue.GetStatistics()
		}
	}
	return statistics
}
