package combiner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// sampleLifetime is how long a follower uploads to one sample of the writable partitions.
	sampleLifetime      = 10 * time.Second
	maxUsedTransactions = 1 << 16
)

// follower serves the leader's requests for work on trees.
type follower struct {
	*treeWorker
	// sampleExpiry is a time on the scheduler's clock.
	sampleExpiry atomic.Int64

	mutex sync.Mutex // guards the fields below
	// incarnation is a random number that is replaced whenever usedTransactions is emptied, as by a restart.
	incarnation      uint64
	usedTransactions map[uint64]bool
}

// claimTransaction returns the current incarnation, and admits request only if it has that one. So no duplicate of a
// request is executed, which would use the same block IDs for other content (R1).
func (f *follower) claimTransaction(request *protocol.FoldRequest) (incarnation uint64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.incarnation == 0 || len(f.usedTransactions) >= maxUsedTransactions {
		f.incarnation, f.usedTransactions = f.options.Scheduler.Uint64()|1, map[uint64]bool{}
	}
	if request.Incarnation == f.incarnation {
		if f.usedTransactions[request.Transaction] {
			return 0, errcode.Aborted.Errorf("transaction %d has already been used for a fold", request.Transaction)
		}
		f.usedTransactions[request.Transaction] = true
	}
	return f.incarnation, nil
}

// RunFollower serves FoldPatches and VerifyTree until ctx ends.
func (s *Service) RunFollower(ctx context.Context) {
	running := &follower{treeWorker: newTreeWorker(&s.options)}
	defer running.blocks.Close()
	running.sampleExpiry.Store(int64(s.options.Scheduler.Now()))
	s.follower.Store(running)
	defer s.follower.CompareAndSwap(running, nil)
	s.options.Scheduler.Wait(ctx, nil, sched.NoTimeout)
}

func (s *Service) serveFold(ctx context.Context, request *protocol.FoldRequest) (*protocol.FoldResponse, error) {
	running := s.follower.Load()
	if running == nil {
		return nil, errNotStarted
	}
	incarnation, err := running.claimTransaction(request)
	if err != nil || incarnation != request.Incarnation {
		return &protocol.FoldResponse{Incarnation: incarnation}, err
	}
	if now := s.options.Scheduler.Now(); int64(now) >= running.sampleExpiry.Load() {
		sample, err := catalogclient.Call(ctx, s.options.CatalogClient, protocol.GetWritablePartitions, &protocol.Empty{})
		if err != nil {
			return nil, err
		}
		running.blocks.SetWritable(sample)
		running.sampleExpiry.Store(int64(now + sampleLifetime))
	}
	response := running.foldPatches(ctx, request)
	response.Incarnation = incarnation
	return response, nil
}

func (s *Service) serveVerification(ctx context.Context, request *protocol.VerifyTreeRequest) (*protocol.Empty, error) {
	running := s.follower.Load()
	if running == nil {
		return nil, errNotStarted
	}
	return &protocol.Empty{}, running.verifyTree(ctx, request)
}
