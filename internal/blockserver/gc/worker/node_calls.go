package worker

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/mark"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
)

// A call is overdue after hedgeFactor times the smoothed latency, and at least minHedgeDelay. initialLatency allows for
// handshakes, and each answer has a weight of 1/latencySmoothing.
const (
	hedgeFactor      = 4
	minHedgeDelay    = 50 * time.Millisecond
	initialLatency   = 250 * time.Millisecond
	latencySmoothing = 16
)

// nodeRead is one try to read a node from one replica.
type nodeRead struct {
	node  *nodeFetch
	store uint64
}

func (r nodeRead) isObsolete() bool { return r.node.isDone }

// nodeCall is one ReadNodes call.
type nodeCall struct {
	address   string
	reads     []nodeRead
	startTime time.Duration
	isOverdue bool

	// The call's goroutine sets these. contents is parallel to reads.
	contents []mark.Content
	endTime  time.Duration
	err      error
}

func (c *nodeCall) sumLengths() (byteCount int) {
	for _, read := range c.reads {
		byteCount += int(read.node.reference.Pointer.Length)
	}
	return byteCount
}

// callSet has the ReadNodes calls of one attempt at a shard. An overdue call is not canceled: it may still answer
// first, and its timeout tells the breaker about a silent server. Only one goroutine may use the set.
type callSet struct {
	lifetime context.Context
	cancel   context.CancelFunc
	options  *Options
	servers  *breaker.Breaker
	group    *sched.Group
	latency  time.Duration
	// timely has the calls in flight that are not overdue, oldest first. overdueCounts counts the others by address.
	timely        []*nodeCall
	overdueCounts map[string]int

	mutex      sync.Mutex
	ended      []*nodeCall
	endedEvent sched.Signal
}

func newCallSet(ctx context.Context, options *Options, servers *breaker.Breaker) *callSet {
	ctx, cancel := context.WithCancel(ctx)
	return &callSet{
		lifetime: ctx, cancel: cancel, options: options, servers: servers, group: sched.NewGroup(options.Scheduler, 0),
		latency: initialLatency, overdueCounts: map[string]int{}, endedEvent: sched.NewSignal(),
	}
}

// cancelCalls returns once no call is in flight.
func (s *callSet) cancelCalls() {
	s.cancel()
	_ = s.group.Wait() // Each call holds its own error.
}

func (s *callSet) isFull() bool { return len(s.timely) >= maxConcurrentCalls }

func (s *callSet) isOverdue(address string) bool { return s.overdueCounts[address] > 0 }

func (s *callSet) hasOverdueCall() bool { return len(s.overdueCounts) > 0 }

func (s *callSet) getHedgeDelay() time.Duration { return max(hedgeFactor*s.latency, minHedgeDelay) }

// waitForEvent returns once a call has ended or become overdue.
func (s *callSet) waitForEvent(ctx context.Context) {
	timeout := sched.NoTimeout
	if len(s.timely) > 0 {
		timeout = max(s.timely[0].startTime+s.getHedgeDelay()-s.options.Scheduler.Now(), 0)
	}
	s.options.Scheduler.Wait(ctx, s.endedEvent, timeout)
}

// collectRetries stores the results of the calls that have ended. It returns their nodes and those of the calls that
// have become overdue, of which each that is not done needs another try.
func (s *callSet) collectRetries() (nodes []*nodeFetch) {
	s.mutex.Lock()
	ended := s.ended
	s.ended = nil
	s.mutex.Unlock()
	for _, call := range ended {
		s.recordEnd(call)
		for index, read := range call.reads {
			if read.node.callCount--; !read.node.isDone {
				read.node.content, read.node.isDone = call.contents[index], call.contents[index].Err == nil
				nodes = append(nodes, read.node)
			}
		}
	}
	for now := s.options.Scheduler.Now(); len(s.timely) > 0 && now-s.timely[0].startTime >= s.getHedgeDelay(); {
		call := s.timely[0]
		s.timely, call.isOverdue = slices.Delete(s.timely, 0, 1), true
		s.overdueCounts[call.address]++
		for _, read := range call.reads {
			nodes = append(nodes, read.node)
		}
	}
	return nodes
}

func (s *callSet) recordEnd(call *nodeCall) {
	if !call.isOverdue {
		s.timely = slices.DeleteFunc(s.timely, func(other *nodeCall) bool { return other == call })
	} else if s.overdueCounts[call.address]--; s.overdueCounts[call.address] == 0 {
		delete(s.overdueCounts, call.address)
	}
	if call.err == nil {
		// The bound keeps one slow server from suspending the hedges.
		s.latency += (min(call.endTime-call.startTime, 2*s.getHedgeDelay()) - s.latency) / latencySmoothing
	}
}

func (s *callSet) startCall(call *nodeCall) {
	call.startTime = s.options.Scheduler.Now()
	s.timely = append(s.timely, call)
	s.group.Go(func() error {
		s.readNodes(call)
		call.endTime = s.options.Scheduler.Now()
		s.mutex.Lock()
		s.ended = append(s.ended, call)
		s.mutex.Unlock()
		s.endedEvent.Notify()
		return nil
	})
}

func (s *callSet) readNodes(call *nodeCall) {
	request := &protocol.ReadNodesRequest{}
	for _, read := range call.reads {
		reference := read.node.reference
		request.Nodes = append(request.Nodes, &protocol.GetBlockRequest{
			Store: read.store, Family: uint64(reference.Family), Pointer: reference.Pointer.Encode(),
		})
	}
	var nodeErrors map[uint32]*protocol.Error
	var remaining []byte
	call.err = s.servers.CallServer(s.lifetime, call.address, func(ctx context.Context) error {
		response, payload, err := protocol.ReadNodes.CallWithPayload(ctx, s.options.Caller, call.address, request, nil)
		if nodeErrors = response.GetErrors(); payload != nil {
			remaining = payload.Bytes
		}
		return err
	})
	call.contents = make([]mark.Content, len(call.reads))
	for index, read := range call.reads {
		if err := cmp.Or(call.err, nodeErrors[uint32(index)].Decode()); err != nil {
			call.contents[index].Err = err
			continue
		}
		pointer := read.node.reference.Pointer
		content := remaining[:min(int(pointer.Length), len(remaining))]
		remaining = remaining[len(content):]
		call.contents[index] = mark.Content{Bytes: content, Err: pointer.Verify(content)}
	}
}
