package catalogclient

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// UseProxies sends the methods that have a protocol.ForwardingClass through a proxy whenever one works. It precedes the
// first call. The proxies, which may be none, are a saved result of ListProxies, and FollowMembership replaces them.
// Without a proxy, a follower then forwards those methods to a leader that this client cannot reach.
func (c *Client) UseProxies(proxies []*protocol.Proxy) {
	c.usesProxies = true
	c.caller = &indirectRouter{scheduler: c.scheduler, caller: c.caller, routes: map[string]*indirectRoute{}}
	c.leader.caller = c.caller
	s := c.proxies
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.proxies = proxies; len(proxies) > 0 {
		s.hasFailed, s.isSaved = slices.ContainsFunc(proxies, (*protocol.Proxy).GetUp), true
		s.startSelection("")
	}
}

// ListProxies returns the cluster's standalone proxies, sorted by name. The caller must not modify them.
func (c *Client) ListProxies() []*protocol.Proxy {
	c.proxies.mutex.Lock()
	defer c.proxies.mutex.Unlock()
	return c.proxies.proxies
}

// GetProxy returns the address of the standalone proxy that this client uses, or "" if it has no working one.
func (c *Client) GetProxy() string {
	address, _ := c.proxies.getProxy()
	return address
}

// WaitForProxy is GetProxy, but first waits until a proxy that has failed is replaced, or ctx ends. It leaves most of
// the client's timeout to the replicas.
func (c *Client) WaitForProxy(ctx context.Context) string {
	for deadline := c.scheduler.Now() + c.timeout/selectionTimeDivisor; ; {
		address, selected := c.proxies.getProxy()
		if selected == nil || !c.scheduler.Wait(ctx, selected, max(0, deadline-c.scheduler.Now())) {
			return address
		}
	}
}

// TryProxy sends one try through the proxy, and cancels it if that is replaced for its silence. It returns false if
// there is no proxy.
func (c *Client) TryProxy(
	ctx context.Context, send func(ctx context.Context, address string) error,
) (hasProxy bool, err error) {
	if c.WaitForProxy(ctx) == "" {
		return ctx.Err() != nil, errcode.Unreachable.Errorf("no proxy has answered")
	}
	tryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	try := c.proxies.beginTry(cancel)
	if try.address == "" {
		c.proxies.endTry(try, false)
		return false, nil
	}
	err = send(tryContext, try.address)
	return true, c.recordProxyResult(try, err, ctx.Err() != nil)
}

// recordProxyResult ends a try, and returns its result. isInterrupted means that its caller has given up.
func (c *Client) recordProxyResult(ended *try, err error, isInterrupted bool) error {
	isUnanswered := rpc.IsUnanswered(err)
	code := errcode.Classify(err)
	c.proxies.endTry(ended, !isUnanswered && code != errcode.NoQuorum)
	if !isInterrupted && (isUnanswered || code == errcode.NoQuorum || code == errcode.Unavailable) {
		// A proxy without a leader still serves blocks.
		c.proxies.examineProxy(ended.address, isUnanswered)
	}
	if isUnanswered && isAnswer(err) {
		// The proxy has refused the handshake. If the client is at fault, the replicas refuse it too.
		return errcode.Unreachable.Errorf("%s", err.Error())
	}
	return err
}
