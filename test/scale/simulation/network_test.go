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
	// A lost packet is sent again after minRetransmissionTimeout, which doubles with each loss.
	minRetransmissionTimeout = 200 * time.Millisecond
	retransmissionTickCount  = 40
)

// network moves packets between hosts. Only the goroutine of runTicks uses its queues, and those of hosts and streams.
type network struct {
	// hosts maps an address to its *host.
	hosts sync.Map

	mutex  sync.Mutex
	outbox []postedMessage

	now           time.Duration
	activeStreams []*stream
	// stalledStreams have lost packets.
	stalledStreams []*stream
	activeHosts    []*host
	// wire has the packets that hosts have sent in each of the last ticks.
	wire [latencyTickCount][]*packet
}

// host passes every packet that it sends or receives through one FIFO queue.
type host struct {
	name           string
	packetsPerTick int
	// lifetime ends when the host's process is killed, and sockets when its peers are told so.
	lifetime, sockets         context.Context
	stopProcess, resetSockets context.CancelFunc
	listener                  atomic.Pointer[listener]
	// isCutOff loses every packet. isRebooted means that another host has the address, and resets old connections.
	isCutOff, isRebooted atomic.Bool
	// handshakeSlotCount is the number of handshakes that it computes at once, unless it is 0.
	handshakeSlotCount int64
	// packetCount counts the packets that have left the queue.
	packetCount     atomic.Int64
	connectionCount atomic.Uint64

	queue []*packet
	// handshakeEnd is when the handshakes that it has accepted will have been computed.
	handshakeEnd time.Duration
}

func (h *host) killProcess() {
	h.stopProcess()
	h.resetSockets()
}

// stream is one direction of a connection. Messages that wait for its window or its flush interval share packets.
type stream struct {
	source, destination *host
	flushInterval       atomic.Int64
	connection          *connection

	waiting       []message
	isActive      bool
	inFlightCount int
	// batchEnd is when the first of waiting is due.
	batchEnd     time.Duration
	flushDueTime time.Duration
	// lost has been waiting since lossTime, and is sent again at retransmissionTime.
	lost                         []*packet
	lossTime, retransmissionTime time.Duration
	// lossCount counts the retransmissions of lost that were lost too.
	lossCount atomic.Int32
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

type postedMessage struct {
	message
	batchDelay time.Duration
}

func (n *network) sendMessage(sent message) { n.sendBatched(sent, 0) }

// sendBatched lets sent wait for up to batchDelay for the stream's next packet.
func (n *network) sendBatched(sent message, batchDelay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.outbox = append(n.outbox, postedMessage{sent, batchDelay})
}

func (n *network) runTicks(ctx context.Context) {
	var taken []postedMessage
	for tick := 0; ctx.Err() == nil; tick++ {
		time.Sleep(tickInterval)
		n.now += tickInterval
		n.mutex.Lock()
		taken, n.outbox = n.outbox, taken[:0]
		n.mutex.Unlock()
		for _, sent := range taken {
			if s := sent.stream; len(s.waiting) == 0 || n.now+sent.batchDelay < s.batchEnd {
				s.batchEnd = n.now + sent.batchDelay
			}
			sent.stream.waiting = append(sent.stream.waiting, sent.message)
			n.activateStream(sent.stream)
		}
		if tick%retransmissionTickCount == 0 {
			stalled := n.stalledStreams
			n.stalledStreams = nil
			stalled = keepActive(stalled, n.retransmitPackets)
			n.stalledStreams = append(n.stalledStreams, stalled...)
		}
		n.activeStreams = keepActive(n.activeStreams, func(flushed *stream) bool {
			flushed.isActive = flushed.lost == nil && n.flushStream(flushed)
			return flushed.isActive
		})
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

func (n *network) activateStream(s *stream) {
	if !s.isActive && len(s.waiting) > 0 {
		s.isActive, n.activeStreams = true, append(n.activeStreams, s)
	}
}

// retransmitPackets reports whether the stream is still stalled.
func (n *network) retransmitPackets(s *stream) bool {
	switch {
	case s.connection.lifetime.Err() != nil || s.source.lifetime.Err() != nil:
		return false
	case s == &s.connection.requests && n.now-s.lossTime >= s.connection.getTimeout():
		s.connection.reset()
		return false
	case n.now < s.retransmissionTime:
		return true
	case s.destination.isRebooted.Load() && !s.source.isCutOff.Load():
		s.connection.reset()
		return false
	case s.source.isCutOff.Load() || s.destination.isCutOff.Load():
		s.retransmissionTime = n.now + minRetransmissionTimeout<<s.lossCount.Add(1)
		return true
	}
	lost := s.lost
	s.lost = nil
	s.lossCount.Store(0)
	for _, resent := range lost {
		resent.isSent = false
		n.enqueuePacket(s.source, resent)
	}
	n.activateStream(s)
	return false
}

// flushStream reports whether messages are still waiting.
func (n *network) flushStream(s *stream) bool {
	interval := time.Duration(s.flushInterval.Load())
	if n.now < s.batchEnd || s.inFlightCount >= windowSize || s.flushDueTime-n.now > flushBurst*interval {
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
	if s := added.stream; target.isCutOff.Load() || s.lost != nil {
		if s.lost = append(s.lost, added); len(s.lost) == 1 {
			s.lossTime, s.retransmissionTime = n.now, n.now+minRetransmissionTimeout
			n.stalledStreams = append(n.stalledStreams, s)
		}
		return
	}
	if target.queue = append(target.queue, added); len(target.queue) == 1 {
		n.activeHosts = append(n.activeHosts, target)
	}
}

// serveQueue reports whether packets are still queued.
func (n *network) serveQueue(served *host, wire *[]*packet) bool {
	count := min(len(served.queue), served.packetsPerTick)
	for _, next := range served.queue[:count] {
		if !next.isSent {
			next.isSent, *wire = true, append(*wire, next)
			continue
		}
		next.stream.inFlightCount--
		for _, received := range next.messages {
			if served.lifetime.Err() == nil && next.stream.connection.lifetime.Err() == nil {
				received.deliver()
			}
		}
	}
	served.packetCount.Add(int64(count))
	served.queue = served.queue[count:]
	return len(served.queue) > 0
}
