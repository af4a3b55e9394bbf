package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A proxy protects the replicas from many clients. Between a few busy ones and the replicas it only adds a hop, so
// those send their lookups and commits directly. journal/request-cost.md has the measurements.
const (
	maxBypassingClientCount = 64
	// A client is busy once it has sent busyBurstCount more lookups than one in each busyLookupInterval.
	busyLookupInterval, busyBurstCount = 20 * time.Millisecond, 100
	// A direct lookup that fails or takes bypassTimeout goes to the proxy, as do all others for bypassSuspension.
	bypassTimeout, bypassSuspension = 250 * time.Millisecond, 5 * time.Second
)

// proxyBypass decides which lookups and commits go directly.
type proxyBypass struct {
	mutex sync.Mutex
	// drainTime is when the lookups so far would have ended at one in each busyLookupInterval.
	drainTime, suspensionEnd time.Duration
	// commitsEnd is bypassTimeout after the last direct lookup, unless one has since failed.
	commitsEnd time.Duration
}

func newProxyBypass(now time.Duration) *proxyBypass {
	return &proxyBypass{drainTime: now, suspensionEnd: now, commitsEnd: now}
}

// admitRequest reports whether a request goes directly. A commit cannot be abandoned as early as a lookup, so it
// requires that one has just reached a replica.
func (b *proxyBypass) admitRequest(method *rpc.Descriptor, now time.Duration) bool {
	const burstTime = busyBurstCount * busyLookupInterval
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if method != protocol.Lookup.Descriptor {
		return (method == protocol.Commit.Descriptor || method == protocol.Merge.Descriptor) && now < b.commitsEnd
	}
	b.drainTime = min(max(b.drainTime, now)+busyLookupInterval, now+2*burstTime)
	return b.drainTime > now+burstTime && now >= b.suspensionEnd
}

func (b *proxyBypass) recordAnsweredLookup(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now >= b.suspensionEnd {
		b.commitsEnd = now + bypassTimeout
	}
}

func (b *proxyBypass) suspend(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.suspensionEnd, b.commitsEnd = now+bypassSuspension, now
}

// runBypassingTry reports whether a replica has answered the request in place of the proxy.
func (c *call) runBypassingTry(ctx context.Context) (isAnswered bool, err error) {
	if clientCount := c.clientCount.Load(); clientCount == 0 || clientCount > maxBypassingClientCount ||
		!c.bypass.admitRequest(c.method, c.scheduler.Now()) || c.GetProxy() == "" {
		return false, nil
	}
	tryContext := ctx
	if !c.isMutation {
		var cancel context.CancelFunc
		tryContext, cancel = c.scheduler.WithTimeout(ctx, bypassTimeout)
		defer cancel()
	}
	switch err = c.tryLeader(tryContext, c.sendToReplica); {
	case isAnswer(err) && !c.isMutation:
		c.bypass.recordAnsweredLookup(c.scheduler.Now())
	case !isAnswer(err) && ctx.Err() == nil && errcode.Convert(err).LeaderAddress == "":
		c.bypass.suspend(c.scheduler.Now())
	}
	c.recordAmbiguity(err)
	return isAnswer(err), err
}
