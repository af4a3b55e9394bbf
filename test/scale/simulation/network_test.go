package simulation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tickInterval is the resolution of the network's time.
	tickInterval = 250 * time.Microsecond
	// latencyTickCount gives a round trip of 2 ms on idle hosts.
	latencyTickCount = 3
	maxPacketSize    = 8960
	// windowSize is TCP's initial congestion window, in packets.
	windowSize = 10
	// flushBurst is that of package transport.
	flushBurst = 4
)

// network moves packets between hosts. Only the goroutine of runTicks uses its queues, and those of hosts and streams.
type network struct {
	packetsPerTick int
	// hosts maps an address to its *host.
	hosts sync.Map

	mutex  sync.Mutex
	outbox []message

	now           time.Duration
	activeStreams []*stream
	activeHosts   []*host
	// wire has the packets that hosts have sent in each of the last ticks.
	wire [latencyTickCount][]*packet
}

// host passes every packet that it sends or receives through one FIFO queue.
type host struct {
	name string
	// lifetime ends when the host's process is killed.
	lifetime context.Context
	kill     context.CancelFunc
	listener atomic.Pointer[listener]
	// isCutOff loses every packet.
	isCutOff atomic.Bool
	// packetCount counts the packets that have left the queue.
	packetCount atomic.Int64

	queue []*packet
}

// stream is one direction of a connection. Messages that wait for its window or its flush interval share packets.
type stream struct {
	source, destination *host
	flushInterval       atomic.Int64

	waiting       []message
	inFlightCount int
	flushDueTime  time.Duration
}

type message struct {
	stream *stream
	size   int
	// deliver must not block.
	deliver func()
}

type packet struct {
	stream *stream
	// messages are those that end in this packet.
	messages []message
	isSent   bool
}

func (n *network) sendMessage(sent message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.outbox = append(n.outbox, sent)
}

func (n *network) runTicks(ctx context.Context) {
	var taken []message
	for tick := 0; ctx.Err() == nil; tick++ {
		time.Sleep(tickInterval)
		n.now += tickInterval
		n.mutex.Lock()
		taken, n.outbox = n.outbox, taken[:0]
		n.mutex.Unlock()
		for _, sent := range taken {
			if sent.stream.waiting = append(sent.stream.waiting, sent); len(sent.stream.waiting) == 1 {
				n.activeStreams = append(n.activeStreams, sent.stream)
			}
		}
		n.activeStreams = keepActive(n.activeStreams, n.flushStream)
		wire := &n.wire[tick%latencyTickCount]
		for _, arrived := range *wire {
			n.enqueuePacket(arrived.stream.destination, arrived)
		}
		*wire = nil
		n.activeHosts = keepActive(n.activeHosts, func(served *host) bool { return n.serveQueue(served, wire) })
	}
}

// keepActive calls step for each element, and keeps those for which it returns true.
func keepActive[T any](elements []T, step func(T) bool) []T {
	kept := elements[:0]
	for _, element := range elements {
		if step(element) {
			kept = append(kept, element)
		}
	}
	return kept
}

// flushStream reports whether messages are still waiting.
func (n *network) flushStream(s *stream) bool {
	interval := time.Duration(s.flushInterval.Load())
	if s.inFlightCount >= windowSize || s.flushDueTime-n.now > flushBurst*interval {
		return true
	}
	s.flushDueTime = max(s.flushDueTime, n.now) + interval
	for len(s.waiting) > 0 && s.inFlightCount < windowSize {
		count, freeSize := 0, maxPacketSize
		for ; count < len(s.waiting) && s.waiting[count].size <= freeSize; count++ {
			freeSize -= s.waiting[count].size
		}
		if count < len(s.waiting) {
			s.waiting[count].size -= freeSize
		}
		n.enqueuePacket(s.source, &packet{stream: s, messages: s.waiting[:count]})
		s.waiting, s.inFlightCount = s.waiting[count:], s.inFlightCount+1
	}
	return len(s.waiting) > 0
}

func (n *network) enqueuePacket(target *host, added *packet) {
	if target.isCutOff.Load() {
		return
	}
	if target.queue = append(target.queue, added); len(target.queue) == 1 {
		n.activeHosts = append(n.activeHosts, target)
	}
}

// serveQueue reports whether packets are still queued.
func (n *network) serveQueue(served *host, wire *[]*packet) bool {
	count := min(len(served.queue), n.packetsPerTick)
	for _, next := range served.queue[:count] {
		if !next.isSent {
			next.isSent, *wire = true, append(*wire, next)
			continue
		}
		next.stream.inFlightCount--
		for _, received := range next.messages {
			if served.lifetime.Err() == nil {
				received.deliver()
			}
		}
	}
	served.packetCount.Add(int64(count))
	served.queue = served.queue[count:]
	return len(served.queue) > 0
}
