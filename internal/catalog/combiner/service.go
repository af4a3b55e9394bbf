// Package combiner commits merge-mode patches on the catalog leader.
//
// Compare-and-swap admits one commit per round trip on a file, however many writers it has. The combiner queues the
// patches of each file, folds all that are waiting into one tree update, and commits that with one compare-and-swap. It
// is an ordinary client with its own lease: the catalog's state machine decides every outcome, so a combiner that is
// stale, duplicated or killed costs only time. A follower reads and writes the tree nodes.
package combiner

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// requestTimeout bounds a tree node's download or upload. It is well below a client's default timeout, so that
// unreachable block servers cause a refusal and not an unknown outcome.
const requestTimeout = 10 * time.Second

var errNotStarted = errcode.Unavailable.Errorf("the combiner has not started yet")

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Catalog and Database belong to this replica.
	Catalog  *namespace.Service
	Database *state.Database
	// CatalogClient maintains the combiner's lease and fetches routes. It calls as Identity.
	CatalogClient *catalogclient.Client
	Identity      rpc.Peer
	TokenKey      auth.LeaseTokenKey
	// Caller reaches the block servers and the other replicas, which ReportReplicas lists.
	Caller         rpc.Caller
	ReportReplicas func(*protocol.ClusterStatus)
	// HoldTurn waits for a turn among the writers that compete for path, if there are any or if isRequired. Without
	// turns, back-to-back batches would starve strict writers, and one fast writer would void every batch.
	HoldTurn func(ctx context.Context, path string, isRequired bool) (done func())
	// GateNames is that of namespace.Options.
	GateNames func(ctx context.Context, lease uint64, names []*protocol.DirectoryName) (done func(), refusal, err error)
}

// Statistics counts a Service's work since it was created.
type Statistics struct {
	// BatchCount is the number of log entries, and PatchCount the number of patches that they decided.
	BatchCount uint64
	PatchCount uint64
}

// Service answers the Merge RPC.
type Service struct {
	options Options
	// leader is nil unless RunLeader is running, and follower unless RunFollower is.
	leader     atomic.Pointer[leader]
	follower   atomic.Pointer[follower]
	batchCount atomic.Uint64
	patchCount atomic.Uint64
	proposals  proposalSet

	verifications verificationTable
}

// leader is the state of one term of office.
type leader struct {
	*Service
	// ctx ends with the term, and carries the combiner's identity.
	ctx       context.Context
	worker    *treeWorker
	delegator *delegator
	session   *session.Session
	queues    fileQueues
}

// NewService returns a Service that refuses patches until RunLeader is called.
func NewService(options Options) *Service {
	return &Service{options: options}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.Merge, s.mergePatch)
	rpc.Handle(mux, protocol.FoldPatches, s.serveFold)
	rpc.Handle(mux, protocol.VerifyTree, s.serveVerification)
	rpc.Handle(mux, protocol.AwaitVerification, s.options.Catalog.AwaitVerification)
}

// Statistics returns the counters.
func (s *Service) Statistics() Statistics {
	return Statistics{BatchCount: s.batchCount.Load(), PatchCount: s.patchCount.Load()}
}

// RunLeader accepts patches until ctx ends. The combiner opens its lease with the first patch.
func (s *Service) RunLeader(ctx context.Context) {
	options := s.options
	worker := newTreeWorker(&s.options)
	defer worker.blocks.Close()
	term := &leader{
		Service:   s,
		ctx:       rpc.WithPeer(ctx, options.Identity),
		worker:    worker,
		delegator: &delegator{options: &s.options, suspensionEnds: map[string]time.Duration{}},
		session: session.New(session.Options{
			Scheduler: options.Scheduler, Catalog: options.CatalogClient, Logger: options.Logger, Timeout: requestTimeout,
			Host:        options.Identity.Name,
			SetWritable: worker.blocks.SetWritable,
		}),
	}
	defer term.session.Close()
	s.leader.Store(term)
	defer s.leader.CompareAndSwap(term, nil)
	options.Scheduler.Wait(ctx, nil, sched.NoTimeout)
}

func (s *Service) getLeader(ctx context.Context) (*leader, error) {
	if term := s.leader.Load(); term != nil {
		return term, nil
	}
	// On a follower the read fails, with the leader's address.
	return nil, s.options.Database.Read(ctx, func(state.Reader) error { return errNotStarted })
}

func (s *Service) mergePatch(ctx context.Context, request *protocol.MergeRequest) (*protocol.CommitResult, error) {
	path, err := limits.CleanEntryPath(request.Path)
	if err != nil {
		return nil, err
	}
	if request.Attempt.GetTransaction() == 0 || request.BaseVersion == 0 {
		return nil, errcode.InvalidArgument.Errorf("patch for %q has no attempt or no base_version", path)
	}
	term, err := s.getLeader(ctx)
	if err != nil {
		return nil, err
	}
	queued := &patch{
		request: request, sender: rpc.GetPeer(ctx), answered: make(chan struct{}),
		arrivalTime: s.options.Scheduler.Now() - time.Duration(max(request.Serial.GetEarlierWait(), 0)),
	}
	if err := s.validateSerialPatch(ctx, request); err != nil {
		return nil, err
	}
	if err := s.gateNames(ctx, queued); err != nil {
		return nil, err
	}
	wasIdle, batchCount, err := term.queues.addPatch(path, queued)
	if err != nil {
		queued.setOutcome(namespace.Outcome{Err: err})
		return nil, err
	}
	if wasIdle {
		s.options.Scheduler.Go(func() { term.drainQueue(path) })
	} else {
		// The patch joins a batch, so the patches of a busy file leave the admission queue to those of other files.
		flow.GetTicket(ctx).Suspend()
	}
	if queued.isSerial() {
		term.pollSerialPatch(ctx, path, queued, batchCount)
	}
	if !s.options.Scheduler.Wait(ctx, queued.answered, sched.NoTimeout) {
		return nil, errcode.OutcomeUnknown.Errorf("the request ended while its patch for %q was queued", path)
	}
	return queued.outcome.Result, queued.outcome.Err
}

// gateNames keeps the patch's unlocked names from being locked until it is answered, or else sets its refusal.
func (s *Service) gateNames(ctx context.Context, gated *patch) error {
	request := gated.request
	if len(request.UnlockedNames) == 0 {
		return nil
	}
	lease := block.TransactionID(request.Attempt.Transaction).Lease()
	done, cause, err := s.options.GateNames(ctx, uint64(lease), request.UnlockedNames)
	if gated.releaseNames, request.UnlockedNames = done, nil; cause != nil {
		gated.refusal = &protocol.CommitResult{Refusal: protocol.EncodeError(cause)}
	}
	return err
}

// drainQueue is the only goroutine that works on path. Another path of the same file competes with it for turns.
func (l *leader) drainQueue(path string) {
	var undecided []*patch
	var folds foldHistory
	for batch := l.queues.takeBatch(path, nil); len(batch) > 0; batch = l.queues.takeBatch(path, undecided) {
		endTurn := l.options.HoldTurn(l.ctx, path, len(undecided) > 0)
		undecided = l.processBatch(path, batch, &folds)
		endTurn()
	}
}
