// Package session keeps a client's lease, and with it everything that the client needs protected from garbage
// collection: the blocks of its open transactions, the versions that it has open, and the versions that its calls in
// flight may return (R4). It also classifies the outcomes of commits (R7).
package session

import (
	"cmp"
	"context"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// defaultRolloverCount leaves the end of a lease's ID range to the new families of transactions that are still open.
	defaultRolloverCount = block.TransactionsPerLease - 1<<20
	// releaseTimeout bounds Close. A lease that is not released expires.
	releaseTimeout = 3 * time.Second
)

var errClosed = errcode.InvalidArgument.Errorf("client: %w", fs.ErrClosed)

// Options are the dependencies of a Session.
type Options struct {
	Scheduler sched.Scheduler
	Catalog   *catalogclient.Client
	Logger    *slog.Logger
	// Host is displayed in the lists of leases and locks.
	Host string
	// Timeout bounds the wait for a lease that another goroutine is opening or renewing.
	Timeout time.Duration
	// SetWritable receives the writable partitions of every lease grant.
	SetWritable func(*protocol.WritablePartitions)
	// ObserveSettings, if not nil, receives its settings.
	ObserveSettings func(settings.Settings)
	// RolloverCount is the number of transaction IDs after which a new lease takes over. 0 uses most of the range.
	RolloverCount int
}

// Session opens a lease on first use, renews it in the background, and replaces it when it expires or runs out of
// transaction IDs. It is safe for concurrent use.
type Session struct {
	options Options
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// refreshing serializes the RPCs that open, renew and release leases.
	refreshing *sched.Semaphore
	renewEarly sched.Signal

	mutex sync.Mutex
	// leases are the leases not known to have ended, oldest first. New work uses the last. An earlier one has run out
	// of transaction IDs, and is renewed until its work has finished.
	leases     []*lease
	pins       map[uint64]*pinnedVersion
	settings   settings.Settings
	level      feature.Level
	isRenewing bool
	// reservedPinCount counts toward the limit on pins.
	reservedPinCount int
}

// New returns a Session without a lease.
func New(options Options) *Session {
	options.RolloverCount = cmp.Or(options.RolloverCount, defaultRolloverCount)
	ctx, cancel := context.WithCancel(context.Background())
	return &Session{
		options:    options,
		ctx:        ctx,
		cancel:     cancel,
		refreshing: sched.NewSemaphore(options.Scheduler, 1),
		renewEarly: sched.NewSignal(),
		pins:       map[uint64]*pinnedVersion{},
	}
}

// GetSettings returns the cluster's settings as of the last renewal.
func (s *Session) GetSettings(ctx context.Context) (current settings.Settings, err error) {
	err = s.useLease(ctx, func(*lease) { current = s.settings })
	return current, err
}

// GetFeatureLevel returns the cluster's feature level as of the last renewal.
func (s *Session) GetFeatureLevel(ctx context.Context) (level feature.Level, err error) {
	err = s.useLease(ctx, func(*lease) { level = s.level })
	return level, err
}

// Close releases the leases, which aborts the open transactions and drops the pins.
func (s *Session) Close() {
	s.cancel()
	ctx, cancel := s.options.Scheduler.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	if s.refreshing.Acquire(ctx) != nil {
		return
	}
	defer s.refreshing.Release()
	for _, held := range s.selectLeases(func(*lease) bool { return true }) {
		s.releaseLease(ctx, held)
	}
}

// useLease calls use, with the mutex held, on a lease that accepts new work.
func (s *Session) useLease(ctx context.Context, use func(*lease)) error {
	for start := s.options.Scheduler.Now(); s.ctx.Err() == nil; {
		if s.tryLease(use) {
			return nil
		}
		if err := s.waitForLease(ctx); err != nil && !outage.FromContext(ctx).WaitForRetry(ctx, start, err) {
			return err
		}
	}
	return errClosed
}

func (s *Session) tryLease(use func(*lease)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getCurrentLease()
	if current == nil || s.mayHaveExpired(current) {
		return false
	}
	use(current)
	return true
}

func (s *Session) waitForLease(ctx context.Context) error {
	waitContext, cancel := s.options.Scheduler.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	if s.refreshing.Acquire(waitContext) != nil {
		return cmp.Or(ctx.Err(), errcode.NoQuorum.Errorf("the catalog granted no lease within timeout=%s", s.options.Timeout))
	}
	defer s.refreshing.Release()
	if s.ctx.Err() != nil || s.tryLease(func(*lease) {}) {
		return nil
	}
	return s.refreshLeases(ctx, true)
}

// getCurrentLease returns the lease for new work, or nil. The caller holds the mutex.
func (s *Session) getCurrentLease() *lease {
	if len(s.leases) == 0 || s.leases[len(s.leases)-1].isExhausted() {
		return nil
	}
	return s.leases[len(s.leases)-1]
}

// mayHaveExpired reports whether the lease must be renewed before new work relies on it. It also consults the wall
// clock, because the monotonic clock stops while a workstation is suspended. A wrong answer costs one renewal or one
// refused commit: only the catalog decides on expiry. The caller holds the mutex.
func (s *Session) mayHaveExpired(held *lease) bool {
	now := readClocks(s.options.Scheduler)
	age := max(now.monotonic-held.confirmedAt.monotonic, now.wall.Sub(held.confirmedAt.wall))
	return held.isSuspect || age > s.getLeaseTTL()
}

// getLeaseTTL rounds the setting up to whole epochs, as the catalog does. The caller holds the mutex.
func (s *Session) getLeaseTTL() time.Duration {
	return time.Duration(s.settings.CountEpochs(s.settings.LeaseTTL)) * s.settings.EpochInterval
}

func (s *Session) selectLeases(matches func(*lease) bool) []*lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var selected []*lease
	for _, held := range s.leases {
		if matches(held) {
			selected = append(selected, held)
		}
	}
	return selected
}
