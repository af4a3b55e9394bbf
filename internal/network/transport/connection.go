package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// connection multiplexes a client's calls to one address.
type connection struct {
	address string
	// lifetime ends, with a cause, when the connection fails or is closed.
	lifetime context.Context
	fail     context.CancelCauseFunc

	// ready is closed once either stream or dialError is set.
	ready     chan struct{}
	stream    *stream
	dialError error
	isProxy   bool
	// flushInterval is the time.Duration of Client.SetFlushInterval.
	flushInterval atomic.Int64
	// socket is set before the handshake.
	socket atomic.Pointer[rawSocket]
	// clock is shared with the failed connections that this one replaces.
	clock *transferClock

	mutex        sync.Mutex
	lastSequence uint32
	// waiters is nil once the connection has failed.
	waiters map[uint32]chan response
}

// startConnection dials in the background. With mayPipeline, requests need not wait for the reply to the hello.
func startConnection(owner *Client, address string, clock *transferClock, mayPipeline bool) *connection {
	c := &connection{address: address, clock: clock, ready: make(chan struct{}), waiters: map[uint32]chan response{}}
	c.lifetime, c.fail = context.WithCancelCause(owner.lifetime)
	go func() {
		if c.dialError = c.dial(owner, mayPipeline); c.dialError != nil {
			c.fail(c.dialError)
		}
		close(c.ready)
		if c.dialError == nil {
			c.fail(c.deliverResponses())
			c.failWaiters()
		}
	}()
	return c
}

func (c *connection) dial(owner *Client, mayPipeline bool) error {
	ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
	defer cancel()
	socket, err := DialSocket(ctx, "tcp", c.address)
	if err != nil {
		return errcode.Unreachable.Errorf("%s", err.Error())
	}
	c.stream = newStream(socket, owner.options.TLS, tls.Client)
	c.stream.socket.clock, c.stream.socket.traffic = c.clock, &ClientTraffic
	c.socket.Store(c.stream.socket)
	context.AfterFunc(c.lifetime, c.stream.close)
	c.stream.pacer.getInterval = func() time.Duration { return time.Duration(c.flushInterval.Load()) }
	if err := c.stream.sendHello(ctx, owner.options, mayPipeline); err != nil {
		return err
	}
	c.isProxy = c.stream.isProxy()
	return nil
}

func (c *connection) call(
	ctx context.Context, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	select {
	case <-c.ready:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return rpc.Message{}, errcode.Unreachable.Errorf("%s was not sent to %s: %w", method.Name, c.address, ctx.Err())
	}
	if c.dialError != nil {
		return rpc.Message{}, c.dialError
	}
	if c.isProxy && rpc.ExcludesProxies(ctx) {
		return rpc.Message{}, errcode.Unreachable.Errorf("%s was not sent to %s, which is a proxy", method.Name, c.address)
	}
	header := frameHeader{kind: kindOneWay, method: method.ID, timeout: maximumTimeout}
	if deadline, ok := ctx.Deadline(); ok {
		header.timeout = min(max(time.Until(deadline), 0)+time.Millisecond, maximumTimeout)
	}
	if method.OneWay {
		return rpc.Message{}, c.classifySendError(method, c.stream.sendFrame(ctx, header, body, payload))
	}

	envelope := rpc.GetEnvelope(ctx)
	if header.kind = kindRequest; envelope.Origin != nil {
		header.kind, header.batchDelay = kindForwarded, rpc.GetBatchDelay(ctx)
		body = prependOrigin(*envelope.Origin, feature.GetCaller(ctx), body)
	}
	if c.isProxy {
		c.stream.socket.delayAcknowledgements()
	}
	waiter := make(chan response, 1)
	requestID, err := c.addWaiter(waiter, envelope.Priority)
	if err == nil {
		header.requestID = requestID
		err = c.stream.sendFrame(ctx, header, body, payload)
	}
	if err == nil {
		select {
		case result := <-waiter:
			return result.message, result.failure
		case <-ctx.Done():
			err = getContextError(ctx)
			c.abandonRequest(requestID)
		}
	}
	c.takeWaiter(requestID)
	return rpc.Message{}, c.classifySendError(method, err)
}

// getContextError reports the end of rpc.WithProgressTimeout as a timeout.
func getContextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

func (c *connection) classifySendError(method *rpc.Descriptor, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errNotSent):
		return errcode.Unreachable.Errorf("%s was not sent to %s: the connection is blocked or closed",
			method.Name, c.address)
	}
	return errcode.NoResponse.Errorf("%s got no response from %s: %w", method.Name, c.address, err)
}

func (c *connection) addWaiter(waiter chan response, priority flow.Priority) (requestID uint32, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waiters == nil {
		return 0, errNotSent
	}
	c.lastSequence = c.lastSequence%maxSequence + 1
	requestID = encodeRequestID(c.lastSequence, priority)
	c.waiters[requestID] = waiter
	return requestID, nil
}

func (c *connection) takeWaiter(requestID uint32) chan response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiter := c.waiters[requestID]
	delete(c.waiters, requestID)
	return waiter
}

func (c *connection) deliverResponses() error {
	for hasWorked := false; ; hasWorked = true {
		requestID, result, err := c.stream.readResponse()
		if hasWorked && errors.Is(err, syscall.ECONNRESET) {
			return rpc.ErrStaleConnection
		}
		if err != nil {
			return err
		}
		if waiter := c.takeWaiter(requestID); waiter != nil {
			waiter <- result
		} else {
			result.message.Payload.Release()
		}
	}
}

func (c *connection) failWaiters() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cause := context.Cause(c.lifetime)
	if !errors.Is(cause, rpc.ErrStaleConnection) {
		// The caller must not take the connection's context.Canceled for its own.
		cause = errors.New(cause.Error())
	}
	failure := errcode.NoResponse.Errorf("connection to %s ended: %w", c.address, cause)
	for _, waiter := range c.waiters {
		waiter <- response{failure: failure}
	}
	c.waiters = nil
}
