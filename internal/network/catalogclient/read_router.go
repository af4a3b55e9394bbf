package catalogclient

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// journal/read-routing.md has the measurements behind these values.
const (
	routingInterval = 4 * time.Millisecond
	// Reads move to a replica once their delay exceeds 1.5 times the latency of its probe by moveMargin. The leader needs
	// leaderMargin more, because commits need its time.
	moveMargin   = 10 * time.Millisecond
	leaderMargin = 25 * time.Millisecond
	// A probe justifies a move for probeFreshness, and prevents a useless probe for probeLifetime, or for
	// fastProbeLifetime if it was about as fast as the current replica.
	fastProbeLifetime = 2 * time.Second
	probeFreshness    = 3 * routingInterval
	probeLifetime     = 250 * time.Millisecond
	readProbeTimeout  = time.Second
	// The timeout of a read at a replica other than the current one grows by timeoutFactor with each expiry, so that a
	// read which is slow everywhere completes.
	timeoutFactor = 4
)

// returnBackoff delays the return to the assigned follower after each departure. It restarts after a stay of its Limit.
var returnBackoff = sched.Backoff{Initial: time.Second, Limit: 16 * time.Second}

// readRouter has the replica for all reads of a proxy, which thus share packets and read barriers.
//
// While that replica delays them, the router probes the others with an empty read. If one answers much sooner, the
// pending reads move to it. A slow leader delays every replica alike, and so moves nothing. The same rule covers a
// follower that lags, is paused or is partitioned.
type readRouter struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	replicas  *addressList
	getLeader func() string

	mutex sync.Mutex
	// rank selects the assigned follower.
	rank    int
	address string
	// latency is a moving average of the answers of the replica at address.
	latency time.Duration
	// hasFailed means that it has failed a read at failureTime, and answered none that began well after that.
	hasFailed   bool
	failureTime time.Duration
	// tries holds each *routedTry in flight, oldest first.
	tries list.List
	// lastAnsweredStart is the latest start of a request that the replica at address has answered.
	lastAnsweredStart time.Duration
	// probes is keyed by address.
	probes map[string]*readProbe
	// moveTime is that of the last move. departureCount counts the recent ones away from the assigned follower.
	moveTime, returnTime time.Duration
	departureCount       int
	isWatching           bool
}

type routedTry struct {
	address string
	start   time.Duration
	cancel  context.CancelFunc
	// expiryCount counts the earlier tries of the read that the router has cancelled.
	expiryCount int
	isExpired   bool
	element     *list.Element
}

// readProbe is the last probe of one replica.
type readProbe struct {
	start, end              time.Duration
	isPending, hasSucceeded bool
}

func newReadRouter(client *Client) *readRouter {
	now := client.scheduler.Now()
	return &readRouter{
		scheduler: client.scheduler, caller: client.caller, replicas: client.replicas, getLeader: client.leader.getAddress,
		probes: map[string]*readProbe{}, lastAnsweredStart: now, moveTime: now, returnTime: now,
	}
}

func (r *readRouter) setRank(rank int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rank = rank
}

// listFollowers begins with the assigned follower. It requires the mutex.
func (r *readRouter) listFollowers(leader string) []string {
	followers := slices.DeleteFunc(slices.Clone(r.replicas.getAddresses()),
		func(address string) bool { return address == leader })
	first := r.rank % max(len(followers), 1)
	return slices.Concat(followers[first:], followers[:first])
}

// beginTry selects the current replica, or the first follower that is not excluded. It returns nil if there is none.
func (r *readRouter) beginTry(cancel context.CancelFunc, excluded []string, expiryCount int) *routedTry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	address := r.address
	if address == "" || slices.Contains(excluded, address) {
		followers := r.listFollowers(r.getLeader())
		index := slices.IndexFunc(followers, func(follower string) bool { return !slices.Contains(excluded, follower) })
		if index < 0 {
			return nil
		}
		if address = followers[index]; r.address == "" {
			r.address = address
		}
	}
	if !r.isWatching {
		r.isWatching = true
		r.scheduler.Go(r.watchTries)
	}
	started := &routedTry{address: address, start: r.scheduler.Now(), cancel: cancel, expiryCount: expiryCount}
	started.element = r.tries.PushBack(started)
	return started
}

// endTry reports whether the router has cancelled the try. isInterrupted means that its caller has given up.
func (r *readRouter) endTry(ended *routedTry, err error, isInterrupted bool) (isExpired bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tries.Remove(ended.element)
	switch {
	case ended.address != r.address:
	case isAnswer(err):
		r.recordAnswer(ended.start)
		r.hasFailed = r.hasFailed && ended.start < r.failureTime+probeLifetime/2
	case isReplicaFailure(err) && !isInterrupted && !ended.isExpired && !r.hasFailed:
		r.hasFailed, r.failureTime = true, r.scheduler.Now()
		r.routeReads()
	}
	return ended.isExpired
}

// recordAnswer takes the start of a request that the current replica has answered. It requires the mutex.
func (r *readRouter) recordAnswer(start time.Duration) {
	r.lastAnsweredStart = max(r.lastAnsweredStart, start)
	// A single slow read must not outweigh the others.
	r.latency += (min(r.scheduler.Now()-start, 2*r.latency+moveMargin) - r.latency) / 8
}

// watchTries runs while tries are in flight.
func (r *readRouter) watchTries() {
	for isWatching := true; isWatching; {
		r.scheduler.Wait(context.Background(), nil, routingInterval)
		r.mutex.Lock()
		r.routeReads()
		isWatching = r.tries.Len() > 0
		r.isWatching = isWatching
		r.mutex.Unlock()
	}
}

// routeReads starts probes, moves to a better replica, and cancels the overdue tries elsewhere. It requires the mutex.
func (r *readRouter) routeReads() {
	now, leader := r.scheduler.Now(), r.getLeader()
	followers, delay := r.listFollowers(leader), r.measureDelay(now)
	for index, address := range append(followers, leader) {
		// maxLatency is the longest probe of address that justifies a move.
		maxLatency := (delay - moveMargin) * 2 / 3
		switch {
		case address == r.address:
			continue
		case address == leader:
			maxLatency -= leaderMargin * 2 / 3
		case r.hasFailed:
			maxLatency = readProbeTimeout
		case r.address == leader && now-r.moveTime >= probeLifetime:
			// The leader's packets delay all reads, so it is left soon, and for a follower that is somewhat slower.
			maxLatency = max(maxLatency, 2*r.latency+moveMargin)
		case index == 0 && now >= r.returnTime:
			maxLatency = max(maxLatency, r.latency*5/4+moveMargin/4)
		}
		if r.hasFastProbe(address, now, maxLatency) {
			r.moveReads(address, now, len(followers) > 0 && r.address == followers[0])
			break
		}
	}
	r.expireTries(now)
}

// measureDelay returns the age of the oldest try at the current replica that no later request has overtaken, or that of
// its failure.
func (r *readRouter) measureDelay(now time.Duration) (delay time.Duration) {
	if r.hasFailed {
		return now - r.failureTime
	}
	for element := r.tries.Back(); element != nil; element = element.Prev() {
		pending := element.Value.(*routedTry)
		if pending.start <= r.lastAnsweredStart {
			break
		}
		if pending.address == r.address {
			delay = now - pending.start
		}
	}
	return delay
}

// hasFastProbe reports whether a fresh probe of address took less than maxLatency. Otherwise it starts one, unless the
// last one predicts that result again.
func (r *readRouter) hasFastProbe(address string, now, maxLatency time.Duration) bool {
	probe := r.probes[address]
	if maxLatency <= 0 || probe != nil && probe.isPending {
		return false
	}
	if probe != nil {
		latency, age := probe.end-probe.start, now-probe.end
		switch isFast := probe.hasSucceeded && latency < maxLatency; {
		case isFast && age <= probeFreshness:
			return true
		case isFast:
		case age < probeLifetime, age < fastProbeLifetime && probe.hasSucceeded && latency < min(2*r.latency, 4*moveMargin):
			return false
		}
	}
	r.startProbe(address, now)
	// A later answer of the current replica shows that a single read is slow, and not that replica.
	if newest := r.tries.Back(); newest == nil || now-newest.Value.(*routedTry).start > routingInterval {
		r.startProbe(r.address, now)
	}
	return false
}

// startProbe does nothing while the replica has one pending. It requires the mutex.
func (r *readRouter) startProbe(address string, now time.Duration) {
	if last := r.probes[address]; last != nil && last.isPending {
		return
	}
	probe := &readProbe{start: now, isPending: true}
	r.probes[address] = probe
	r.scheduler.Go(func() {
		ctx, cancel := r.scheduler.WithTimeout(rpc.WithoutProxies(context.Background()), readProbeTimeout)
		defer cancel()
		_, err := protocol.GetRoutes.Call(ctx, r.caller, address, &protocol.GetRoutesRequest{})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		probe.end, probe.isPending, probe.hasSucceeded = r.scheduler.Now(), false, err == nil
		if err == nil && address == r.address {
			r.recordAnswer(probe.start)
		}
	})
}

// moveReads requires the mutex. isDeparture delays the return to the assigned follower.
func (r *readRouter) moveReads(address string, now time.Duration, isDeparture bool) {
	if isDeparture {
		if now-r.moveTime >= returnBackoff.Limit {
			r.departureCount = 0
		}
		r.returnTime = now + returnBackoff.DrawDelay(r.scheduler, r.departureCount)
		r.departureCount++
	}
	probe := r.probes[address]
	r.address, r.hasFailed, r.moveTime = address, false, now
	r.latency, r.lastAnsweredStart = probe.end-probe.start, probe.start
}

// expireTries cancels the tries at other replicas that the current one would long have answered.
func (r *readRouter) expireTries(now time.Duration) {
	timeout := moveMargin + r.latency*3/2
	for element := r.tries.Front(); element != nil; element = element.Next() {
		pending := element.Value.(*routedTry)
		age := now - pending.start
		if age < timeout {
			break
		}
		for range pending.expiryCount {
			age /= timeoutFactor
		}
		if pending.address != r.address && age >= timeout && !pending.isExpired {
			pending.isExpired = true
			pending.cancel()
		}
	}
}

// tryRoutedRead is tryRead for a proxy. It asks the leader once followerTryCount replicas have failed.
func (c *call) tryRoutedRead(ctx context.Context) error {
	for failed := []string(nil); len(failed) < followerTryCount; {
		tryContext, cancel := context.WithCancel(ctx)
		try := c.reads.beginTry(cancel, failed, c.expiryCount)
		if try == nil {
			cancel()
			break
		}
		err := c.sendToReplica(tryContext, try.address)
		cancel()
		isExpired := c.reads.endTry(try, err, ctx.Err() != nil)
		if !isReplicaFailure(err) || ctx.Err() != nil {
			return err
		}
		if isExpired {
			c.expiryCount++
		}
		// After a move, the read follows the others.
		if !isExpired || len(failed) > 0 {
			failed = append(failed, try.address)
		}
	}
	return c.tryLeader(ctx, c.sendToReplica)
}
