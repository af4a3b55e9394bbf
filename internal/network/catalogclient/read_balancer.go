package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// A proxy's follower keeps every read while it takes at most homeTolerance more than 1.5 times the best replica.
	homeTolerance = 10 * time.Millisecond
	// leaderHandicap is added to the leader's delay, because commits need its time.
	leaderHandicap = 25 * time.Millisecond
	// A replica without a read for samplingInterval gets one, whose latency replaces its estimate.
	samplingInterval = 250 * time.Millisecond
	// failureLatency is recorded for a read that a replica has refused or not answered.
	failureLatency = time.Second
	// A read at another replica goes to the follower after spillTimeoutFactor times its expected delay, within bounds.
	spillTimeoutFactor = 4
	minSpillTimeout    = maxBarrierWait
)

// readBalancer moves a proxy's reads away from a follower that lags. The reads of one connection share packets and read
// barriers, so it moves none while the follower is about as fast as any replica.
type readBalancer struct {
	scheduler sched.Scheduler

	mutex sync.Mutex
	// estimates is keyed by address.
	estimates map[string]*delayEstimate
}

// delayEstimate includes the wait for credits. Its times are the scheduler's.
type delayEstimate struct {
	meanLatency  time.Duration
	pendingCount int
	// lastProgress is the last answer, or the start of a read while none was pending.
	lastSend, lastAnswer, lastProgress time.Duration
}

func (e *delayEstimate) getDelay(now time.Duration) time.Duration {
	if e.pendingCount > 0 {
		return max(e.meanLatency, now-e.lastProgress, time.Millisecond)
	}
	return max(e.meanLatency, time.Millisecond)
}

// getEstimate requires the mutex.
func (b *readBalancer) getEstimate(address string, now time.Duration) *delayEstimate {
	estimate := b.estimates[address]
	if estimate == nil {
		estimate = &delayEstimate{lastSend: now - samplingInterval, lastAnswer: now - samplingInterval}
		b.estimates[address] = estimate
	}
	return estimate
}

// selectReplica returns home, or another of addresses with the timeout for a read there.
func (b *readBalancer) selectReplica(addresses []string, home, leader string) (selected string, timeout time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.scheduler.Now()
	own := b.getEstimate(home, now)
	homeDelay := own.getDelay(now)
	if homeDelay <= homeTolerance || now-own.lastSend >= samplingInterval/10 {
		return home, 0
	}
	var totalWeight float64
	bestDelay := homeDelay
	for _, address := range addresses {
		estimate := b.getEstimate(address, now)
		if address != home && now-estimate.lastSend >= samplingInterval {
			estimate.lastSend = now
			return address, minSpillTimeout
		}
		delay := estimate.getDelay(now)
		if address == leader {
			delay += leaderHandicap
		}
		bestDelay = min(bestDelay, delay)
		// The choice is random, so that the proxies do not all move to one replica.
		weight := 1 / (delay.Seconds() * delay.Seconds() * delay.Seconds())
		if totalWeight += weight; float64(b.scheduler.Uint64()>>11)/(1<<53)*totalWeight <= weight {
			selected, timeout = address, min(max(spillTimeoutFactor*delay, minSpillTimeout), failureLatency)
		}
	}
	if selected == "" || homeDelay <= bestDelay*3/2+homeTolerance {
		return home, 0
	}
	return selected, timeout
}

// measureReads returns send, which also updates the estimates. The failures after the end of ctx say nothing.
func (b *readBalancer) measureReads(ctx context.Context, send sendFunc) sendFunc {
	return func(tryContext context.Context, address string) error {
		start := b.scheduler.Now()
		b.mutex.Lock()
		estimate := b.getEstimate(address, start)
		if estimate.pendingCount++; estimate.pendingCount == 1 {
			estimate.lastProgress = start
		}
		estimate.lastSend = start
		b.mutex.Unlock()

		err := send(tryContext, address)

		b.mutex.Lock()
		defer b.mutex.Unlock()
		if estimate.pendingCount--; !isAnswer(err) && ctx.Err() != nil {
			return err
		}
		now, latency := b.scheduler.Now(), failureLatency
		if isAnswer(err) {
			latency = min(now-start, failureLatency)
		}
		if now-estimate.lastAnswer >= samplingInterval/2 {
			estimate.meanLatency = latency
		} else {
			estimate.meanLatency += (latency - estimate.meanLatency) / 16
		}
		estimate.lastAnswer, estimate.lastProgress = now, now
		return err
	}
}

// tryBalancedRead is tryRead for a proxy, whose credits protect the leader.
func (c *Client) tryBalancedRead(ctx context.Context, send sendFunc) error {
	send = c.reads.measureReads(ctx, send)
	leader := c.leader.getAddress()
	if !c.followers.selectHealthyFollower(leader) {
		return c.tryLeader(ctx, send)
	}
	if home := c.followers.getAddress(); home != "" {
		if address, timeout := c.reads.selectReplica(c.ListAddresses(), home, leader); address != home {
			tryContext, cancel := c.scheduler.WithTimeout(ctx, timeout)
			err := send(tryContext, address)
			if cancel(); !isReplicaFailure(err) || ctx.Err() != nil {
				return err
			}
		}
	}
	if err := c.tryFollowers(ctx, send); !isReplicaFailure(err) || ctx.Err() != nil {
		return err
	}
	return c.tryLeader(ctx, send)
}
