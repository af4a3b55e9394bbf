package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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

// flushPacer is a Caller that can bound its packets.
type flushPacer interface {
	SetFlushInterval(address string, interval time.Duration)
}

// streamSet is the rpc.Caller for catalog replicas. It gives each lane the window of the replica that it uses.
type streamSet struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	lanes     [protocol.LaneCount]*lane
	writers   *writerTable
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
	address      string
	requestCount atomic.Int64

	// streamSet.mutex guards the remaining fields. isActive is set while the stream is pending or followed.
	isActive bool
	lastUse  time.Duration
	// windows has one size for each lane, or is nil until the replica has sent them.
	windows    []int64
	batchDelay time.Duration
}

func newStreamSet(scheduler sched.Scheduler, caller rpc.Caller) *streamSet {
	return &streamSet{
		scheduler: scheduler, caller: caller, lanes: newLanes(scheduler), activated: sched.NewSignal(),
		streams: map[string]*stream{}, writers: &writerTable{scheduler: scheduler},
	}
}

// Call implements rpc.Caller.
func (s *streamSet) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if laneIndex, cost := protocol.ComputeCredits(method, body); rpc.GetEnvelope(ctx).Origin != nil && cost > 0 {
		used, batchDelay := s.useStream(address, laneIndex)
		defer used.requestCount.Add(-1)
		if batchDelay > 0 && s.writers.mayBatch(ctx, method) {
			ctx = rpc.WithBatchDelay(ctx, batchDelay)
		}
	}
	defer s.writers.recordAnswer(ctx, method)
	return s.caller.Call(ctx, address, method, body, payload)
}

// useStream counts a request, which the caller subtracts again.
func (s *streamSet) useStream(address string, laneIndex protocol.Lane) (used *stream, batchDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used = s.streams[address]
	if used == nil {
		used = &stream{streamSet: s, address: address}
		s.streams[address] = used
	}
	if used.lastUse = s.scheduler.Now(); !used.isActive {
		used.isActive, s.pending = true, append(s.pending, used)
		s.activated.Notify()
	}
	if s.lanes[laneIndex].source != used {
		s.lanes[laneIndex].source = used
		used.applyWindows()
	}
	used.requestCount.Add(1)
	return used, used.batchDelay
}

// applyWindows sets the capacity of the lanes that use the stream. It requires the mutex.
func (s *stream) applyWindows() {
	if writes := s.lanes[protocol.WriteLane]; writes.source == s {
		writes.batchDelay.Store(int64(s.batchDelay))
	}
	for index, limited := range s.lanes {
		switch {
		case limited.source != s:
		case s.windows == nil:
			limited.setWindow(&limited.replicaWindow, protocol.InitialWindow)
		default:
			limited.setWindow(&limited.replicaWindow, max(s.windows[index], 1))
		}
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
		s.mutex.Lock()
		s.windows, s.batchDelay = windows.Sizes, time.Duration(windows.BatchDelay)
		s.applyWindows()
		s.mutex.Unlock()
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
		s.windows, s.batchDelay = nil, 0
		s.applyWindows()
	}
	return !s.isActive
}
