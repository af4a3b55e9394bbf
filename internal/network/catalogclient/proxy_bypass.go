package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A proxy protects the replicas from many clients. Between a few busy ones and the replicas it only adds a hop, so
// those send their lookups directly. journal/request-cost.md has the measurements.
const (
	maxBypassingClientCount = 64
	// A client is busy once it has sent busyBurstCount more lookups than one in each busyLookupInterval.
	busyLookupInterval, busyBurstCount = 20 * time.Millisecond, 100
	// A direct lookup that fails or takes bypassTimeout goes to the proxy, as do all others for bypassSuspension.
	bypassTimeout, bypassSuspension = 250 * time.Millisecond, 5 * time.Second
)

// proxyBypass decides which lookups go directly.
type proxyBypass struct {
	mutex sync.Mutex
	// drainTime is when the lookups so far would have ended at one in each busyLookupInterval.
	drainTime, suspensionEnd time.Duration
}

// recordLookup reports whether the client is busy, and the bypass is not suspended.
func (b *proxyBypass) recordLookup(now time.Duration) bool {
	const burstTime = busyBurstCount * busyLookupInterval
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.drainTime = min(max(b.drainTime, now)+busyLookupInterval, now+2*burstTime)
	return b.drainTime > now+burstTime && now >= b.suspensionEnd
}

func (b *proxyBypass) suspend(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.suspensionEnd = now + bypassSuspension
}

// runBypassingTry reports whether a replica has answered the request in place of the proxy.
func (c *call) runBypassingTry(ctx context.Context) (isAnswered bool, err error) {
	if clientCount := c.clientCount.Load(); c.method != protocol.Lookup.Descriptor || clientCount == 0 ||
		clientCount > maxBypassingClientCount || c.GetProxy() == "" || !c.bypass.recordLookup(c.scheduler.Now()) {
		return false, nil
	}
	tryContext, cancel := c.scheduler.WithTimeout(ctx, bypassTimeout)
	defer cancel()
	err = c.tryLeader(tryContext, c.sendToReplica)
	if !isAnswer(err) && ctx.Err() == nil && errcode.Convert(err).LeaderAddress == "" {
		c.bypass.suspend(c.scheduler.Now())
	}
	return isAnswer(err), err
}
