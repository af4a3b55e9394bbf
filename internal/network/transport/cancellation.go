package transport

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// cancelMethodID marks the one-way frame that cancels the request with the same ID. It is not a frameKind, because
// v0.1.0 closes the connection at an unknown kind, and only refuses an unknown method.
const cancelMethodID = 215

// maxRetransmissionCount timeouts in a row take 1.4 s on a LAN, and TCP then waits longer than a new connection would.
const maxRetransmissionCount = 3

var errPartitioned = errors.New("the peer acknowledges no packet")

// abandonRequest cancels a request, and does not wait for the connection. It closes a partitioned connection that no
// other call uses, so that the next call succeeds as soon as the partition has healed.
func (c *connection) abandonRequest(requestID uint32) {
	c.mutex.Lock()
	isLastCall := len(c.waiters) == 1
	c.mutex.Unlock()
	if isLastCall && c.stream.socket.readTCPInfo().Retransmits >= maxRetransmissionCount {
		c.fail(errPartitioned)
		return
	}
	header := frameHeader{kind: kindOneWay, method: cancelMethodID, requestID: requestID}
	// A failure closes the connection, which cancels all of its requests.
	go func() { _ = c.stream.sendFrame(c.lifetime, header, nil, nil) }()
}

// requestTable holds the requests of one connection that a server is executing.
type requestTable struct {
	executions sync.WaitGroup

	mutex    sync.Mutex
	contexts map[uint32]*requestContext
}

// addRequest returns the context of a handler. The caller calls cancelRequest when the handler has returned.
func (t *requestTable) addRequest(ctx context.Context, header frameHeader) context.Context {
	added := &requestContext{parent: ctx, deadline: time.Now().Add(header.timeout)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contexts[header.requestID] = added
	return added
}

func (t *requestTable) cancelRequest(requestID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cancelled, ok := t.contexts[requestID]; ok {
		cancelled.cancel()
		delete(t.contexts, requestID)
	}
}

// requestContext is a context.WithDeadline that is created at its first use. Many handlers read only the values.
type requestContext struct {
	parent   context.Context
	deadline time.Time

	mutex         sync.Mutex // guards the fields below
	created       context.Context
	cancelCreated context.CancelFunc
	isCancelled   bool
}

func (c *requestContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *requestContext) Done() <-chan struct{} { return c.createContext().Done() }

func (c *requestContext) Err() error { return c.createContext().Err() }

func (c *requestContext) Value(key any) any {
	c.mutex.Lock()
	source := cmp.Or(c.created, c.parent)
	c.mutex.Unlock()
	return source.Value(key)
}

func (c *requestContext) createContext() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.created == nil {
		if c.created, c.cancelCreated = context.WithDeadline(c.parent, c.deadline); c.isCancelled {
			c.cancelCreated()
		}
	}
	return c.created
}

func (c *requestContext) cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCancelled = true; c.created != nil {
		c.cancelCreated()
	}
}
