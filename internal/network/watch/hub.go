// Package watch serves protocol.Watch, by which the catalog pushes small values. However many peers watch a topic, its
// source runs once, and only while any does.
package watch

import (
	"context"
	"hash/fnv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// DefaultInterval is the time between two evaluations of a topic.
	DefaultInterval = 250 * time.Millisecond
	// maxWait bounds WatchRequest.MaxWait.
	maxWait = time.Minute
	// idleTimeout is how long a source runs on without a watcher.
	idleTimeout = 2 * time.Second
)

// Source produces the values of a topic until ctx ends, and then returns. It passes each value, or the error that
// current and new watchers are to get instead, to publish.
type Source func(ctx context.Context, publish func(value *protocol.WatchResponse, err error))

// Hub holds the topics of one node. All of them are added before the first request.
type Hub struct {
	scheduler sched.Scheduler
	interval  time.Duration
	confirm   func(context.Context, *protocol.TopicDescriptor) error
	feeds     map[string]*feed
	// sources is notified when a feed needs its source started.
	sources sched.Signal
	order   []*feed
}

// feed is the state of one topic.
type feed struct {
	topic  *protocol.TopicDescriptor
	source Source

	mutex sync.Mutex
	// value and err are both nil until the running source has published.
	value *protocol.WatchResponse
	err   error
	// changed is closed and replaced when value or err changes.
	changed      chan struct{}
	watcherCount int
	lastWatch    time.Duration
	// isRunning is set from the first watcher until the source has returned. Run starts the source if needsStart is set.
	isRunning, needsStart bool
}

// NewHub returns a Hub without topics. AddTopic evaluates its topics every interval, each time after confirm has
// returned nil: the state of this node is then current, and it may serve the topic.
func NewHub(
	scheduler sched.Scheduler, interval time.Duration, confirm func(context.Context, *protocol.TopicDescriptor) error,
) *Hub {
	return &Hub{
		scheduler: scheduler, interval: interval, confirm: confirm, feeds: map[string]*feed{}, sources: sched.NewSignal(),
	}
}

// AddSource serves topic from source.
func (h *Hub) AddSource(topic *protocol.TopicDescriptor, source Source) {
	added := &feed{topic: topic, source: source, changed: make(chan struct{})}
	h.feeds[topic.Name], h.order = added, append(h.order, added)
}

// AddTopic serves topic from the results of evaluate, which must be cheap, and equal for equal states.
func AddTopic[Message any](hub *Hub, topic protocol.Topic[Message], evaluate func(context.Context) (*Message, error)) {
	encode := func(ctx context.Context) (*protocol.WatchResponse, error) {
		if err := hub.confirm(ctx, topic.TopicDescriptor); err != nil {
			return nil, err
		}
		message, err := evaluate(ctx)
		if err != nil {
			return nil, err
		}
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(any(message).(proto.Message))
		hash := fnv.New64a()
		hash.Write(value)
		return &protocol.WatchResponse{Version: hash.Sum64() | 1, Value: value}, err
	}
	hub.AddSource(topic.TopicDescriptor, func(ctx context.Context, publish func(*protocol.WatchResponse, error)) {
		for ctx.Err() == nil {
			publish(encode(ctx))
			hub.scheduler.Wait(ctx, nil, hub.interval)
		}
	})
}

// RegisterHandlers adds protocol.Watch to mux.
func (h *Hub) RegisterHandlers(mux *rpc.Mux) { rpc.Handle(mux, protocol.Watch, h.serveWatch) }

func (h *Hub) serveWatch(ctx context.Context, request *protocol.WatchRequest) (*protocol.WatchResponse, error) {
	watched := h.feeds[request.Topic]
	switch peer := rpc.GetPeer(ctx); {
	case watched == nil:
		return nil, errcode.UnsupportedVersion.Errorf("this node has no topic=%q", request.Topic)
	case watched.topic.IsForNodes && peer.Role != rpc.RoleServer:
		return nil, errcode.PermissionDenied.Errorf("topic=%q is for nodes, and %q is none", request.Topic, peer.Name)
	}
	h.addWatchers(watched, 1)
	defer h.addWatchers(watched, -1)
	deadline := h.scheduler.Now() + min(time.Duration(request.MaxWait), maxWait)
	for {
		watched.mutex.Lock()
		value, err, changed := watched.value, watched.err, watched.changed
		watched.mutex.Unlock()
		timeout := deadline - h.scheduler.Now()
		switch {
		case err != nil:
			return nil, err
		case value == nil:
			timeout = sched.NoTimeout
		case value.Version != request.Version:
			return value, nil
		case timeout <= 0:
			return &protocol.WatchResponse{Version: value.Version}, nil
		}
		if h.scheduler.Wait(ctx, changed, timeout); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

func (h *Hub) addWatchers(watched *feed, difference int) {
	watched.mutex.Lock()
	defer watched.mutex.Unlock()
	watched.watcherCount += difference
	watched.lastWatch = h.scheduler.Now()
	h.requestStart(watched)
}

// requestStart requires the feed's mutex.
func (h *Hub) requestStart(watched *feed) {
	if watched.watcherCount > 0 && !watched.isRunning {
		watched.isRunning, watched.needsStart = true, true
		h.sources.Notify()
	}
}

// Run runs the sources of the watched topics until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	group := sched.NewGroup(h.scheduler, 0)
	for ctx.Err() == nil && h.scheduler.Wait(ctx, h.sources, sched.NoTimeout) {
		for _, watched := range h.order {
			watched.mutex.Lock()
			needsStart := watched.needsStart
			watched.needsStart = false
			watched.mutex.Unlock()
			if needsStart {
				group.Go(func() error {
					h.runSource(ctx, watched)
					return nil
				})
			}
		}
	}
	_ = group.Wait() // No task fails.
}

// runSource returns when ctx ends or the feed is idle.
func (h *Hub) runSource(ctx context.Context, watched *feed) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sched.RunAll(ctx, h.scheduler,
		func(ctx context.Context) {
			watched.source(ctx, func(value *protocol.WatchResponse, err error) {
				if ctx.Err() == nil {
					watched.publish(value, err)
				}
			})
		},
		func(ctx context.Context) {
			defer cancel()
			for sched.Sleep(ctx, h.scheduler, max(idleTimeout, h.interval)) == nil && !h.isIdle(watched) {
			}
		})
	watched.mutex.Lock()
	defer watched.mutex.Unlock()
	watched.value, watched.err, watched.isRunning = nil, nil, false
	h.requestStart(watched)
}

func (h *Hub) isIdle(watched *feed) bool {
	watched.mutex.Lock()
	defer watched.mutex.Unlock()
	return watched.watcherCount == 0 && h.scheduler.Now()-watched.lastWatch >= idleTimeout
}

func (f *feed) publish(value *protocol.WatchResponse, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil && f.err == nil && value.Version == f.value.GetVersion() {
		return
	}
	close(f.changed)
	f.value, f.err, f.changed = value, err, make(chan struct{})
}
