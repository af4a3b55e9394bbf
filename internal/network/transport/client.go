package transport

import (
	"context"
	"crypto/tls"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rlimit"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// defaultMaxConnections lets a busy client stay connected to every block server. A quiet one holds few, because
	// idle connections are closed.
	defaultMaxConnections = 4096
	idleTimeout           = time.Minute
)

var (
	// processConnectionCount counts the pooled connections of all Clients, which share the process's file descriptors.
	processConnectionCount atomic.Int64
	maxProcessConnections  = int64(rlimit.GetDescriptorLimit()) * 3 / 4
)

// ClientOptions configure a Client.
type ClientOptions struct {
	// TLS is nil in an insecure cluster.
	TLS *tls.Config
	// Identity is what an insecure server is told.
	Identity  rpc.Peer
	ClusterID string
	// MaxConnections bounds the open connections, except that none is closed while a call uses it. 0 selects 4,096.
	// All Clients together are also bounded to three quarters of the process's file descriptors.
	MaxConnections int
}

// Client is an rpc.Caller that keeps one connection to each address in use.
type Client struct {
	options ClientOptions
	// lifetime ends when the client is closed.
	lifetime context.Context
	cancel   context.CancelFunc
	// hasSucceeded is set by the first call that succeeds.
	hasSucceeded atomic.Bool

	mutex       sync.Mutex
	connections map[string]*pooledConnection
}

// pooledConnection adds the fields that Client.mutex guards.
type pooledConnection struct {
	*connection
	userCount int
	lastUse   time.Time
}

// NewClient returns a Client without connections.
func NewClient(options ClientOptions) *Client {
	options.TLS = prepareTLS(options.TLS)
	if options.MaxConnections == 0 {
		options.MaxConnections = defaultMaxConnections
	}
	client := &Client{options: options, connections: map[string]*pooledConnection{}}
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	go client.closeUnusableConnections()
	return client
}

// Close closes every connection and fails the calls in flight.
func (c *Client) Close() { c.cancel() }

// Call implements rpc.Caller.
func (c *Client) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if size := sumLengths(payload); size > rpc.MaxPayloadSize {
		return rpc.Message{}, errcode.LimitExceeded.Errorf("%s payload has %d bytes, the limit is %d",
			method.Name, size, rpc.MaxPayloadSize)
	}
	pooled := c.acquireConnection(address)
	defer c.releaseConnection(pooled)
	message, err := pooled.call(ctx, method, body, payload)
	if err == nil {
		c.hasSucceeded.CompareAndSwap(false, true)
	}
	return message, err
}

// CloseIdleConnection closes the connection to address, unless a call uses it.
func (c *Client) CloseIdleConnection(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pooled := c.connections[address]; pooled != nil && pooled.userCount == 0 {
		c.removeConnection(pooled)
	}
}

// GetIdleTime returns the time since the last byte from address, or the longest Duration without a connection.
func (c *Client) GetIdleTime(address string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pooled := c.connections[address]; pooled != nil && pooled.socket.Load() != nil {
		return sched.System.Now() - time.Duration(pooled.socket.Load().lastReadAt.Load())
	}
	return math.MaxInt64
}

func (c *Client) acquireConnection(address string) *pooledConnection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pooled := c.connections[address]
	switch {
	case pooled == nil:
		processConnectionCount.Add(1)
		pooled = c.addConnection(address, new(transferClock), c.hasSucceeded.Load())
	case pooled.lifetime.Err() != nil:
		// The failure of the previous connection may have been a refusal, which only the reply reports as such.
		pooled = c.addConnection(address, pooled.clock, false)
	}
	pooled.userCount++
	return pooled
}

func (c *Client) addConnection(address string, clock *transferClock, mayPipeline bool) *pooledConnection {
	pooled := &pooledConnection{connection: startConnection(c, address, clock, mayPipeline)}
	c.connections[address] = pooled
	return pooled
}

func (c *Client) releaseConnection(released *pooledConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released.userCount--
	// Only a new connection displaces one for the sake of the process, so no Client loses its last ones to the others.
	isNew := released.lastUse.IsZero()
	if released.userCount > 0 {
		return
	}
	released.lastUse = time.Now()
	isOverLimit := len(c.connections) > c.options.MaxConnections ||
		isNew && processConnectionCount.Load() > maxProcessConnections
	if !isOverLimit && c.lifetime.Err() == nil {
		return
	}
	oldest := released
	for _, pooled := range c.connections {
		if pooled.userCount == 0 && pooled.lastUse.Before(oldest.lastUse) {
			oldest = pooled
		}
	}
	c.removeConnection(oldest)
}

func (c *Client) removeConnection(pooled *pooledConnection) {
	pooled.fail(nil)
	// A connection that failed earlier may have been replaced.
	if c.connections[pooled.address] == pooled {
		delete(c.connections, pooled.address)
		processConnectionCount.Add(-1)
	}
}

func (c *Client) closeUnusableConnections() {
	ticks := time.Tick(addressCheckInterval)
	for isClosed := false; !isClosed; {
		select {
		case <-c.lifetime.Done():
			isClosed = true
		case <-ticks:
		}
		c.mutex.Lock()
		c.failMovedConnections(isSourceAddress)
		for _, pooled := range c.connections {
			if isClosed || pooled.userCount == 0 && time.Since(pooled.lastUse) >= idleTimeout {
				c.removeConnection(pooled)
			}
		}
		c.mutex.Unlock()
	}
}
