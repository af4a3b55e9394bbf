package locks

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

type refusingLog struct{ state.Log }

func (refusingLog) Propose(context.Context, []byte) (any, error) { return nil, errors.ErrUnsupported }

type manualClock struct {
	sched.Scheduler
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func (f *fixture) changeLeaderWithClock(clock *manualClock) {
	f.changeLeader()
	f.service.scheduler = clock
	f.service.awaitLevel1Reports()
}

func newLevel1Fixture(t *testing.T) *fixture {
	f := newEmptyFixture(t)
	// The second proposal of Initialize would raise the level.
	log := f.log.Log
	f.log.beforeProposal = func() { f.log.beforeProposal = func() { f.log.Log = refusingLog{log} } }
	require.ErrorIs(t, namespace.Initialize(f.ctx, f.database, settings.Default()), errors.ErrUnsupported)
	f.log.Log = log
	return f
}

func TestLaterTermAwaitsLeasesOfLevel1(t *testing.T) {
	f, clock := newLevel1Fixture(t), &manualClock{Scheduler: sched.System}
	f.openLease()
	writer := f.openLease()
	require.NoError(t, f.database.RaiseLevel(f.ctx, feature.Level2))
	for range 2 {
		f.changeLeaderWithClock(clock)
		f.requireStatus(protocol.SetLocksResponse_APPLIED, writer, false)
		blocked := f.service.term.Load().lockAndFindBlockers(&protocol.LockSet{
			Lease: writer, Identity: 1, Inode: 1, Ranges: []*lockrange.Range{{End: 1, IsExclusive: true}},
		})
		require.Equal(t, []uint64{1}, blocked.leases)
	}
	clock.now += level1ReportTimeout
	f.requireStatus(protocol.SetLocksResponse_APPLIED, writer, true)
}

func TestListingAwaitsReports(t *testing.T) {
	f, clock := newFixture(t), &manualClock{Scheduler: sched.System}
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, false)
	f.changeLeaderWithClock(clock)
	_, err := f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.ErrorIs(t, err, errcode.Unavailable)
	clock.now += time.Minute
	_, err = f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.NoError(t, err)
}

func TestNewLeaderAwaitsNamesAtLevel1(t *testing.T) {
	f, clock := newLevel1Fixture(t), &manualClock{Scheduler: sched.System}
	holder, requester := f.openLease(), f.openLease()
	newSet := func(lease uint64) *protocol.LockSet {
		return &protocol.LockSet{
			Lease: lease, Identity: lockrange.ComputeNameIdentity(1, "claim"), Inode: 1,
			Ranges: []*lockrange.Range{{End: 1, Kind: protocol.LockRange_NAME, Name: "claim", IsExclusive: true}},
		}
	}
	request := &protocol.SetLocksRequest{Sequence: 1, Set: newSet(requester)}

	f.changeLeaderWithClock(clock)
	_, err := f.service.SetLocks(f.ctx, request)
	require.ErrorIs(t, err, errcode.Unavailable)
	_, err = f.service.ReportLocks(f.ctx,
		&protocol.ReportLocksRequest{Lease: holder, OldestSequence: 2, Sets: []*protocol.LockSet{newSet(holder)}})
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	response, err := f.service.SetLocks(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, protocol.SetLocksResponse_BLOCKED, response.Status)

	f.changeLeaderWithClock(clock)
	clock.now += level1RecoveryTimeout
	response, err = f.service.SetLocks(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, protocol.SetLocksResponse_APPLIED, response.Status)
}
