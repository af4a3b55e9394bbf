package cachelease

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// minRenewalInterval bounds the requests that a proxy sends for all of its mounts.
	minRenewalInterval = 10 * time.Millisecond
	// pollPeriod is how long a Holder polls for invalidations after a grant. The Grantor awaits none later.
	pollPeriod     = protocol.HonoredCacheLeaseDuration
	pollRetryDelay = 20 * time.Millisecond
	// requestTimeout outlasts an election.
	requestTimeout = 5 * time.Second
	// A call waits for a renewal until that is maxRenewalWait old.
	maxRenewalWait = 500 * time.Millisecond
	// refusalDuration is how long no call waits for a lease after a renewal has brought none.
	refusalDuration = time.Second
)

// HolderOptions are the inputs of a Holder.
type HolderOptions struct {
	Scheduler sched.Scheduler
	// Clock measures the leases. It must not stop while the machine is suspended. The default is the Scheduler's.
	Clock func() time.Duration
	// Send reaches Grantor.ServeRenewal.
	Send func(context.Context, *protocol.CacheRenewal) (*protocol.CacheGrant, error)
	// Invalidate discards the copies that depend on keys, and Reset all copies. They must not call the Holder. The
	// confirmation follows wait, unless that is nil.
	Invalidate func(keys []uint64) (wait func(context.Context) error)
	Reset      func()
}

// Holder has at most one session at a time. It sends no request while it is not used. It is safe for concurrent use.
type Holder struct {
	options HolderOptions
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// session is nil until a renewal has opened one.
	session *heldSession
	// sent is the renewal in flight, and next the one that will follow it. Each may be nil.
	sent, next *renewal
	isRenewing bool
	// These are times of the Clock.
	nextRenewalTime, refusalEnd time.Duration
}

type heldSession struct {
	id                                  uint64
	receivedSequence, confirmedSequence uint64
	// lastConfirmation is closed once all received invalidations are confirmed. It may be nil.
	lastConfirmation  chan struct{}
	leaseEnd, pollEnd time.Duration
	isPolling         bool
	// fetches is the set of the calls of Fetch in progress.
	fetches map[*fetch]struct{}
}

type fetch struct{ invalidatedKeys map[uint64]bool }

type renewal struct {
	// sendTime is when the request was, or at the earliest will be, sent.
	sendTime time.Duration
	// done is closed once hasLease and err are set.
	done     chan struct{}
	hasLease bool
	err      error
}

// NewHolder returns a Holder without a session. The caller closes it.
func NewHolder(options HolderOptions) *Holder {
	if options.Clock == nil {
		options.Clock = options.Scheduler.Now
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Holder{options: options, ctx: ctx, cancel: cancel, nextRenewalTime: longAgo, refusalEnd: longAgo}
}

// Close discards the copies. It returns the request that would end the session at the Grantor, or nil.
func (h *Holder) Close() *protocol.CacheRenewal {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cancel()
	closed := h.session
	if closed == nil {
		return nil
	}
	h.dropSession(closed)
	return closed.newRequest(protocol.CacheRenewal_CLOSE)
}

// DropSession discards the copies. The next renewal opens another session.
func (h *Holder) DropSession() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropSession(h.session)
}

// CoverCall reports whether the copies may answer a call that has just begun. It renews a lease that is half over, and
// waits for the renewal of one that has ended.
func (h *Holder) CoverCall(ctx context.Context) bool {
	startTime := h.options.Clock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s := h.session; s != nil && startTime < s.leaseEnd {
		if s.leaseEnd-startTime < protocol.CacheLeaseDuration/2 && !h.isRenewing && startTime >= h.refusalEnd {
			h.requestRenewal()
		}
		return true
	}
	if startTime < h.refusalEnd || h.sent != nil && startTime-h.sent.sendTime >= maxRenewalWait {
		return false
	}
	awaited := h.sent
	if awaited == nil || startTime >= awaited.sendTime+protocol.CacheLeaseDuration {
		awaited = h.requestRenewal()
	}
	timeout := max(0, awaited.sendTime+maxRenewalWait-startTime)
	sched.RunUnlocked(&h.mutex, func() { h.options.Scheduler.Wait(ctx, awaited.done, timeout) })
	return h.session != nil && startTime < h.session.leaseEnd
}

// RenewLease returns the result of a renewal that is sent after the call has begun. Concurrent calls share one.
func (h *Holder) RenewLease(ctx context.Context) (hasLease bool, _ error) {
	h.mutex.Lock()
	awaited := h.requestRenewal()
	h.mutex.Unlock()
	if !h.options.Scheduler.Wait(ctx, awaited.done, sched.NoTimeout) {
		return false, errcode.Unavailable.Errorf("wait for the renewal of the cache lease: %s", ctx.Err().Error())
	}
	return awaited.hasLease, awaited.err
}

// requestRenewal requires the mutex.
func (h *Holder) requestRenewal() *renewal {
	if h.next == nil {
		h.next = &renewal{sendTime: h.options.Clock(), done: make(chan struct{})}
	}
	if !h.isRenewing {
		h.isRenewing = true
		h.options.Scheduler.Go(h.sendRenewals)
	}
	return h.next
}

func (h *Holder) sendRenewals() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.next != nil {
		if delay := h.nextRenewalTime - h.options.Clock(); delay > 0 {
			h.sleepUnlocked(delay)
		}
		sent := h.next
		h.sent, h.next, sent.sendTime = sent, nil, h.options.Clock()
		h.nextRenewalTime = sent.sendTime + minRenewalInterval
		if sent.hasLease, sent.err = h.sendRenewal(sent.sendTime); errors.Is(sent.err, errcode.Stale) {
			sent.hasLease, sent.err = h.sendRenewal(sent.sendTime)
		}
		if !sent.hasLease {
			h.refusalEnd = h.options.Clock() + refusalDuration
		}
		h.sent = nil
		close(sent.done)
	}
	h.isRenewing = false
}

// sendRenewal requires the mutex, and releases it while it waits.
func (h *Holder) sendRenewal(sendTime time.Duration) (hasLease bool, _ error) {
	s := h.session
	if s == nil {
		s = &heldSession{leaseEnd: longAgo, fetches: map[*fetch]struct{}{}}
	}
	grant, err := h.sendRequest(s, protocol.CacheRenewal_LEASE)
	if err != nil {
		return false, err
	}
	if grant.HasLease {
		s.leaseEnd, s.pollEnd = sendTime+protocol.CacheLeaseDuration, h.options.Clock()+pollPeriod
		if !s.isPolling {
			s.isPolling = true
			h.options.Scheduler.Go(func() { h.pollInvalidations(s) })
		}
	}
	return grant.HasLease, nil
}

func (h *Holder) pollInvalidations(s *heldSession) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.session == s && h.options.Clock() < s.pollEnd {
		if _, err := h.sendRequest(s, protocol.CacheRenewal_POLL); err != nil {
			h.sleepUnlocked(pollRetryDelay)
		}
	}
	s.isPolling = false
}

func (h *Holder) sleepUnlocked(duration time.Duration) {
	// After Close, the next request fails.
	sched.RunUnlocked(&h.mutex, func() { _ = sched.Sleep(h.ctx, h.options.Scheduler, duration) })
}

func (s *heldSession) newRequest(kind protocol.CacheRenewal_Kind) *protocol.CacheRenewal {
	return &protocol.CacheRenewal{
		Kind: kind, Session: s.id, ReceivedSequence: s.receivedSequence, ConfirmedSequence: s.confirmedSequence,
	}
}

// sendRequest applies the invalidations of the answer, and adopts s if that has opened it. It requires the mutex, and
// releases it while it waits.
func (h *Holder) sendRequest(s *heldSession, kind protocol.CacheRenewal_Kind) (grant *protocol.CacheGrant, err error) {
	request := s.newRequest(kind)
	sched.RunUnlocked(&h.mutex, func() {
		ctx, cancel := h.options.Scheduler.WithTimeout(h.ctx, requestTimeout)
		defer cancel()
		grant, err = h.options.Send(ctx, request)
	})
	if errors.Is(err, errcode.Stale) {
		h.dropSession(s)
	}
	if err != nil {
		return nil, err
	}
	if s.id == 0 && h.ctx.Err() == nil {
		s.id, h.session = grant.Session, s
	}
	if h.session != s {
		return nil, ErrUnknownSession
	}
	if grant.LastSequence > s.receivedSequence {
		// Another response may have had the first keys.
		newCount := min(grant.LastSequence-s.receivedSequence, uint64(len(grant.InvalidatedKeys)))
		s.receivedSequence = grant.LastSequence
		h.invalidateKeys(s, grant.InvalidatedKeys[len(grant.InvalidatedKeys)-int(newCount):])
	}
	return grant, nil
}

// invalidateKeys requires the mutex.
func (h *Holder) invalidateKeys(s *heldSession, keys []uint64) {
	for running := range s.fetches {
		for _, key := range keys {
			running.invalidatedKeys[key] = true
		}
	}
	wait, sequence, previous := h.options.Invalidate(keys), s.receivedSequence, s.lastConfirmation
	confirmation := make(chan struct{})
	s.lastConfirmation = confirmation
	h.options.Scheduler.Go(func() {
		if previous != nil && !h.options.Scheduler.Wait(h.ctx, previous, sched.NoTimeout) ||
			wait != nil && wait(h.ctx) != nil {
			return
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		s.confirmedSequence = sequence
		close(confirmation)
		if h.session == s && s.lastConfirmation == confirmation {
			// Every later request repeats the confirmation.
			_, _ = h.sendRequest(s, protocol.CacheRenewal_CONFIRM)
		}
	})
}

// dropSession requires the mutex.
func (h *Holder) dropSession(s *heldSession) {
	if h.session == s {
		h.session = nil
		h.options.Reset()
	}
}

// Fetch calls subscribe, which subscribes the session to some keys, and after its success adopt. The response may have
// been overtaken by an invalidation: adopt may keep only what depends on valid keys. It must not call the Holder.
func (h *Holder) Fetch(subscribe func(session uint64) error, adopt func(isValid func(key uint64) bool)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s, running := h.session, &fetch{invalidatedKeys: map[uint64]bool{}}
	if s == nil {
		return ErrUnknownSession
	}
	s.fetches[running] = struct{}{}
	defer delete(s.fetches, running)
	var err error
	sched.RunUnlocked(&h.mutex, func() { err = subscribe(s.id) })
	if errors.Is(err, errcode.Stale) {
		h.dropSession(s)
	}
	if err == nil {
		adopt(func(key uint64) bool { return h.session == s && !running.invalidatedKeys[key] })
	}
	return err
}
