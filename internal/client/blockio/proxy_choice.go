package blockio

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A proxy saves a client the handshakes with the block servers, and costs a hop. So the small transfers of a quiet
// client use one, and a client that is busy enough to keep its own connections warm does not.
// journal/proxy-blocks.md has the measurements.
const (
	// A client is busy once its small transfers have exceeded busyRate bytes a second by burstSize. Each counts
	// requestOverhead more than its size.
	busyRate        = 4 << 20
	burstSize       = 8 << 20
	burstTime       = burstSize * time.Second / busyRate
	requestOverhead = 32 << 10
	// An operation from maxPacedSize on counts against the client's own concurrency limit, also if it uses a proxy.
	maxPacedSize = 1 << 20
	// After each maxProxyFailureCount failures through a proxy, a request is tried directly: the proxy may be cut off.
	maxProxyFailureCount = 2
	// Such tries start bypassInterval apart unless they succeed. After an outage of the block servers, all waiting
	// requests would otherwise connect to them.
	bypassInterval = time.Second
	// Once maxBypassCount such tries have succeeded, and none through the proxy, all go directly for suspensionTime.
	maxBypassCount, suspensionTime = 2, time.Minute
)

// proxyChooser decides which transfers go through a proxy.
type proxyChooser struct {
	// directSize is the size from which a transfer goes directly.
	directSize atomic.Int64
	// drainTime is the time.Duration at which busyRate has paid for the small transfers so far.
	drainTime atomic.Int64
	// bypassCount counts the requests that have succeeded directly after failing through the proxy, since one has
	// succeeded through it. The latest did so at bypassTime.
	bypassCount, bypassTime atomic.Int64
	// nextBypassTime is the time.Duration from which another request may try that.
	nextBypassTime atomic.Int64
}

// SetDirectTransferSize adopts the cluster's setting.
func (c *Client) SetDirectTransferSize(size int) { c.chooser.directSize.Store(int64(size)) }

func (c *Client) isSmall(size int) bool { return int64(size) < c.chooser.directSize.Load() }

// isQuiet reports whether nodes and small transfers go through a proxy, if there is one.
func (c *Client) isQuiet() bool {
	now, chooser := c.scheduler.Now(), &c.chooser
	return c.usesProxies && time.Duration(chooser.drainTime.Load())-now < burstTime &&
		(chooser.bypassCount.Load() < maxBypassCount || now-time.Duration(chooser.bypassTime.Load()) >= suspensionTime)
}

// IsAdmittedByProxy reports whether a proxy's queues pace an operation of size bytes, which holds little memory.
func (c *Client) IsAdmittedByProxy(size int64) bool {
	return size < maxPacedSize && c.isQuiet() && c.catalog.GetProxy() != ""
}

// recordDirectSuccess follows a direct try of a request.
func (c *Client) recordDirectSuccess(tries *proxyTries) {
	if !tries.isBypassing {
		return
	}
	c.chooser.nextBypassTime.Store(math.MinInt64)
	// A failure from before the previous direct success may be that of the servers, which have since returned.
	if c.chooser.bypassCount.Load() == 0 || int64(tries.lastSentAt) >= c.chooser.bypassTime.Load() {
		c.chooser.bypassTime.Store(int64(c.scheduler.Now()))
		c.chooser.bypassCount.Add(1)
	}
}

// recordTransfer follows each success, so that a client which is being shed does not leave its proxy.
func (c *Client) recordTransfer(size int) {
	if c.usesProxies && c.isSmall(size) {
		now, cost := c.scheduler.Now(), time.Duration(size+requestOverhead)*time.Second/busyRate
		// A concurrent update may be lost, which only delays the switch.
		drainTime := max(time.Duration(c.chooser.drainTime.Load()), now) + cost
		c.chooser.drainTime.Store(int64(min(drainTime, now+2*burstTime)))
	}
}

// errNoProxy means that a request was not sent, and goes directly.
var errNoProxy = errors.New("no proxy is available")

// proxyTries is the state of one get or put with respect to proxies.
type proxyTries struct {
	failureCount int
	// lastSentAt is the start of the last try that has failed.
	lastSentAt time.Duration
	// isBypassing means that the current try goes directly because of those failures.
	isBypassing bool
	// isDirect holds after an error that only the block servers themselves should confirm, such as a lost block.
	isDirect bool
	// isPrefetch means that the request is given up in place of a direct try.
	isPrefetch bool
}

// takeProxyTurn reports whether the next try of a request goes through a proxy.
func (c *Client) takeProxyTurn(tries *proxyTries) bool {
	tries.isBypassing = tries.failureCount >= maxProxyFailureCount && (tries.isPrefetch || c.beginBypass())
	if tries.isBypassing {
		tries.failureCount = 0
		return false
	}
	return !tries.isDirect && c.isQuiet()
}

func (c *Client) beginBypass() bool {
	now, next := c.scheduler.Now(), c.chooser.nextBypassTime.Load()
	return int64(now) >= next && c.chooser.nextBypassTime.CompareAndSwap(next, int64(now+bypassInterval))
}

// recordFailure does not count shedding, which a direct request would only evade. A timeout counts twice.
func (t *proxyTries) recordFailure(err error, sentAt, latency time.Duration) {
	t.lastSentAt = sentAt
	switch errcode.Classify(err) {
	case errcode.Overloaded:
	case errcode.PermissionDenied, errcode.NotFound, errcode.Corrupt, errcode.InvalidArgument, errcode.UnsupportedVersion:
		t.isDirect = true
	default:
		if t.failureCount++; isTimeout(latency) {
			t.failureCount++
		}
	}
}

// isTimeout reports whether a failure has taken as long as a proxy waits for a block server.
func isTimeout(latency time.Duration) bool { return latency >= protocol.MaxProxyTimeout/2 }

// tryProxy makes one try of call. send passes the timeout on, and returns only the error of its call.
func (c *Client) tryProxy(
	ctx context.Context, call *retry.Call, deadline time.Duration, isLaterStep bool,
	send func(ctx context.Context, address string, timeout time.Duration) error,
) error {
	isLaterStep = isLaterStep || rpc.GetPriority(ctx) == flow.PriorityHigh
	if !isLaterStep && c.catalog.GetProxy() != "" && !call.WaitForAdmission(ctx, deadline) {
		return errcode.Overloaded.Errorf("the proxy is overloaded, and has asked this client to send no new request")
	}
	hasProxy, err := c.catalog.TryProxy(ctx, func(ctx context.Context, address string) error {
		timeout := min(c.computeRequestTimeout(deadline), protocol.MaxProxyTimeout)
		ctx = rpc.WithPriority(ctx, choosePriority(call, isLaterStep))
		ctx, cancel := rpc.WithProgressTimeout(ctx, c.scheduler, c.caller, address, timeout+timeout/4)
		defer cancel()
		return send(ctx, address, timeout)
	})
	if !hasProxy {
		return errNoProxy
	}
	return err
}

// retryThroughProxy repeats try until it succeeds, the next try is to go directly, or deadline has passed. It returns
// errNoProxy in the second case, and the last error in the third.
func (c *Client) retryThroughProxy(
	ctx context.Context, call *retry.Call, tries *proxyTries, getDeadline func() time.Duration, try func() error,
) error {
	for c.takeProxyTurn(tries) {
		sentAt := c.scheduler.Now()
		err := try()
		if err == nil {
			c.chooser.bypassCount.Store(0)
			call.RecordSuccess()
			return nil
		}
		if errors.Is(err, errNoProxy) {
			break
		}
		if tries.recordFailure(err, sentAt, c.scheduler.Now()-sentAt); isAnswer(err) {
			call.RecordSuccess()
		}
		if !call.WaitForRetry(ctx, getDeadline(), err) {
			return err
		}
	}
	return errNoProxy
}
