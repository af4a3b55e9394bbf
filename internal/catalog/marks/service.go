package marks

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	expiryInterval = time.Second
	// defaultMaxMarkCount marks take about 100 MB of the leader's memory.
	defaultMaxMarkCount = 1 << 19
)

// Options are the inputs of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Logger    *slog.Logger
	// MaxMarkCount overrides its default if it is not 0.
	MaxMarkCount int
}

// Statistics describe a Service. The counts of marks and subscriptions are 0 on a follower.
type Statistics struct {
	MarkCount, SubscriptionCount int
	// DeclineCount commands have waited for a revocation, for DeclineDelay in total.
	DeclineCount uint64
	DeclineDelay time.Duration
}

// Service grants the leases of proxies, and revokes their subscriptions, while RunLeader runs.
type Service struct {
	options Options
	// leadership is the context of the last call of RunLeader.
	leadership atomic.Pointer[context.Context]
	term       atomic.Pointer[term]
	// beginning serializes the changes of term.
	beginning    *sched.Semaphore
	declineCount atomic.Uint64
	declineDelay atomic.Int64
}

// NewService returns the service of one catalog replica, which handles the declined commands of options.Database.
func NewService(options Options) *Service {
	options.MaxMarkCount = cmp.Or(options.MaxMarkCount, defaultMaxMarkCount)
	s := &Service{options: options, beginning: sched.NewSemaphore(options.Scheduler, 1)}
	options.Database.SetDeclineHandler(s.handleDecline)
	return s
}

// RegisterHandlers adds the methods that proxies call.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SubscribeCache, s.SubscribeCache)
	rpc.Handle(mux, protocol.RenewProxyCache, s.RenewProxyCache)
}

// SubscribeCache returns once the keys of its response are marked.
func (s *Service) SubscribeCache(
	ctx context.Context, request *protocol.CacheSubscription,
) (*protocol.CacheSubscription, error) {
	t, err := s.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	keys, err := t.subscribeSession(ctx, request)
	return &protocol.CacheSubscription{Keys: keys}, err
}

// RenewProxyCache grants a lease after a read barrier. So a later term begins after the request was sent.
func (s *Service) RenewProxyCache(ctx context.Context, request *protocol.CacheRenewal) (*protocol.CacheGrant, error) {
	t, err := s.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	return t.proxies.ServeRenewal(ctx, request, func() (bool, error) {
		return state.Query(ctx, s.options.Database, func(reader state.Reader) (bool, error) {
			if currentTerm.Get(reader) != t.id {
				t.end()
				return false, errTermEnded
			}
			return true, nil
		})
	})
}

func (s *Service) handleDecline(ctx context.Context, keys []uint64) error {
	startTime := s.options.Scheduler.Now()
	defer func() {
		s.declineCount.Add(1)
		s.declineDelay.Add(int64(s.options.Scheduler.Now() - startTime))
	}()
	// The commits to other directories need the capacity of the admission queue.
	flow.GetTicket(ctx).Suspend()
	t, err := s.getTerm(ctx)
	if err != nil {
		return err
	}
	return t.revokeKeys(ctx, keys, true)
}

// RunLeader is called while this replica is the leader. It logs nothing in a cluster that has no marks.
func (s *Service) RunLeader(ctx context.Context) {
	s.leadership.Store(&ctx)
	defer s.term.Store(nil)
	// Poll returns only ctx's error.
	_ = sched.Poll(ctx, s.options.Scheduler, expiryInterval, func() (bool, error) {
		if err := s.expireMarks(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("the unused marks of cached directories were not removed", "error", err)
		}
		return false, nil
	})
}

func (s *Service) expireMarks(ctx context.Context) error {
	if !s.term.Load().isActive() {
		var isMarked bool
		if err := s.options.Database.ReadLocal(func(reader state.Reader) error {
			isMarked = currentTerm.Get(reader) != 0 && hasMarks(reader)
			return nil
		}); !isMarked {
			return err
		}
	}
	t, err := s.getTerm(ctx)
	if err != nil {
		return err
	}
	return t.expireMarks(ctx)
}

// getTerm returns the current term, and begins one if there is none.
func (s *Service) getTerm(ctx context.Context) (*term, error) {
	if t := s.term.Load(); t.isActive() {
		return t, nil
	}
	// A follower fails here, with the leader's address.
	if err := s.options.Database.Read(ctx, func(reader state.Reader) error {
		return state.GetLevel(reader).Require(feature.Level3, "the cache of a mount")
	}); err != nil {
		return nil, err
	}
	leadership := s.leadership.Load()
	if leadership == nil || (*leadership).Err() != nil || s.beginning.Acquire(ctx) != nil {
		return nil, errTermEnded
	}
	defer s.beginning.Release()
	if t := s.term.Load(); t.isActive() {
		return t, nil
	}
	t, err := beginTerm(*leadership, s.options)
	if err != nil {
		// The caller's own command has not been applied, whatever has become of this one.
		return nil, errTermEnded
	}
	s.term.Store(t)
	return t, nil
}

// GetStatistics returns the current counts.
func (s *Service) GetStatistics() Statistics {
	statistics := Statistics{DeclineCount: s.declineCount.Load(), DeclineDelay: time.Duration(s.declineDelay.Load())}
	if t := s.term.Load(); t.isActive() {
		_, statistics.SubscriptionCount = t.proxies.CountSessions()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		statistics.MarkCount = t.marks.Len()
	}
	return statistics
}
