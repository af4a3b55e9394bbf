// Package changefeed serves the followers of the change log from one stream of requests to the catalog.
//
// In each round, a Hub reads the keys of the log's next changes, and asks the catalog to filter those changes for
// the feeds that have one of the keys. A feed is one path as one user sees it, however many clients follow it. A
// follower whose position a feed does not cover reads the catalog directly, so the Hub holds no state that matters.
package changefeed

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// roundInterval bounds the delay of a change, and the request rates of the Hub and of each follower.
	roundInterval = 30 * time.Millisecond
	// failureTimeout is the time without a finished round after which followers check the catalog themselves.
	failureTimeout = 2 * time.Second
	// A feed keeps its changes, and outlasts its last request, for one to two sweepIntervals.
	sweepInterval = 2 * time.Second

	maxWaitTimeout = 30 * time.Second
	maxFeedCount   = 1 << 17
	// feedsPerRequest keeps a request with the longest paths below the message size limit.
	feedsPerRequest = 2048
)

// Source is the catalog. ListChanges runs as the peer of its context.
type Source interface {
	ListChanges(context.Context, *protocol.ListChangesRequest) (*protocol.ChangePage, error)
	ListChangeKeys(context.Context, *protocol.ListChangeKeysRequest) (*protocol.ChangeKeys, error)
	ReadChangeFeeds(context.Context, *protocol.ReadChangeFeedsRequest) (*protocol.ReadChangeFeedsResponse, error)
}

// Hub serves protocol.WatchChanges while Run runs.
type Hub struct {
	scheduler sched.Scheduler
	logger    *slog.Logger
	source    Source
	feedAdded sched.Signal

	mutex sync.Mutex // guards the remaining fields, and the feeds
	// feeds has the values of feedsByKey, in a deterministic order.
	feeds      []*feed
	feedsByKey map[feedKey]*feed
	// isFollowing is false until the end of the log is known. The positions are valid only while it is true.
	isFollowing bool
	// The feeds have their changes up to position. The running round has selected its feeds up to selectedPosition.
	position, selectedPosition uint64
	lastRoundTime              time.Duration
}

// New returns a Hub without followers, which sends no request.
func New(scheduler sched.Scheduler, logger *slog.Logger, source Source) *Hub {
	return &Hub{
		scheduler: scheduler, logger: logger, source: source, feedAdded: sched.NewSignal(), feedsByKey: map[feedKey]*feed{},
	}
}

// RegisterHandlers adds protocol.WatchChanges to mux.
func (h *Hub) RegisterHandlers(mux *rpc.Mux) { rpc.Handle(mux, protocol.WatchChanges, h.WatchChanges) }

// WatchChanges returns the caller's next changes, or an empty page after request.WaitTimeout.
func (h *Hub) WatchChanges(ctx context.Context, request *protocol.ListChangesRequest) (*protocol.ChangePage, error) {
	path, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	after := request.GetAfterPosition()
	if request.AfterPosition == nil || !protocol.IsRevisionEnd(after) {
		return h.source.ListChanges(ctx, request)
	}
	followed, err := h.acquireFeed(feedKey{rpc.GetPeer(ctx), path})
	if err != nil {
		return nil, err
	}
	defer h.releaseFeed(followed)
	deadline := h.scheduler.Now() + min(time.Duration(request.WaitTimeout), maxWaitTimeout)
	for {
		remainingTime := deadline - h.scheduler.Now()
		page, changed := h.readFeed(followed, after, remainingTime <= 0)
		if page != nil {
			return page, nil
		}
		if changed == nil {
			page, err := h.source.ListChanges(ctx, request)
			if err == nil {
				followed.isChecked.Store(true)
			}
			return page, err
		}
		flow.GetTicket(ctx).Suspend()
		if !h.scheduler.Wait(ctx, changed, remainingTime) && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// readFeed returns the answer, or else a channel that is closed when there may be one. If both are nil, only the
// catalog has the answer.
func (h *Hub) readFeed(f *feed, after uint64, hasTimedOut bool) (page *protocol.ChangePage, changed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !f.isChecked.Load() || h.isFollowing && after < f.firstPosition {
		return nil, nil
	}
	if h.isFollowing && after <= h.position {
		changes := f.listChangesAfter(after)
		if len(changes) > 0 || hasTimedOut && h.scheduler.Now()-h.lastRoundTime < failureTimeout {
			return &protocol.ChangePage{Changes: changes, Position: h.position, EndPosition: h.position}, nil
		}
	}
	if hasTimedOut {
		return nil, nil
	}
	return nil, f.changed
}

func (h *Hub) acquireFeed(key feedKey) (*feed, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	found := h.feedsByKey[key]
	if found == nil {
		if len(h.feeds) >= maxFeedCount {
			return nil, errcode.Overloaded.Errorf("this node already serves %d feeds of the change log", maxFeedCount)
		}
		found = newFeed(key, h.selectedPosition)
		h.feedsByKey[key], h.feeds = found, append(h.feeds, found)
		h.feedAdded.Notify()
	}
	found.requestCount++
	return found, nil
}

func (h *Hub) releaseFeed(f *feed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	f.requestCount--
	f.wasUsed = true
}

// Run follows the log whenever there is a feed, until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	// Overload must not starve a few requests that stand for all followers.
	ctx = rpc.WithPriority(ctx, flow.PriorityHigh)
	for h.scheduler.Wait(ctx, h.feedAdded, sched.NoTimeout) && ctx.Err() == nil {
		nextSweepTime, sweptPosition := h.scheduler.Now()+sweepInterval, uint64(0)
		for hasFeeds := true; hasFeeds && ctx.Err() == nil; {
			startTime := h.scheduler.Now()
			hasMore, err := h.runRound(ctx)
			if err != nil && ctx.Err() == nil {
				h.logger.Debug("follow the change log", "error", err)
				h.restartAfterRefusal(err)
			}
			if startTime >= nextSweepTime {
				hasFeeds = h.sweepFeeds(sweptPosition)
				nextSweepTime, sweptPosition = startTime+sweepInterval, h.position
			}
			if !hasMore {
				_ = sched.Sleep(ctx, h.scheduler, startTime+roundInterval-h.scheduler.Now()) // The loop tests ctx.
			}
		}
	}
}

// runRound changes no feed if it fails. Only Run's goroutine writes isFollowing and the positions.
func (h *Hub) runRound(ctx context.Context) (hasMore bool, _ error) {
	request := &protocol.ListChangeKeysRequest{}
	if h.isFollowing {
		request.AfterPosition = new(h.position)
	}
	keys, err := h.source.ListChangeKeys(ctx, request)
	if err != nil {
		return false, err
	}
	selected := h.selectFeeds(keys)
	var updates []feedUpdate
	for batch := range slices.Chunk(selected, feedsPerRequest) {
		request := &protocol.ReadChangeFeedsRequest{AfterPosition: h.position, EndPosition: keys.Position}
		for _, next := range batch {
			request.Feeds = append(request.Feeds, next.encoded)
		}
		response, err := h.source.ReadChangeFeeds(ctx, request)
		if err != nil {
			return false, err
		}
		for index, page := range response.Pages {
			updates = append(updates, feedUpdate{feed: batch[index], page: page, changes: response.Changes})
		}
	}
	h.finishRound(keys.Position, updates)
	return keys.HasMore, nil
}

// selectFeeds returns the feeds that have one of keys.
func (h *Hub) selectFeeds(keys *protocol.ChangeKeys) (selected []*feed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.selectedPosition = keys.Position
	isChanged := func(key uint32) bool {
		_, isFound := slices.BinarySearch(keys.Keys, key)
		return isFound
	}
	for _, candidate := range h.feeds {
		if slices.ContainsFunc(candidate.changeKeys, isChanged) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func (h *Hub) finishRound(position uint64, updates []feedUpdate) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isFollowing {
		for _, next := range h.feeds {
			next.restartAt(position)
		}
	}
	for _, update := range updates {
		update.applyUpdate(position)
	}
	h.isFollowing, h.position, h.lastRoundTime = true, position, h.scheduler.Now()
}

// restartAfterRefusal gives up the position if the catalog will never accept it: the log has passed it, or the catalog
// was restored.
func (h *Hub) restartAfterRefusal(err error) {
	if errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.InvalidArgument) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isFollowing = false
	}
}

// sweepFeeds drops the changes up to position, and the feeds that were not used since the last call. It reports whether
// a feed remains.
func (h *Hub) sweepFeeds(position uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.feeds = slices.DeleteFunc(h.feeds, func(f *feed) bool {
		isUnused := f.requestCount == 0 && !f.wasUsed
		if f.wasUsed = false; isUnused {
			delete(h.feedsByKey, f.key)
		}
		f.dropChanges(position)
		return isUnused
	})
	h.isFollowing = h.isFollowing && len(h.feeds) > 0
	return len(h.feeds) > 0
}
