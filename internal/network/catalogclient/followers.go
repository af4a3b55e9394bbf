package catalogclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// followerTryCount followers are asked without a backoff between them.
	followerTryCount = 2
	// leaderFallbackDelay is how long reachable followers may fail before a read goes to the leader.
	leaderFallbackDelay = 3 * time.Second
	// A follower is abandoned if it has answered nothing for followerTimeoutFactor times the mean latency, within these
	// bounds. It is pinged halfway. If it answers that, it waits for the leader as all others do, and has maxBarrierWait.
	minimumFollowerTimeout = 40 * time.Millisecond
	maximumFollowerTimeout = time.Second
	followerTimeoutFactor  = 4
	maxBarrierWait         = 400 * time.Millisecond
	// diversionDuration is how long reads go to followers after the last sign that they are a load for the leader.
	diversionDuration = time.Minute
)

// exclusionBackoff is how long a follower gets no reads after each failure in a row, while another has not failed.
var exclusionBackoff = sched.Backoff{Initial: 2 * time.Second, Limit: 30 * time.Second}

// exclusion is the state of a follower that has answered nothing since its failure.
type exclusion struct {
	failureCount int
	start, end   time.Duration
}

// followerSelector has the follower for all reads, so that they need one connection and share its read barriers. The
// address is empty if there is no follower.
type followerSelector struct {
	endpoint
	caller   rpc.Caller
	replicas *addressList

	// rank selects among the followers. It is random.
	rank uint64
	// exclusions is keyed by address. The address is selected again at reviewTime.
	exclusions map[string]exclusion
	reviewTime time.Duration
	// meanLatency is 0 before the first try.
	meanLatency  time.Duration
	diversionEnd time.Duration
}

func newFollowerSelector(scheduler sched.Scheduler, caller rpc.Caller, replicas *addressList) *followerSelector {
	now := scheduler.Now()
	f := &followerSelector{
		caller: caller, replicas: replicas, rank: scheduler.Uint64(), exclusions: map[string]exclusion{}, diversionEnd: now,
	}
	f.endpoint = endpoint{
		scheduler: scheduler, lastResponse: now, getThreshold: f.getHalfTimeout, examineSilence: f.examineSilentFollower,
		maxCheckDelay: minimumFollowerTimeout / 2,
	}
	return f
}

// selectFollower reports whether there is a follower.
func (f *followerSelector) selectFollower(leader string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.scheduler.Now()
	if f.address != "" && f.address != leader && now < f.reviewTime {
		return true
	}
	followers := slices.DeleteFunc(slices.Clone(f.replicas.getAddresses()),
		func(address string) bool { return address == leader })
	selected := ""
	if healthy := slices.DeleteFunc(slices.Clone(followers), f.hasFailedLately); len(healthy) > 0 {
		selected = healthy[f.rank%uint64(len(healthy))]
	} else if len(followers) > 0 {
		selected = slices.MinFunc(followers, func(left, right string) int {
			return cmp.Compare(f.exclusions[left].start, f.exclusions[right].start)
		})
	}
	f.moveTo(selected)
	f.reviewTime = now + time.Second
	return selected != ""
}

// selectHealthyFollower reports whether there is a follower that has not failed lately.
func (f *followerSelector) selectHealthyFollower(leader string) bool {
	hasFollower := f.selectFollower(leader)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return hasFollower && !f.hasFailedLately(f.address)
}

// hasFailedLately requires the mutex.
func (f *followerSelector) hasFailedLately(address string) bool {
	excluded, hasFailed := f.exclusions[address]
	return hasFailed && f.scheduler.Now() < excluded.end
}

func (f *followerSelector) getHalfTimeout() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.meanLatency == 0 {
		// The first read may wait for a handshake, among those of many other clients.
		return maximumFollowerTimeout / 2
	}
	return min(max(followerTimeoutFactor*f.meanLatency, minimumFollowerTimeout), maximumFollowerTimeout) / 2
}

// examineSilentFollower doubles the timeout if it abandons the follower, because every follower may be slow.
func (f *followerSelector) examineSilentFollower(address string, silence time.Duration) (delay time.Duration) {
	start, halfTimeout := f.scheduler.Now(), f.getHalfTimeout()
	if silence < max(2*halfTimeout, maxBarrierWait) {
		ctx, cancel := f.scheduler.WithTimeout(context.Background(), halfTimeout)
		defer cancel()
		_, err := protocol.Ping.Call(ctx, f.caller, address, &protocol.Empty{})
		if code := errcode.Classify(err); code != errcode.NoResponse && code != errcode.Unreachable {
			return silence / 2
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if address != f.address || f.lastResponse <= start {
		f.meanLatency = max(f.meanLatency, 4*halfTimeout/followerTimeoutFactor)
		f.markFailed(address)
		cancelTries(&f.tries, func(other string) bool { return other == address })
	}
	return minimumFollowerTimeout
}

// markFailed requires the mutex.
func (f *followerSelector) markFailed(address string) {
	now, excluded := f.scheduler.Now(), f.exclusions[address]
	if !f.hasFailedLately(address) {
		excluded.end = now + exclusionBackoff.ComputeDelay(excluded.failureCount)
		excluded.failureCount++
	}
	excluded.start = now
	if f.exclusions[address] = excluded; address == f.address {
		f.moveTo("")
	}
}

// recordResult ends a try. isInterrupted means that its caller has given up.
func (f *followerSelector) recordResult(ended *try, err error, isInterrupted bool) {
	hasFailed := isReplicaFailure(err)
	f.endTry(ended, !hasFailed)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !hasFailed && ended.address == f.address {
		delete(f.exclusions, ended.address)
	}
	switch latency := f.scheduler.Now() - ended.start; {
	case hasFailed && !isInterrupted:
		f.markFailed(ended.address)
	case !isAnswer(err) || ended.owner == &f.longPolls:
	case f.meanLatency == 0:
		f.meanLatency = max(latency, 1)
	default:
		// A request that has waited behind many newer ones says little about the follower.
		latency = min(latency, max(followerTimeoutFactor*f.meanLatency, minimumFollowerTimeout))
		f.meanLatency = max(f.meanLatency+(latency-f.meanLatency)/8, 1)
	}
}

func (f *followerSelector) startDiversion() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.diversionEnd = max(f.diversionEnd, f.scheduler.Now()+diversionDuration)
}

func (f *followerSelector) isDiverting() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.scheduler.Now() < f.diversionEnd
}

// PreferFollowers sends every read to a follower, if there is one. Otherwise a read goes to the leader, which saves a
// round trip between replicas, unless that has lately refused one as overloaded.
func (c *Client) PreferFollowers() {
	c.followers.mutex.Lock()
	defer c.followers.mutex.Unlock()
	c.followers.diversionEnd = math.MaxInt64
}

// tryRead sends a request of protocol.IsServedByFollowers, whose call began at start.
func (c *Client) tryRead(ctx context.Context, start time.Duration, send sendFunc) error {
	// A client that has lost the proxies is one of many that have.
	if c.followers.isDiverting() || c.usesProxies && len(c.ListProxies()) > 0 {
		err := c.tryFollowers(ctx, send)
		// Followers fail together when the leader is saturated, so falling back at once would send it every read.
		isOverdue := c.scheduler.Now()-start >= min(leaderFallbackDelay, c.timeout/4)
		mayFallBack := isOverdue || errcode.Classify(err) == errcode.Unreachable
		if !isReplicaFailure(err) || !mayFallBack || ctx.Err() != nil {
			return err
		}
	}
	err := c.tryLeader(ctx, send)
	if errcode.Classify(err) == errcode.Overloaded {
		c.followers.startDiversion()
	}
	return err
}

func (c *Client) tryFollowers(ctx context.Context, send sendFunc) error {
	var err error = errcode.Unreachable
	for tryCount := 0; tryCount < followerTryCount && isReplicaFailure(err) && ctx.Err() == nil; tryCount++ {
		if !c.followers.selectFollower(c.leader.getAddress()) {
			break
		}
		tryContext, cancel := context.WithCancel(ctx)
		try := c.followers.beginTry(cancel)
		if try.address != "" {
			err = send(tryContext, try.address)
		}
		if tryContext.Err() != nil && errcode.Classify(err) == errcode.Unreachable {
			// The follower is silent, and the request still waited for a credit or a handshake.
			err = errcode.NotLeader.Errorf("catalog replica at %s did not answer: %s", try.address, err.Error())
		}
		cancel()
		c.followers.recordResult(try, err, ctx.Err() != nil)
	}
	return err
}
