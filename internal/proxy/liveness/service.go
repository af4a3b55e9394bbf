// Package liveness is the part of a proxy that summarizes the block servers' keepalives for the catalog leader, and
// returns its answers. It decides nothing: docs/internals/liveness.md has the protocol.
package liveness

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	summariesPerInterval = 2
	// Up to maxPendingSummaryCount summaries are in flight, so that a delay before the leader leaves no gap in them.
	maxPendingSummaryCount = 32
	// healthInterval is the period of the summaries of a proxy that receives no keepalive and needs the servers' health.
	healthInterval = time.Second
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Catalog has the identity of a proxy or of a catalog replica.
	Catalog *catalogclient.Client
	// ObserveHealth, if not nil, receives each new value. It must not block.
	ObserveHealth func(*protocol.ServerHealth)
}

// Service relays keepalives.
type Service struct {
	options Options
	arrived sched.Signal

	mutex sync.Mutex
	// unsent is nil without a keepalive that waits for a summary.
	unsent *batch
	// interval is the leader's heartbeat interval.
	interval time.Duration
	// health came with the summary numbered healthSequence.
	health         *protocol.ServerHealth
	healthSequence uint64
}

// batch is the content of one summary. It has the latest keepalive of each server.
type batch struct {
	keepalives   []*protocol.Keepalive
	arrivalTimes []time.Duration
	indexByName  map[string]int
	// answers is set before finished is closed, and is nil after an error.
	answers  []*protocol.KeepaliveAnswer
	finished chan struct{}
}

func newBatch() *batch { return &batch{indexByName: map[string]int{}, finished: make(chan struct{})} }

// New returns a Service, which sends nothing until Run.
func New(options Options) *Service {
	return &Service{options: options, arrived: sched.NewSignal(), interval: protocol.DefaultHeartbeatInterval}
}

// RegisterHandlers adds protocol.SendKeepalive to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SendKeepalive, s.handleKeepalive)
}

func (s *Service) handleKeepalive(
	ctx context.Context, keepalive *protocol.Keepalive,
) (*protocol.KeepaliveAnswer, error) {
	if peer := rpc.GetPeer(ctx); peer.Role == rpc.RoleServer && peer.Name != keepalive.Name {
		return nil, errcode.PermissionDenied.Errorf("block server %q has the certificate of node %q",
			keepalive.Name, peer.Name)
	}
	joined, index := s.addKeepalive(keepalive)
	flow.GetTicket(ctx).Suspend()
	timeout := protocol.ComputeLivenessTimeout(s.getInterval())
	if s.options.Scheduler.Wait(ctx, joined.finished, timeout) && index < len(joined.answers) &&
		joined.keepalives[index].Session == keepalive.Session {
		return joined.answers[index], nil
	}
	return &protocol.KeepaliveAnswer{}, nil
}

func (s *Service) addKeepalive(keepalive *protocol.Keepalive) (joined *batch, index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent == nil {
		s.unsent = newBatch()
		s.arrived.Notify()
	}
	joined = s.unsent
	index, isKnown := joined.indexByName[keepalive.Name]
	if !isKnown {
		index = len(joined.keepalives)
		joined.indexByName[keepalive.Name] = index
		joined.keepalives, joined.arrivalTimes = append(joined.keepalives, nil), append(joined.arrivalTimes, 0)
	}
	joined.keepalives[index], joined.arrivalTimes[index] = keepalive, s.options.Scheduler.Now()
	return joined, index
}

func (s *Service) getInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.interval
}

// Run sends summaries until ctx ends.
func (s *Service) Run(ctx context.Context) {
	scheduler := s.options.Scheduler
	permits, calls := sched.NewSemaphore(scheduler, maxPendingSummaryCount), sched.NewGroup(scheduler, 0)
	for sequence := uint64(1); ; sequence++ {
		idleTimeout := sched.NoTimeout
		if s.options.ObserveHealth != nil {
			idleTimeout = max(healthInterval, s.getInterval())
		}
		if scheduler.Wait(ctx, s.arrived, idleTimeout); ctx.Err() != nil || permits.Acquire(ctx) != nil {
			break
		}
		sent, summary := s.takeBatch()
		calls.Go(func() error {
			defer permits.Release()
			s.sendSummary(ctx, sent, summary, sequence)
			return nil
		})
		scheduler.Wait(ctx, nil, s.getInterval()/summariesPerInterval)
	}
	_ = calls.Wait() // No call returns an error.
}

func (s *Service) takeBatch() (*batch, *protocol.KeepaliveSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.unsent
	if s.unsent = nil; taken == nil {
		taken = newBatch()
	}
	now := s.options.Scheduler.Now()
	for index, keepalive := range taken.keepalives {
		keepalive.Age = int64(now - taken.arrivalTimes[index])
	}
	summary := &protocol.KeepaliveSummary{Keepalives: taken.keepalives}
	if s.options.ObserveHealth != nil {
		summary.HealthVersion = new(s.health.GetVersion())
	}
	return taken, summary
}

func (s *Service) sendSummary(ctx context.Context, sent *batch, summary *protocol.KeepaliveSummary, sequence uint64) {
	defer close(sent.finished)
	ctx = rpc.WithPriority(ctx, flow.PriorityHigh)
	response, err := catalogclient.Call(ctx, s.options.Catalog, protocol.SendKeepaliveSummary, summary)
	if err != nil {
		s.options.Logger.Debug("keepalive summary failed", "keepalive_count", len(sent.keepalives), "error", err)
		return
	}
	sent.answers = response.Answers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interval = time.Duration(response.HeartbeatInterval)
	if response.Health != nil && sequence > s.healthSequence {
		s.health, s.healthSequence = response.Health, sequence
		s.options.ObserveHealth(response.Health)
	}
}
