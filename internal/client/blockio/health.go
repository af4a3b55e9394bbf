package blockio

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// penaltyBackoff gives the time for which a store is avoided after repeated failures.
var penaltyBackoff = sched.Backoff{Initial: 100 * time.Millisecond, Limit: 30 * time.Second, Factor: 4}

const (
	probeInterval       = time.Second
	minProbeTimeout     = 10 * time.Millisecond
	defaultProbeTimeout = time.Second
	// reportedPenalty is how long a client avoids a store that its proxy avoids.
	reportedPenalty = time.Second
	// probeCost is charged for all but one probe in each probeInterval.
	probeCost retry.Cost = 1

	// successesPerLevel successes undo one step of penaltyBackoff, whose last step is maxPenaltyLevel. A single success
	// proves little: a starved server answers quickly whenever it runs.
	successesPerLevel = 16
	maxPenaltyLevel   = 5
)

// operation separates the health of gets and puts: a store with a full or slow disk may still read well.
type operation uint8

const (
	getOperation operation = iota
	putOperation
)

type penaltyKey struct {
	store     uint64
	operation operation
}

type penalty struct {
	// requiredSuccesses is the number of successes after which the penalty is forgotten.
	requiredSuccesses int
	endsAt            time.Duration
}

// computeMaxRequiredSuccesses returns the highest requiredSuccesses at which the next failure gets the given
// level of penaltyBackoff.
func computeMaxRequiredSuccesses(level int) int { return (level+1)*successesPerLevel - 1 }

// suspect is a server that has not answered since one of its requests failed or was slow.
type suspect struct {
	probeTimeout   time.Duration
	nextProbeAt    time.Duration
	hasFailedProbe bool
}

// healthTable records which replicas to avoid. It is only a preference: an avoided replica is used if no other is left.
//
// A server that is down, paused or behind a slow network stays avoided until it answers a background ping, so no
// request waits for it a second time. A ping says nothing about a disk, so a store also serves a growing penalty.
type healthTable struct {
	lifetime  context.Context
	scheduler sched.Scheduler
	caller    rpc.Caller
	retries   *retry.Budget

	mutex     sync.Mutex
	penalties map[penaltyKey]penalty
	suspects  map[string]*suspect
	// downAddresses and downStores are sorted. They come from the catalog, which also detects their return.
	downAddresses []string
	downStores    []uint64
	// nextUnpaidProbeAt is when the next probe of any server may begin without tokens.
	nextUnpaidProbeAt time.Duration
}

func newHealthTable(c *Client) *healthTable {
	return &healthTable{
		lifetime: c.lifetime, scheduler: c.scheduler, caller: c.caller,
		retries: c.retries, nextUnpaidProbeAt: c.scheduler.Now(),
		penalties: map[penaltyKey]penalty{}, suspects: map[string]*suspect{},
	}
}

func (h *healthTable) isAvoided(replica *protocol.Replica, operation operation) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isServerDown := slices.BinarySearch(h.downAddresses, replica.Address)
	if _, isStoreDown := slices.BinarySearch(h.downStores, replica.Store); isServerDown || isStoreDown {
		return true
	}
	if server, ok := h.suspects[replica.Address]; ok {
		h.probeIfDue(replica.Address, server)
		return true
	}
	current, ok := h.penalties[penaltyKey{replica.Store, operation}]
	return ok && h.scheduler.Now() < current.endsAt
}

// isUnresponsive reports whether the replica's server failed its last probe.
func (h *healthTable) isUnresponsive(replica *protocol.Replica) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	server, ok := h.suspects[replica.Address]
	return ok && server.hasFailedProbe
}

func (h *healthTable) recordSuccess(replica *protocol.Replica, operation operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := penaltyKey{replica.Store, operation}
	if current := h.penalties[key]; current.requiredSuccesses > 1 {
		h.penalties[key] = penalty{requiredSuccesses: current.requiredSuccesses - 1, endsAt: current.endsAt}
	} else {
		delete(h.penalties, key)
	}
	delete(h.suspects, replica.Address)
}

// recordFailure avoids the replica until its penalty has ended and its server has answered a ping within probeTimeout.
// A probeTimeout of 0 requires no ping.
func (h *healthTable) recordFailure(replica *protocol.Replica, operation operation, probeTimeout time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.raisePenalty(penaltyKey{replica.Store, operation}, h.scheduler.Now())
	if probeTimeout > 0 {
		h.suspectServer(replica.Address, probeTimeout)
	}
}

// recordRefusal briefly avoids an overloaded store. Load is not failure: the penalty does not grow, and the server's
// other stores stay in use.
func (h *healthTable) recordRefusal(replica *protocol.Replica, operation operation) {
	h.avoidStore(penaltyKey{replica.Store, operation}, penaltyBackoff.Initial)
}

// avoidStore makes a penalty last for at least duration, without raising its level.
func (h *healthTable) avoidStore(key penaltyKey, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	endsAt := h.scheduler.Now() + duration
	if current, ok := h.penalties[key]; !ok || current.endsAt < endsAt {
		h.penalties[key] = penalty{requiredSuccesses: current.requiredSuccesses, endsAt: endsAt}
	}
}

// recordSlowGet is recordFailure for a get, sent at sentAt, that a hedge has overtaken. An isolated one earns no
// penalty: healthy servers have them too, and the other replicas do not have this one's blocks cached.
func (h *healthTable) recordSlowGet(replica *protocol.Replica, sentAt time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key, now := penaltyKey{replica.Store, getOperation}, h.scheduler.Now()
	if _, ok := h.penalties[key]; ok {
		h.raisePenalty(key, sentAt)
	} else {
		h.penalties[key] = penalty{requiredSuccesses: computeMaxRequiredSuccesses(0), endsAt: now}
	}
	h.suspectServer(replica.Address, now-sentAt)
}

// recordSilence avoids the server at address until it has answered a ping.
func (h *healthTable) recordSilence(address string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.suspectServer(address, defaultProbeTimeout)
}

// raisePenalty ignores a failure from before the end of the last penalty, so that concurrent requests count once. It
// requires the mutex.
func (h *healthTable) raisePenalty(key penaltyKey, failedAt time.Duration) {
	if previous, ok := h.penalties[key]; !ok || failedAt >= previous.endsAt {
		level := min(previous.requiredSuccesses/successesPerLevel, maxPenaltyLevel)
		endsAt := h.scheduler.Now() + penaltyBackoff.ComputeDelay(level)
		h.penalties[key] = penalty{requiredSuccesses: computeMaxRequiredSuccesses(level + 1), endsAt: endsAt}
	}
}

// suspectServer requires the mutex.
func (h *healthTable) suspectServer(address string, probeTimeout time.Duration) {
	if _, ok := h.suspects[address]; !ok {
		server := &suspect{probeTimeout: max(probeTimeout, minProbeTimeout), nextProbeAt: h.scheduler.Now()}
		h.suspects[address] = server
		h.probeIfDue(address, server)
	}
}

// probeIfDue requires the mutex.
func (h *healthTable) probeIfDue(address string, server *suspect) {
	now := h.scheduler.Now()
	if now < server.nextProbeAt {
		return
	}
	if now >= h.nextUnpaidProbeAt {
		h.nextUnpaidProbeAt = now + probeInterval
	} else if !h.retries.TakeTokens(probeCost) {
		return
	}
	server.nextProbeAt = now + server.probeTimeout + probeInterval
	h.scheduler.Go(func() {
		ctx, cancel := h.scheduler.WithTimeout(h.lifetime, server.probeTimeout)
		defer cancel()
		_, err := protocol.Ping.Call(ctx, h.caller, address, &protocol.Empty{})
		h.mutex.Lock()
		defer h.mutex.Unlock()
		code := errcode.Classify(err)
		if code == errcode.Unreachable || code == errcode.NoResponse || errors.Is(err, rpc.ErrHandshakeRefused) {
			server.hasFailedProbe = true
		} else {
			delete(h.suspects, address)
		}
	})
}
