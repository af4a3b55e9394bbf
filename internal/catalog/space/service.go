// Package space tells what keeps the stored blocks, from a sample of them. An estimate runs on the leader, after a
// request and once an hour. So a request has an earlier result at once, however large the families are.
package space

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// An estimate ends after maxDuration, with the samples that it has attributed by then.
	maxDuration = 2 * time.Minute
	// An unfinished estimate is preferred to an earlier one once its margin is at most maxPartialMargin.
	maxPartialMargin = 0.05
	// refreshInterval is the longest time without a request after which the whole cluster is estimated.
	refreshInterval = time.Hour
	// maxPathCount bounds the paths whose results are kept, and so the concurrent estimates.
	maxPathCount = 16
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Catalog   *catalogclient.Client
	Caller    rpc.Caller
	// ListNodes returns the nodes as the status does.
	ListNodes func() []*protocol.NodeStatus
}

// Service is the service of one catalog replica.
type Service struct {
	options Options
	// requested wakes the leader's task.
	requested sched.Signal

	// mutex also guards the results of each estimate.
	mutex  sync.Mutex
	byPath map[string]*pathState
	// queue has the estimates that have not started.
	queue []*estimate
}

type pathState struct {
	// running is nil between estimates, and previous until one has succeeded.
	running, previous *estimate
}

// NewService returns a Service.
func NewService(options Options) *Service {
	return &Service{options: options, requested: sched.NewSignal(), byPath: map[string]*pathState{}}
}

// RegisterHandlers adds the service's method to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetSpaceShares, s.getShares)
}

// RunLeader runs the requested estimates until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	estimates := sched.NewGroup(s.options.Scheduler, 0)
	for ctx.Err() == nil {
		s.mutex.Lock()
		queue := s.queue
		s.queue = nil
		s.mutex.Unlock()
		for _, next := range queue {
			estimates.Go(func() error {
				s.runEstimate(ctx, next)
				return nil
			})
		}
		isRequested := s.options.Scheduler.Wait(ctx, s.requested, refreshInterval)
		if !isRequested && ctx.Err() == nil && s.options.Database.GetLocalLevel() >= feature.Level3 {
			_, _ = s.beginEstimate("/") // It fails only while maxPathCount others are running.
		}
	}
	_ = estimates.Wait() // Each estimate has its own error.
}

func (s *Service) runEstimate(ctx context.Context, current *estimate) {
	boundedContext, cancel := s.options.Scheduler.WithTimeout(ctx, maxDuration)
	defer cancel()
	err := current.run(boundedContext)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer close(current.finished)
	path := s.byPath[current.path]
	switch path.running = nil; {
	case ctx.Err() != nil:
		current.err = errcode.Unavailable.Errorf("the catalog's leader has changed during the estimate")
	case err != nil && boundedContext.Err() == nil:
		current.err = err
	default:
		path.previous = current
	}
}

// beginEstimate returns the running estimate of path, which it requests if there is none.
func (s *Service) beginEstimate(path string) (*estimate, error) {
	var usedBytes int64
	for _, node := range s.options.ListNodes() {
		usedBytes += node.UsedBytes
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPath[path] == nil {
		if len(s.byPath) >= maxPathCount {
			maps.DeleteFunc(s.byPath, func(other string, kept *pathState) bool { return kept.running == nil && other != "/" })
		}
		if err := limits.Check("number of paths being measured", len(s.byPath)+1, maxPathCount); err != nil {
			return nil, err
		}
		s.byPath[path] = &pathState{}
	}
	if s.byPath[path].running == nil {
		next := &estimate{
			Service: s, path: path, startTime: s.options.Scheduler.Now(), usedBytes: usedBytes, finished: make(chan struct{}),
		}
		s.byPath[path].running, s.queue = next, append(s.queue, next)
		s.requested.Notify()
	}
	return s.byPath[path].running, nil
}

func (s *Service) getShares(
	ctx context.Context, request *protocol.GetSpaceSharesRequest,
) (*protocol.SpaceShares, error) {
	deadline := s.options.Scheduler.Now() + time.Duration(request.MaxWait)
	path, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "`cowstore df`"); err != nil {
		return nil, err
	}
	current, err := s.beginEstimate(path)
	if err != nil {
		return nil, err
	}
	isFinished := s.options.Scheduler.Wait(ctx, current.finished, max(deadline-s.options.Scheduler.Now(), 0))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shares := current.computeShares()
	if kept := s.byPath[path]; !isFinished && shares.Margin > maxPartialMargin && kept != nil && kept.previous != nil {
		// The bytes that were added or freed since then may belong to any part.
		previous, oldBytes, newBytes := kept.previous.computeShares(), kept.previous.usedBytes, current.usedBytes
		previous.Margin += math.Abs(float64(newBytes-oldBytes)) / float64(max(oldBytes, newBytes, 1))
		if previous.Margin < shares.Margin {
			shares = previous
		}
	}
	shares.IsMeasuring = !isFinished
	return shares, current.err
}
