package combiner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// sampleLifetime is how long a follower uploads to one sample of the writable partitions.
	sampleLifetime = 10 * time.Second
	// transactionCacheSize is in bytes.
	transactionCacheSize = 4 << 20
)

// follower serves the leader's requests for work on trees.
type follower struct {
	*treeWorker
	// sampleExpiry is a time on the scheduler's clock.
	sampleExpiry atomic.Int64

	mutex            sync.Mutex // guards usedTransactions
	usedTransactions *lru.Cache[uint64, struct{}]
}

// claimTransaction refuses a duplicated request, which would use the same block IDs for other content (R1).
func (f *follower) claimTransaction(transaction uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isUsed := f.usedTransactions.Get(transaction); isUsed {
		return errcode.Aborted.Errorf("transaction %d has already been used for a fold", transaction)
	}
	f.usedTransactions.Add(transaction, struct{}{}, 0)
	return nil
}

// RunFollower serves FoldPatches and VerifyTree until ctx ends.
func (s *Service) RunFollower(ctx context.Context) {
	running := &follower{
		treeWorker: newTreeWorker(&s.options), usedTransactions: lru.New[uint64, struct{}](transactionCacheSize, nil),
	}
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
	if err := running.claimTransaction(request.Transaction); err != nil {
		return nil, err
	}
	if now := s.options.Scheduler.Now(); int64(now) >= running.sampleExpiry.Load() {
		sample, err := catalogclient.Call(ctx, s.options.CatalogClient, protocol.GetWritablePartitions, &protocol.Empty{})
		if err != nil {
			return nil, err
		}
		running.blocks.SetWritable(sample)
		running.sampleExpiry.Store(int64(now + sampleLifetime))
	}
	return running.foldPatches(ctx, request), nil
}

func (s *Service) serveVerification(ctx context.Context, request *protocol.VerifyTreeRequest) (*protocol.Empty, error) {
	running := s.follower.Load()
	if running == nil {
		return nil, errNotStarted
	}
	return &protocol.Empty{}, running.verifyTree(ctx, request)
}
