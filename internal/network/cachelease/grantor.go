// Package cachelease has both ends of a session in which copies of the catalog's state stay coherent. A Holder
// subscribes to keys at a Grantor, and uses its copies only under a short lease. Before the state of a key changes, the
// Grantor invalidates it, and waits for each subscriber's confirmation or the end of its lease. A mount is a Holder,
// the leader a Grantor, and a proxy both. docs/internals/mount-cache.md describes the protocol.
package cachelease

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// slowSessionPenalty is how long a session gets no lease after it has delayed a commit.
	slowSessionPenalty = 10 * time.Second
	// sessionIdleTimeout closes a session that has sent no request.
	sessionIdleTimeout = 10 * time.Minute
	sweepInterval      = time.Second
	// longAgo precedes every reading of a clock, whose origin is arbitrary. Subtracting a reading does not overflow.
	longAgo time.Duration = math.MinInt64 / 2
)

// ErrUnknownSession tells a Holder to discard its copies.
var ErrUnknownSession = errcode.Stale.Errorf("the cache session is closed or belongs to another node")

// GrantorOptions are the inputs of a Grantor.
type GrantorOptions struct {
	Scheduler sched.Scheduler
	// ConfirmationTimeout is the age at which an awaited invalidation makes its session slow.
	ConfirmationTimeout time.Duration
	// A session that exceeds MaxSessionKeyCount is closed. Beyond MaxKeyCount for all, subscriptions are refused.
	MaxSessionCount, MaxSessionKeyCount, MaxKeyCount int
}

// Grantor is safe for concurrent use.
type Grantor struct {
	options GrantorOptions

	mutex sync.Mutex
	// sessions includes the closed ones until their leases have ended.
	sessions map[uint64]*session
	// subscribers has, for each key, the sessions that have it in their keys.
	subscribers map[uint64][]*session
	// keyCount is the sum of the sessions' keys.
	keyCount  int
	nextSweep time.Duration
}

type session struct {
	// keys maps a subscribed key to nil, and an invalidated one to its invalidation until that is confirmed.
	keys map[uint64]*invalidation
	// unconfirmed is in the order of the sequence numbers. The last of its keys has lastSequence.
	unconfirmed         []*invalidation
	unconfirmedKeyCount int
	lastSequence        uint64
	// changed is closed and replaced at each invalidation, and when the session closes.
	changed chan struct{}

	leaseEnd, penaltyEnd, lastRequestTime time.Duration
	isClosed                              bool
}

type invalidation struct {
	keys         []uint64
	lastSequence uint64
	// deadline is the end of the session's lease at startTime. Every later lease follows the invalidation.
	startTime, deadline time.Duration
	confirmed           chan struct{}
}

// NewGrantor returns a Grantor without sessions.
func NewGrantor(options GrantorOptions) *Grantor {
	return &Grantor{
		options: options, sessions: map[uint64]*session{}, subscribers: map[uint64][]*session{}, nextSweep: longAgo,
	}
}

// ServeRenewal answers a Holder. It calls authorizeLease before it grants one, and grants none if that returns false.
func (g *Grantor) ServeRenewal(
	ctx context.Context, request *protocol.CacheRenewal, authorizeLease func() (bool, error),
) (*protocol.CacheGrant, error) {
	arrivalTime := g.options.Scheduler.Now()
	id, changed, err := g.beginRequest(request)
	if err != nil || request.Kind == protocol.CacheRenewal_CLOSE {
		return &protocol.CacheGrant{}, err
	}
	var isAuthorized bool
	if request.Kind == protocol.CacheRenewal_LEASE {
		isAuthorized, err = authorizeLease()
	} else if request.Kind == protocol.CacheRenewal_POLL && changed != nil {
		g.options.Scheduler.Wait(ctx, changed, protocol.CachePollTimeout)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s := g.sessions[id]
	switch {
	case err != nil:
		if s != nil && request.Session == 0 {
			g.removeSession(id)
		}
		return nil, err
	case s == nil || s.isClosed:
		return nil, ErrUnknownSession
	}
	grant := &protocol.CacheGrant{
		Session: id, InvalidatedKeys: s.listInvalidatedKeys(request.ReceivedSequence), LastSequence: s.lastSequence,
	}
	if grant.HasLease = isAuthorized && !g.isSlow(s); grant.HasLease {
		s.leaseEnd = max(s.leaseEnd, arrivalTime+protocol.HonoredCacheLeaseDuration)
	}
	return grant, nil
}

// beginRequest finds or opens the session, and records the request's confirmations. changed is nil if the Holder
// lacks an invalidation.
func (g *Grantor) beginRequest(request *protocol.CacheRenewal) (id uint64, changed chan struct{}, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.options.Scheduler.Now()
	g.sweepSessions(now)
	if id = request.Session; id == 0 && request.Kind == protocol.CacheRenewal_LEASE {
		if len(g.sessions) >= g.options.MaxSessionCount {
			return 0, nil, errcode.LimitExceeded.Errorf("this node has %d cache sessions, which is the limit", len(g.sessions))
		}
		id = g.options.Scheduler.Uint64() | 1
		g.sessions[id] = &session{
			keys: map[uint64]*invalidation{}, changed: make(chan struct{}), leaseEnd: longAgo, penaltyEnd: longAgo,
		}
	}
	s := g.sessions[id]
	switch {
	case s == nil:
		return 0, nil, ErrUnknownSession
	case request.Kind == protocol.CacheRenewal_CLOSE:
		g.removeSession(id)
		return id, nil, nil
	}
	g.confirmInvalidations(s, request.ConfirmedSequence)
	if s.isClosed {
		return 0, nil, ErrUnknownSession
	}
	if s.lastRequestTime = now; request.ReceivedSequence >= s.lastSequence {
		changed = s.changed
	}
	return id, changed, nil
}

func (g *Grantor) confirmInvalidations(s *session, sequence uint64) {
	g.recordSlowness(s)
	for len(s.unconfirmed) > 0 && s.unconfirmed[0].lastSequence <= sequence {
		confirmed := s.unconfirmed[0]
		s.unconfirmed[0], s.unconfirmed = nil, s.unconfirmed[1:]
		s.unconfirmedKeyCount -= len(confirmed.keys)
		for _, key := range confirmed.keys {
			if s.keys[key] == confirmed {
				g.removeSubscription(s, key)
			}
		}
		close(confirmed.confirmed)
	}
}

// recordSlowness penalizes a session that had a lease at an invalidation, and has not confirmed that in time.
func (g *Grantor) recordSlowness(s *session) {
	now := g.options.Scheduler.Now()
	for _, pending := range s.unconfirmed {
		if pending.deadline > pending.startTime && now-pending.startTime > g.options.ConfirmationTimeout {
			s.penaltyEnd = max(s.penaltyEnd, pending.deadline+slowSessionPenalty)
		}
	}
}

func (g *Grantor) isSlow(s *session) bool {
	g.recordSlowness(s)
	return g.options.Scheduler.Now() < s.penaltyEnd
}

func (s *session) listInvalidatedKeys(receivedSequence uint64) (keys []uint64) {
	for _, pending := range s.unconfirmed {
		if pending.lastSequence > receivedSequence {
			keys = append(keys, pending.keys...)
		}
	}
	return keys
}

func (s *session) wakePolls() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (g *Grantor) sweepSessions(now time.Duration) {
	if now < g.nextSweep {
		return
	}
	g.nextSweep = now + sweepInterval
	for id, s := range g.sessions {
		if now >= s.leaseEnd && (s.isClosed || now-s.lastRequestTime > sessionIdleTimeout) {
			g.removeSession(id)
		}
	}
}

// removeSession requires that the session has no lease, or has given it up.
func (g *Grantor) removeSession(id uint64) {
	s := g.sessions[id]
	g.confirmInvalidations(s, s.lastSequence)
	for key := range s.keys {
		g.removeSubscription(s, key)
	}
	s.wakePolls()
	delete(g.sessions, id)
}

func (g *Grantor) removeSubscription(s *session, key uint64) {
	delete(s.keys, key)
	g.keyCount--
	g.subscribers[key] = slices.DeleteFunc(g.subscribers[key], func(other *session) bool { return other == s })
	if len(g.subscribers[key]) == 0 {
		delete(g.subscribers, key)
	}
}

// CloseSessions makes every Holder discard its copies at its next request. Their leases are still awaited.
func (g *Grantor) CloseSessions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, s := range g.sessions {
		s.isClosed = true
		s.wakePolls()
	}
}

// Subscribe adds keys to a session, unless that exceeds a limit. Only an invalidation ends a subscription: a Holder's
// request to end one could be reordered with its next subscription.
func (g *Grantor) Subscribe(sessionID uint64, keys []uint64) (isSubscribed bool, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s := g.sessions[sessionID]
	if s != nil && len(s.keys)+s.unconfirmedKeyCount+len(keys) > g.options.MaxSessionKeyCount {
		s.isClosed = true
	}
	if s == nil || s.isClosed {
		return false, ErrUnknownSession
	}
	if g.keyCount+len(keys) > g.options.MaxKeyCount {
		return false, nil
	}
	for _, key := range keys {
		if _, isListed := s.keys[key]; !isListed {
			g.subscribers[key] = append(g.subscribers[key], s)
			g.keyCount++
		}
		s.keys[key] = nil
	}
	return true, nil
}

// Invalidate ends the subscriptions to keys. Once wait has returned nil, no call that begins is answered from a copy
// that was subscribed before. It fails only if its context ends.
func (g *Grantor) Invalidate(keys []uint64) (wait func(context.Context) error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, added := g.options.Scheduler.Now(), map[*session]*invalidation{}
	var awaited []*invalidation
	for _, key := range keys {
		for _, s := range g.subscribers[key] {
			if earlier := s.keys[key]; earlier != nil {
				awaited = append(awaited, earlier)
				continue
			}
			pending := added[s]
			if pending == nil {
				pending = &invalidation{startTime: now, deadline: s.leaseEnd, confirmed: make(chan struct{})}
				added[s], s.unconfirmed, awaited = pending, append(s.unconfirmed, pending), append(awaited, pending)
				s.wakePolls()
			}
			s.lastSequence++
			s.unconfirmedKeyCount++
			s.keys[key], pending.keys, pending.lastSequence = pending, append(pending.keys, key), s.lastSequence
		}
	}
	return func(ctx context.Context) error {
		for _, pending := range awaited {
			if remaining := pending.deadline - g.options.Scheduler.Now(); remaining > 0 {
				g.options.Scheduler.Wait(ctx, pending.confirmed, remaining)
			}
		}
		return ctx.Err()
	}
}

// CountSessions returns the numbers of sessions and of their subscriptions.
func (g *Grantor) CountSessions() (sessionCount, keyCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.sessions), g.keyCount
}
