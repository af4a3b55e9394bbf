package proxy

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// journal/proxy-congestion.md has the measurements behind these values.
const (
	// targetQueueingDelay is the excess of a round trip from which the proxy's host counts as saturated. A read makes
	// four to six such round trips.
	targetQueueingDelay = 10 * time.Millisecond
	// The delay is sampled every busySampleInterval while reads are slow or limited, and every idleSampleInterval while
	// there are any.
	busySampleInterval, idleSampleInterval = 40 * time.Millisecond, 2 * time.Second
	sampleTimeout                          = time.Second
	// sampledReplicaCount replicas are pinged at once, and the first answer counts, so that one slow replica does not.
	sampledReplicaCount = 2
	// The first limit follows standingSampleCount delayed samples in a row, so that a short stall causes none.
	standingSampleCount = 4
	minHostWindow       = 8
	noHostWindow        = math.MaxInt32
	unknownRoundTrip    = math.MaxInt64
	// A delay that outlasts maxMinimumWindowTime at minHostWindow has another cause, and becomes the base.
	maxMinimumWindowTime = 2 * time.Second
)

// congestionController limits the reads, with which operations begin, while the proxy's own host is saturated.
//
// Its packets then wait in the kernel and its goroutines for a processor, where no queue of the proxy sees them, and
// every step of every operation is late. A ping's round trip has those delays, and none that arises in the catalog.
type congestionController struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	catalog   *catalogclient.Client
	reads     *lane
	// getBlockReads describes the queue of the operations' next step.
	getBlockReads func() flow.Statistics

	mutex sync.Mutex
	// baseRoundTrips has the shortest round trip to each address that has been pinged, or unknownRoundTrip.
	baseRoundTrips map[string]time.Duration

	// Only the goroutine of run uses the remaining fields.
	window float64
	// delayedCount counts the last samples in a row that were above the target.
	delayedCount int
	// minimumWindowStart is the last time at which window exceeded minHostWindow.
	minimumWindowStart time.Duration
}

func (c *congestionController) run(ctx context.Context) {
	c.window, c.baseRoundTrips = noHostWindow, map[string]time.Duration{}
	for lastAnswer := c.reads.lastAnswer.Load(); ctx.Err() == nil; {
		if c.window == noHostWindow && c.delayedCount == 0 {
			c.scheduler.Wait(ctx, c.reads.backlog.congested, idleSampleInterval)
			if ctx.Err() != nil || lastAnswer == c.reads.lastAnswer.Load() {
				continue
			}
			lastAnswer = c.reads.lastAnswer.Load()
		}
		start := c.scheduler.Now()
		if delay, hasAnswer := c.sampleDelay(ctx); hasAnswer && c.hasRecentReads() {
			c.adjustWindow(delay + c.estimateBlockDelay())
		} else {
			// Silent replicas are no evidence about this host, and a delay without reads is not caused by them.
			c.window, c.delayedCount = noHostWindow, 0
			c.reads.setWindow(&c.reads.hostWindow, noHostWindow)
		}
		c.scheduler.Wait(ctx, nil, max(0, start+busySampleInterval-c.scheduler.Now()))
	}
}

// estimateBlockDelay counts a queue of block reads that is as long as their window as targetQueueingDelay. That window
// keeps the round trips short, and an operation that the lane admits beyond it would wait, or be shed, a second time.
func (c *congestionController) estimateBlockDelay() time.Duration {
	blockReads := c.getBlockReads()
	return targetQueueingDelay * time.Duration(blockReads.WaitingCost) / time.Duration(max(blockReads.Capacity, 1))
}

func (c *congestionController) hasRecentReads() bool {
	return c.reads.GetStatistics().RunningCost > 0 ||
		c.scheduler.Now()-time.Duration(c.reads.lastAnswer.Load()) < idleSampleInterval
}

// sampleDelay returns how much longer than at best the first answer to concurrent pings has taken.
func (c *congestionController) sampleDelay(ctx context.Context) (delay time.Duration, hasAnswer bool) {
	addresses, start := c.catalog.ListAddresses(), c.scheduler.Now()
	if leader := c.catalog.GetLeaderAddress(); len(addresses) > sampledReplicaCount {
		// The leader's host has the most packets.
		addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == leader })
	}
	delays, answered := make(chan time.Duration, len(addresses)), sched.NewSignal()
	firstIndex := int(c.scheduler.Uint64() % uint64(len(addresses)))
	for offset := range addresses {
		address := addresses[(firstIndex+offset)%len(addresses)]
		// A base that is first measured during an overload would hide it.
		if _, wasPinged := c.recordRoundTrip(address, unknownRoundTrip); wasPinged && offset >= sampledReplicaCount {
			continue
		}
		c.scheduler.Go(func() {
			ctx, cancel := c.scheduler.WithTimeout(rpc.WithoutProxies(ctx), sampleTimeout)
			defer cancel()
			if _, err := protocol.Ping.Call(ctx, c.caller, address, &protocol.Empty{}); err == nil {
				excess, _ := c.recordRoundTrip(address, c.scheduler.Now()-start)
				delays <- excess
				answered.Notify()
			}
		})
	}
	if !c.scheduler.Wait(ctx, answered, sampleTimeout) {
		return 0, false
	}
	return <-delays, true
}

// recordRoundTrip returns the excess of roundTrip over the base of address.
func (c *congestionController) recordRoundTrip(
	address string, roundTrip time.Duration,
) (excess time.Duration, wasPinged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base, wasPinged := c.baseRoundTrips[address]
	if !wasPinged || roundTrip < base {
		base, c.baseRoundTrips[address] = roundTrip, roundTrip
	}
	return roundTrip - base, wasPinged
}

func (c *congestionController) adjustWindow(delay time.Duration) {
	now := c.scheduler.Now()
	if c.window > minHostWindow {
		c.minimumWindowStart = now
	} else if now-c.minimumWindowStart > maxMinimumWindowTime {
		c.mutex.Lock()
		clear(c.baseRoundTrips)
		c.mutex.Unlock()
	}
	// The error is 1 without a delay, 0 at the target, and approaches -1 far above it.
	relativeError := float64(targetQueueingDelay-delay) / float64(max(delay, targetQueueingDelay))
	if c.delayedCount++; relativeError >= 0 {
		c.delayedCount = 0
	}
	switch statistics := c.reads.GetStatistics(); {
	case c.window == noHostWindow && c.delayedCount < standingSampleCount:
	case relativeError < 0:
		c.window = max(min(c.window, float64(statistics.RunningCost))*(1+relativeError/2), minHostWindow)
	case c.window > 4*float64(max(statistics.RunningCost, protocol.InitialWindow)):
		c.window = noHostWindow
	default:
		c.window *= 1 + relativeError/4
	}
	c.reads.setWindow(&c.reads.hostWindow, int64(c.window))
}
