package namespace

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// From largeLeaseCount leases on, a grant has only smallSampleSize partitions, because encoding a full sample costs
// more than a commit. A client that runs out of them requests a full one.
const (
	largeLeaseCount = 1024
	smallSampleSize = 32
)

const maxClientInfoSize = 1024

// Options are the inputs of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Logger    *slog.Logger
	// TokenKey signs the lease tokens that block servers check.
	TokenKey auth.LeaseTokenKey
	// GetWritablePartitions supplies a new sample of partitions for each lease grant.
	GetWritablePartitions func() *protocol.WritablePartitions
	// ObserveLease, if set, is called with the context of each request that has opened or renewed a lease.
	ObserveLease func(context.Context, block.LeaseID)
	// GateCommit, if set, may delay a valid Commit request before it is proposed. done is called with its result or nil.
	GateCommit func(context.Context, *protocol.CommitRequest) (done func(*protocol.CommitResult))
	// GateNames checks the unlocked names of a Commit request. done, if not nil, is called when it has an answer.
	GateNames func(ctx context.Context, lease uint64, names []*protocol.DirectoryName) (done func(), refusal, err error)
	// VerifyTree, if set, reads the tree nodes that root adds to base. It returns errcode.Corrupt for a missing one.
	VerifyTree func(ctx context.Context, base, root *protocol.Root) error
	// FindFreedVersion, if set, succeeds only if block servers have each of versions. With errcode.Corrupt it returns
	// one that is gone.
	FindFreedVersion func(ctx context.Context, versions []*protocol.VersionRoot) (version uint64, err error)
	// IsRestoreUnverified may be nil.
	IsRestoreUnverified func(state.Reader) bool
	// EstimatePreviousLeaderTime, if set, is nodecheck.LeaderClock.EstimateTime.
	EstimatePreviousLeaderTime func(now time.Duration) (unixTime int64, ok bool)
	// StagingInterval, if a test sets it, also stages the commit of each transaction that it divides.
	StagingInterval uint64
}

// Service answers the catalog's RPCs. Its handlers may be called directly, with a context that carries an rpc.Peer.
type Service struct {
	options  Options
	counters counters
	origins  originCache
	subtrees *subtreeCache
	logTail  logTail
	// cloneRuns maps a cloneKey to its *cloneRun.
	cloneRuns     sync.Map
	abandoned     *abandonedTransactions
	allocations   *allocationReports
	removalClock  removalClock
	epochTimer    epochTimer
	scheduleAdded sched.Signal
	// backlogEpoch is the epoch since which this leader has had due tasks, or 0.
	backlogEpoch atomic.Uint64
}

// NewService returns the service of one catalog replica.
func NewService(options Options) *Service {
	return &Service{
		options: options, abandoned: newAbandonedTransactions(), allocations: newAllocationReports(),
		removalClock: removalClock{latest: map[block.LeaseID]removalTime{}}, subtrees: newSubtreeCache(),
		scheduleAdded: sched.NewSignal(),
	}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.OpenLease, s.OpenLease)
	rpc.Handle(mux, protocol.RenewLease, s.RenewLease)
	rpc.Handle(mux, protocol.ReleaseLease, s.ReleaseLease)
	rpc.Handle(mux, protocol.ListLeases, s.ListLeases)
	rpc.Handle(mux, protocol.EndLease, s.EndLease)
	rpc.Handle(mux, protocol.ListClosedTransactions, s.listClosedTransactions)
	rpc.Handle(mux, protocol.GetUnusedTransactions, s.getUnusedTransactions)
	rpc.Handle(mux, protocol.Lookup, s.Lookup)
	rpc.Handle(mux, protocol.ListDirectory, s.ListDirectory)
	rpc.Handle(mux, protocol.ReadDirectories, s.ReadDirectories)
	rpc.Handle(mux, protocol.ListHistory, s.ListHistory)
	rpc.Handle(mux, protocol.ListVersions, s.ListVersions)
	rpc.Handle(mux, protocol.ListTreeVersions, s.listTreeVersions)
	rpc.Handle(mux, protocol.ListFamilyVersions, s.listFamilyVersions)
	rpc.Handle(mux, protocol.ListChanges, s.ListChanges)
	rpc.Handle(mux, protocol.ListChangeKeys, s.ListChangeKeys)
	rpc.Handle(mux, protocol.ReadChangeFeeds, s.ReadChangeFeeds)
	rpc.Handle(mux, protocol.Purge, s.Purge)
	s.registerSnapshotHandlers(mux)
	rpc.Handle(mux, protocol.Commit, s.Commit)
	rpc.Handle(mux, protocol.CloneDirectory, s.CloneDirectory)
	rpc.Handle(mux, protocol.ResolveTransaction, s.ResolveTransaction)
	rpc.Handle(mux, protocol.GetSettings, s.GetSettings)
	rpc.Handle(mux, protocol.SetSettings, s.SetSettings)
	rpc.Handle(mux, protocol.SetQuota, s.SetQuota)
	rpc.Handle(mux, protocol.ListQuotas, s.ListQuotas)
}

func (s *Service) newCaller(ctx context.Context) *catalogpb.Caller {
	peer := rpc.GetPeer(ctx)
	return &catalogpb.Caller{
		User: peer.GetPrincipal(), CredentialId: peer.CredentialID, Admin: peer.Role >= rpc.RoleAdmin,
		Time: s.options.Scheduler.WallTime().UnixNano(),
	}
}

// OpenLease grants the caller a new lease.
func (s *Service) OpenLease(ctx context.Context, client *protocol.ClientInfo) (*protocol.LeaseGrant, error) {
	if err := limits.Check("size of a client's description in bytes", proto.Size(client), maxClientInfoSize); err != nil {
		return nil, err
	}
	caller := s.newCaller(ctx)
	caller.Client = client
	grant, err := openLeaseCommand.Propose(ctx, s.options.Database, caller)
	if errors.Is(err, errcode.LimitExceeded) && rpc.GetPeer(ctx).Role == rpc.RoleServer {
		grant, err = s.replaceReplicaLeases(ctx, caller)
	}
	if err != nil {
		return nil, err
	}
	s.counters.liveLeases.Add(1)
	s.completeGrant(ctx, grant)
	return grant, nil
}

// A round of the log costs the leader several times as much as a renewal. So the more leases there are, the more
// renewals share one (journal/idle-leader.md).
const renewalPausePerLease, maxRenewalPause = 5 * time.Microsecond, 25 * time.Millisecond

// RenewLease extends a lease and replaces its observed epoch and pins.
func (s *Service) RenewLease(
	ctx context.Context, request *protocol.RenewLeaseRequest,
) (*protocol.RenewLeaseResponse, error) {
	if err := validateRenewal(request); err != nil {
		return nil, err
	}
	allocation := allocationReport{epoch: request.ObservedEpoch, next: block.TransactionID(request.NextTransaction)}
	request.NextTransaction = 0
	command := &catalogpb.RenewLease{Caller: s.newCaller(ctx), Request: request}
	if err := s.screenPins(ctx, command); err != nil {
		return nil, err
	}
	pause := (time.Duration(s.counters.liveLeases.Load()) * renewalPausePerLease).Truncate(time.Millisecond)
	response, err := renewLeaseCommand.ProposeBatched(
		ctx, s.options.Scheduler, s.options.Database, command, min(pause, maxRenewalPause))
	if err != nil {
		return nil, err
	}
	s.allocations.addReport(block.LeaseID(request.Lease), allocation)
	s.completeGrant(ctx, response.Grant)
	return response, s.recordAbandonedTransactions(request)
}

// completeGrant adds the fields that are not replicated state.
func (s *Service) completeGrant(ctx context.Context, grant *protocol.LeaseGrant) {
	if s.options.ObserveLease != nil {
		s.options.ObserveLease(ctx, block.LeaseID(grant.Lease))
	}
	grant.Token = s.options.TokenKey.Sign(rpc.GetPeer(ctx).GetPrincipal(), block.LeaseID(grant.Lease))
	grant.Writable = s.options.GetWritablePartitions()
	grant.LeaseCount = s.counters.liveLeases.Load()
	if routes := grant.Writable.GetRoutes(); grant.LeaseCount >= largeLeaseCount && len(routes) > smallSampleSize {
		rand.New(s.options.Scheduler).Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
		grant.Writable.Routes = routes[:smallSampleSize]
	}
}

// ReleaseLease ends a lease, which closes its transactions and releases its pins. It is idempotent.
func (s *Service) ReleaseLease(ctx context.Context, request *protocol.ReleaseLeaseRequest) (*protocol.Empty, error) {
	return releaseLeaseCommand.Propose(ctx, s.options.Database, &catalogpb.ReleaseLease{
		Caller: s.newCaller(ctx), Lease: request.Lease,
	})
}

// GetSettings returns the cluster's settings.
func (s *Service) GetSettings(ctx context.Context, _ *protocol.Empty) (*protocol.Settings, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.Settings, error) {
		return GetSettings(reader).Encode(), nil
	})
}

// SetSettings applies all of the assignments or none, and returns the new settings.
func (s *Service) SetSettings(ctx context.Context, request *protocol.SetSettingsRequest) (*protocol.Settings, error) {
	if err := settings.CheckUnits(request.Assignments); err != nil {
		return nil, err
	}
	err := s.options.Database.Read(ctx, func(reader state.Reader) error {
		current := GetSettings(reader)
		updated, err := current.Update(request.Assignments)
		if err == nil && !request.Force {
			err = checkRetentionChange(reader, updated, maxMeasuredErasureCount)
		}
		if err != nil || updated.GracePeriod <= current.GracePeriod && updated.LeaseTTL <= current.LeaseTTL {
			return err
		}
		return updated.CheckReclamationDelay()
	})
	if err != nil {
		return nil, err
	}
	response, err := setSettingsCommand.Propose(ctx, s.options.Database,
		&protocol.SetSettingsRequest{Assignments: request.Assignments})
	if isDuplicate := err == nil && proto.Size(response) == 0; isDuplicate {
		return s.GetSettings(ctx, nil)
	}
	return response, err
}
