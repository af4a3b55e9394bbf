// Package mountcache is the part of a proxy that serves the caches of mounts. It keeps no copy, because each user sees
// another one. It has one session at the leader, with one subscription for each key and one renewal at a time.
package mountcache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/cachelease"
)

const (
	// confirmationTimeout is the delay of a commit that makes a mount slow.
	confirmationTimeout = 100 * time.Millisecond
	maxMountCount       = 1 << 14
	maxMountKeyCount    = 1 << 17
	// maxKeyCount subscriptions take about 200 MB.
	maxKeyCount = 1 << 22
)

// Source is the catalog. ReadDirectories is linearizable, and acts for the peer of its context.
type Source interface {
	ReadDirectories(context.Context, *protocol.ReadDirectoriesRequest) (*protocol.ReadDirectoriesResponse, error)
	SubscribeCache(context.Context, *protocol.CacheSubscription) (*protocol.CacheSubscription, error)
	RenewProxyCache(context.Context, *protocol.CacheRenewal) (*protocol.CacheGrant, error)
}

// Hub serves the mounts of one proxy.
type Hub struct {
	scheduler sched.Scheduler
	source    Source
	leader    *cachelease.Holder
	mounts    *cachelease.Grantor

	// mutex orders the subscriptions of mounts with the leader's invalidations.
	mutex sync.Mutex
	// subscriptions has the keys that are subscribed at the leader.
	subscriptions     map[uint64]subscription
	subscriptionCount uint64
}

type subscription struct {
	// startCount is the subscriptionCount since which the key has been subscribed. owner matters for an owned key.
	startCount, owner uint64
}

// New returns a Hub that serves until Run returns.
func New(scheduler sched.Scheduler, source Source) *Hub {
	h := &Hub{scheduler: scheduler, source: source, subscriptions: map[uint64]subscription{}}
	h.mounts = cachelease.NewGrantor(cachelease.GrantorOptions{
		Scheduler: scheduler, ConfirmationTimeout: confirmationTimeout,
		MaxSessionCount: maxMountCount, MaxSessionKeyCount: maxMountKeyCount, MaxKeyCount: maxKeyCount,
	})
	h.leader = cachelease.NewHolder(cachelease.HolderOptions{
		Scheduler: scheduler, Send: source.RenewProxyCache, Invalidate: h.invalidateKeys, Reset: h.closeSessions,
	})
	return h
}

// RegisterHandlers adds the methods that mounts call.
func (h *Hub) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.LoadDirectories, h.LoadDirectories)
	rpc.Handle(mux, protocol.RenewMountCache, h.RenewMountCache)
}

// Run returns when ctx ends. It leaves the session at the leader open, because the mounts may still have leases.
func (h *Hub) Run(ctx context.Context) {
	h.scheduler.Wait(ctx, nil, sched.NoTimeout)
	h.leader.Close()
}

// CloseSessions makes every mount discard its copies.
func (h *Hub) CloseSessions() { h.leader.DropSession() }

// CountSessions returns the numbers of mounts and of their subscriptions.
func (h *Hub) CountSessions() (sessionCount, keyCount int) { return h.mounts.CountSessions() }

// RenewMountCache grants a lease only after the leader has granted one that ends later.
func (h *Hub) RenewMountCache(ctx context.Context, request *protocol.CacheRenewal) (*protocol.CacheGrant, error) {
	return h.mounts.ServeRenewal(ctx, request, func() (bool, error) { return h.leader.RenewLease(ctx) })
}

// LoadDirectories reads the directories once if the proxy has their subscriptions. Otherwise that read only tells the
// keys: a copy is cacheable if all of its keys were subscribed before it was read.
func (h *Hub) LoadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	response, startCount, err := h.readDirectories(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := h.subscribeProxy(ctx, request.Owner, response.Copies); err != nil {
		return nil, err
	}
	if h.hasLaterSubscription(request.Owner, response.Copies, startCount) {
		if response, startCount, err = h.readDirectories(ctx, request); err != nil {
			return nil, err
		}
	}
	return response, h.subscribeMount(request, response.Copies, startCount)
}

func (h *Hub) readDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (_ *protocol.ReadDirectoriesResponse, startCount uint64, _ error) {
	h.mutex.Lock()
	startCount = h.subscriptionCount
	h.mutex.Unlock()
	response, err := h.source.ReadDirectories(ctx, request)
	return response, startCount, err
}

// isSubscribed reports whether all keys of a cacheable copy have been subscribed since startCount. It requires the
// mutex.
func (h *Hub) isSubscribed(owner uint64, read *protocol.DirectoryCopy, startCount uint64) bool {
	return !read.IsUncacheable && !slices.ContainsFunc(read.Keys, func(key uint64) bool {
		current, exists := h.subscriptions[key]
		return !exists || current.startCount > startCount || protocol.IsOwnedKey(key) && current.owner != owner
	})
}

func (h *Hub) hasLaterSubscription(owner uint64, copies []*protocol.DirectoryCopy, startCount uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(copies, func(read *protocol.DirectoryCopy) bool {
		return !h.isSubscribed(owner, read, startCount) && h.isSubscribed(owner, read, h.subscriptionCount)
	})
}

// subscribeProxy sends all keys of each copy that lacks one. So the leader, which removes the marks that have not been
// requested for longest, keeps those of ancestors and users.
func (h *Hub) subscribeProxy(ctx context.Context, owner uint64, copies []*protocol.DirectoryCopy) error {
	var keys []uint64
	h.mutex.Lock()
	for _, read := range copies {
		if !read.IsUncacheable && !h.isSubscribed(owner, read, h.subscriptionCount) {
			keys = append(keys, read.Keys...)
		}
	}
	h.mutex.Unlock()
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	var subscribed *protocol.CacheSubscription
	return h.leader.Fetch(func(session uint64) (err error) {
		subscribed, err = h.source.SubscribeCache(ctx,
			&protocol.CacheSubscription{Session: session, Keys: slices.Compact(keys), Owner: owner})
		return err
	}, func(isValid func(uint64) bool) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.subscriptionCount++
		for _, key := range subscribed.Keys {
			if _, exists := h.subscriptions[key]; !exists && isValid(key) {
				h.subscriptions[key] = subscription{startCount: h.subscriptionCount, owner: owner}
			}
		}
	})
}

// subscribeMount sets IsUncacheable in the copies to which it does not subscribe the session.
func (h *Hub) subscribeMount(
	request *protocol.ReadDirectoriesRequest, copies []*protocol.DirectoryCopy, startCount uint64,
) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, read := range copies {
		isSubscribed := h.isSubscribed(request.Owner, read, startCount)
		if isSubscribed {
			if isSubscribed, err = h.mounts.Subscribe(request.Session, read.Keys); err != nil {
				return err
			}
		}
		read.IsUncacheable = !isSubscribed
	}
	return nil
}

func (h *Hub) invalidateKeys(keys []uint64) (wait func(context.Context) error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, key := range keys {
		delete(h.subscriptions, key)
	}
	return h.mounts.Invalidate(keys)
}

func (h *Hub) closeSessions() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.subscriptions)
	h.mounts.CloseSessions()
}
