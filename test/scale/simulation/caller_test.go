package simulation

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// frameOverhead is that of a frame's header and its TLS record.
	frameOverhead = 48
	// A new connection takes a round trip for TCP and one for TLS.
	handshakeRoundTripCount, handshakeSize = 2, 1500
	maxCallTimeout                         = 10 * time.Minute
	oneWayQueueLength                      = 1 << 14
	// handshakeTime is a server's share of the CPU time of a handshake.
	handshakeTime = 500 * time.Microsecond
	// These are those of package transport.
	handshakeTimeout                       = 10 * time.Second
	maxRetransmissionCount                 = 3
	connectTimeout, acknowledgementTimeout = 2500 * time.Millisecond, 10 * time.Second
)

// listener counts the requests that it dispatches.
type listener struct {
	mux          *rpc.Mux
	countRequest func(method *rpc.Descriptor)
}

// caller is an rpc.Caller that has one connection to each address, as transport.Client does.
type caller struct {
	network  *network
	source   *host
	identity rpc.Peer

	mutex       sync.Mutex
	connections map[string]*connection
}

type connection struct {
	*caller
	id                  uint64
	requests, responses stream
	// lifetime ends when the caller learns that the connection has failed.
	lifetime  context.Context
	reset     context.CancelFunc
	callCount atomic.Int32
	// ready is closed after the handshake.
	ready          chan struct{}
	handshakeTimer *time.Timer
	// getOneWayQueue returns the queue of a goroutine that executes one-way requests in order.
	getOneWayQueue func() chan<- func()
	// newestGroup belongs to the goroutine of the network.
	newestGroup *requestGroup
}

// requestGroup is that of package transport: the forwarded requests that have arrived in one tick.
type requestGroup struct {
	arrivalTime  time.Duration
	mutex        sync.Mutex
	pendingCount int
}

func (c *connection) joinGroup() *requestGroup {
	if c.newestGroup == nil || c.newestGroup.arrivalTime != c.network.now {
		c.newestGroup = &requestGroup{arrivalTime: c.network.now}
	}
	c.newestGroup.mutex.Lock()
	defer c.newestGroup.mutex.Unlock()
	c.newestGroup.pendingCount++
	return c.newestGroup
}

// finishRequest reports whether others are pending.
func (g *requestGroup) finishRequest() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pendingCount--
	return g.pendingCount > 0
}

func (n *network) newCaller(source *host, identity rpc.Peer) *caller {
	return &caller{network: n, source: source, identity: identity, connections: map[string]*connection{}}
}

// getConnection returns nil if no process listens at address.
func (c *caller) getConnection(address string) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if opened := c.connections[address]; opened != nil && opened.lifetime.Err() == nil {
		return opened
	}
	stored, _ := c.network.hosts.Load(address)
	destination, _ := stored.(*host)
	if destination == nil || destination.listener.Load() == nil || destination.sockets.Err() != nil {
		return nil
	}
	opened := &connection{caller: c, id: destination.connectionCount.Add(1), ready: make(chan struct{})}
	opened.requests = stream{source: c.source, destination: destination, connection: opened}
	opened.responses = stream{source: destination, destination: c.source, connection: opened}
	opened.lifetime, opened.reset = context.WithCancel(destination.sockets)
	opened.getOneWayQueue = sync.OnceValue(opened.startOneWayQueue)
	opened.handshakeTimer = time.AfterFunc(handshakeTimeout, opened.reset)
	opened.continueHandshake(2 * handshakeRoundTripCount)
	c.connections[address] = opened
	return opened
}

// continueHandshake runs in the goroutine of the network, except for the first step.
func (c *connection) continueHandshake(remainingCount int) {
	sendNext := func() {
		direction := []*stream{&c.requests, &c.responses}[remainingCount%2]
		c.network.sendMessage(message{direction, handshakeSize, func() { c.continueHandshake(remainingCount - 1) }})
	}
	switch server := c.requests.destination; remainingCount {
	case 0:
		c.handshakeTimer.Stop()
		close(c.ready)
	case 1:
		duration := handshakeTime / time.Duration(max(server.handshakeSlotCount, 1))
		server.handshakeEnd = max(server.handshakeEnd, c.network.now) + duration
		time.AfterFunc(server.handshakeEnd-c.network.now, sendNext)
	default:
		sendNext()
	}
}

// getTimeout returns how long the caller's packets may stay unacknowledged.
func (c *connection) getTimeout() time.Duration {
	select {
	case <-c.ready:
		return acknowledgementTimeout
	default:
		return connectTimeout
	}
}

func (c *connection) startOneWayQueue() chan<- func() {
	queue := make(chan func(), oneWayQueueLength)
	go func() {
		for {
			select {
			case execute := <-queue:
				execute()
			case <-c.requests.destination.lifetime.Done():
				return
			}
		}
	}()
	return queue
}

// SetFlushInterval paces the requests, and bounds the wait of a response for its requestGroup.
func (c *caller) SetFlushInterval(address string, interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if paced := c.connections[address]; paced != nil {
		paced.requests.flushInterval.Store(int64(interval))
	}
}

// Call implements rpc.Caller. The death of the destination resets the connection at once.
func (c *caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	used := c.getConnection(address)
	if used == nil || c.source.lifetime.Err() != nil {
		time.Sleep(2 * (latencyTickCount + 1) * tickInterval)
		return rpc.Message{}, errcode.Unreachable.Errorf("%s refused the connection", address)
	}
	if !used.waitForSignal(ctx, used.ready) || ctx.Err() != nil {
		return rpc.Message{}, errcode.Unreachable.Errorf("%s was not sent to %s: %v", method.Name, address, ctx.Err())
	}
	used.callCount.Add(1)
	defer used.callCount.Add(-1)
	sent := &call{
		connection: used, method: method, body: bytes.Clone(body), payload: bytes.Join(payload, nil),
		envelope: rpc.GetEnvelope(ctx), timeout: maxCallTimeout, answered: make(chan struct{}),
	}
	if deadline, ok := ctx.Deadline(); ok {
		sent.timeout = min(time.Until(deadline)+time.Millisecond, maxCallTimeout)
	}
	size := frameOverhead + len(sent.body) + len(sent.payload)
	c.network.sendBatched(message{&used.requests, size, sent.receiveRequest}, rpc.GetBatchDelay(ctx))
	switch {
	case method.OneWay:
		return rpc.Message{}, nil
	case used.waitForSignal(ctx, sent.answered):
		return sent.response, sent.err
	case ctx.Err() == nil:
		return rpc.Message{}, errcode.NoResponse.Errorf("connection to %s ended: %w", address, rpc.ErrStaleConnection)
	}
	if used.callCount.Load() == 1 && used.requests.lossCount.Load() >= maxRetransmissionCount {
		used.reset()
	}
	c.network.sendMessage(message{&used.requests, frameOverhead, func() { sent.cancelHandler() }})
	return rpc.Message{}, errcode.NoResponse.Errorf("%s got no response from %s: %w", method.Name, address, ctx.Err())
}

func (c *connection) waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
	}
	select {
	case <-signal:
		return true
	case <-ctx.Done():
	case <-c.source.lifetime.Done():
	case <-c.lifetime.Done():
	}
	return false
}

// call is a request in flight.
type call struct {
	*connection
	method        *rpc.Descriptor
	body, payload []byte
	envelope      rpc.Envelope
	// As on the wire, timeout counts from the request's arrival.
	timeout       time.Duration
	cancelHandler context.CancelFunc

	answered chan struct{}
	response rpc.Message
	err      error
}

func (c *call) receiveRequest() {
	destination := c.requests.destination
	ctx, cancel := context.WithTimeout(destination.lifetime, c.timeout)
	c.cancelHandler = cancel
	var group *requestGroup
	if c.envelope.Origin != nil {
		group = c.joinGroup()
	}
	execute := func() {
		defer cancel()
		server := destination.listener.Load()
		server.countRequest(c.method)
		ctx, start := c.envelope.Open(rpc.WithConnectionID(rpc.WithPeer(ctx, c.identity), c.id)), time.Now()
		response, err := server.mux.Dispatch(ctx, c.method.ID, c.body, c.payload)
		var batchDelay time.Duration
		if group != nil && group.finishRequest() && time.Since(start) < rpc.MaxBatchedLatency {
			batchDelay = time.Duration(c.requests.flushInterval.Load())
		}
		if !c.method.OneWay && destination.lifetime.Err() == nil {
			c.sendResponse(response, err, batchDelay)
		}
	}
	if c.method.OneWay {
		c.getOneWayQueue() <- execute
	} else {
		sched.System.Go(execute)
	}
}

func (c *call) sendResponse(response rpc.Message, err error, batchDelay time.Duration) {
	size := frameOverhead + len(response.Body)
	if response.Payload != nil {
		size += len(response.Payload.Bytes)
	}
	if c.response = response; err != nil {
		c.response, c.err = rpc.Message{}, errcode.Convert(err)
	}
	c.network.sendBatched(message{&c.responses, size, func() { close(c.answered) }}, batchDelay)
}
