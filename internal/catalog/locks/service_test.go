package locks

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// interceptingLog calls beforeProposal, once, while the next proposal is pending.
type interceptingLog struct {
	state.Log
	beforeProposal func()
}

func (l *interceptingLog) Propose(ctx context.Context, command []byte) (any, error) {
	if intercept := l.beforeProposal; intercept != nil {
		l.beforeProposal = nil
		intercept()
	}
	return l.Log.Propose(ctx, command)
}

// fixture locks the root directory, for leases 1 and 2.
type fixture struct {
	*testing.T
	ctx      context.Context
	log      *interceptingLog
	database *state.Database
	service  *Service
	sequence uint64
}

func newFixture(t *testing.T) *fixture {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	namespace.RegisterCommands(machine)
	RegisterCommands(machine)
	f := &fixture{T: t, log: &interceptingLog{Log: state.NewLocalLog(machine)}}
	f.ctx = rpc.WithPeer(t.Context(), rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
	f.database = state.NewDatabase(machine, f.log)
	f.changeLeader()
	require.NoError(t, namespace.Initialize(f.ctx, f.database, settings.Default()))
	f.openLease()
	f.openLease()
	return f
}

func (f *fixture) openLease() uint64 {
	grant, err := namespace.NewService(namespace.Options{
		Scheduler: sched.System, Database: f.database,
		GetWritablePartitions: func() *protocol.WritablePartitions { return nil },
	}).OpenLease(f.ctx, &protocol.ClientInfo{Host: "workstation"})
	require.NoError(f, err)
	return grant.Lease
}

func (f *fixture) changeLeader() {
	f.service = NewService(sched.System, f.database, slog.New(slog.DiscardHandler))
	f.service.leadership.Store(new(f.Context()))
}

func (f *fixture) requestLock(lease uint64, isExclusive bool) (*protocol.SetLocksResponse, error) {
	return f.requestSet(&protocol.LockSet{
		Lease: lease, Identity: 1, Inode: 1, Ranges: []*lockrange.Range{{End: 1, IsExclusive: isExclusive}},
	})
}

func (f *fixture) requestSet(set *protocol.LockSet) (*protocol.SetLocksResponse, error) {
	var view *protocol.LockView
	for range 2 {
		response, err := f.service.ReportLocks(f.ctx, &protocol.ReportLocksRequest{Lease: set.Lease, View: view})
		if err != nil {
			return nil, err
		}
		view = response.View
	}
	f.sequence++
	return f.service.SetLocks(f.ctx, &protocol.SetLocksRequest{View: view, Sequence: f.sequence, Set: set})
}

func (f *fixture) requireStatus(expected protocol.SetLocksResponse_Status, lease uint64, isExclusive bool) {
	f.Helper()
	response, err := f.requestLock(lease, isExclusive)
	require.NoError(f, err)
	require.Equal(f, expected, response.Status)
}

func TestPendingProposalBlocksSharedLock(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, false)
	f.log.beforeProposal = func() { f.requireStatus(protocol.SetLocksResponse_BLOCKED, 2, false) }
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, true)
	require.Nil(t, f.log.beforeProposal)
}

func TestProposalOfEarlierTermIsRefused(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, false)
	f.log.beforeProposal = func() {
		f.changeLeader()
		f.requireStatus(protocol.SetLocksResponse_APPLIED, 2, false)
	}
	_, err := f.requestLock(1, true)
	require.ErrorIs(t, err, errcode.Unavailable)
}

func TestLocksRequireOwnLeaseAndReadGrant(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, false)
	page, err := f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.NoError(t, err)
	require.Equal(t, "workstation", page.Locks[0].Host)

	f.ctx = rpc.WithPeer(t.Context(), rpc.Peer{Name: "vendor"})
	for _, lease := range []uint64{1, f.openLease()} {
		_, err := f.requestLock(lease, false)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	}
	page, err = f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.NoError(t, err)
	require.Empty(t, page.Locks)
}

func TestNothingIsLoggedBeforeTheFirstLock(t *testing.T) {
	f := newFixture(t)
	f.log.beforeProposal = func() { t.Error("a command was proposed") }
	require.NoError(t, f.service.evictEndedLeases(f.ctx))
}
