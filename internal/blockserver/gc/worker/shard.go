package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// A call to a block server may take timeoutPollCount poll intervals with its retries, and at least minCallTimeout.
const (
	timeoutPollCount = 4
	minCallTimeout   = 2 * time.Second
)

// shardTask is an attempt at a shard that is running, or whose outcome the leader has not acknowledged.
type shardTask struct {
	shard       *protocol.ShardID
	cancel      context.CancelFunc
	isWithdrawn bool
	// outcome is nil while the attempt runs.
	outcome atomic.Pointer[protocol.ShardOutcome]
}

// withdraw cancels the attempt. Its outcome is not reported.
func (t *shardTask) withdraw() {
	t.isWithdrawn = true
	t.cancel()
}

func (w *Worker) startShard(ctx context.Context, group *sched.Group, shard *protocol.ShardID) *shardTask {
	ctx, cancel := context.WithCancel(ctx)
	task := &shardTask{shard: shard, cancel: cancel}
	group.Go(func() error {
		defer cancel()
		outcome, err := w.markShard(ctx, shard)
		if err != nil {
			outcome = &protocol.ShardOutcome{Failure: errcode.Convert(err).Message}
		}
		if err != nil && ctx.Err() == nil {
			w.options.Logger.Warn("marking failed", "cycle", shard.Cycle.GetNumber(), "shard", shard.Index, "error", err)
		}
		task.outcome.Store(outcome)
		w.pollSignal.Notify()
		return nil
	})
	return task
}

// shardEnvironment implements mark.Environment.
type shardEnvironment struct {
	*fetcher
	*delivery
	*rateLimiter
}

// markShard sends the trailers, which make the results usable, only after the last page was marked (R9).
func (w *Worker) markShard(ctx context.Context, shard *protocol.ShardID) (*protocol.ShardOutcome, error) {
	servers := breaker.New(w.options.Scheduler, max(timeoutPollCount*w.getPollInterval(), minCallTimeout))
	if err := w.updateRoutes(ctx, servers); err != nil {
		return nil, err
	}
	pacer := newCallPacer(w.options.Scheduler, w.getPollInterval(), w.chooseByteRate())
	results, calls := newDelivery(w, servers, pacer, shard), newCallSet(ctx, &w.options, servers)
	defer calls.cancelCalls()
	pass := w.marker.StartPass(shard.Cycle.GetNumber(), shardEnvironment{
		&fetcher{w, servers, pacer, calls}, results, &rateLimiter{worker: w, updateTime: w.options.Scheduler.Now()},
	})
	var marked []block.FamilyID
	request := &protocol.ScanShardRequest{Shard: shard}
	for hasMore := true; hasMore; hasMore = request.From != nil {
		page, err := callUntilAnswered(ctx, w, protocol.ScanShard, request)
		if err != nil {
			return nil, fmt.Errorf("list roots: %w", err)
		}
		if err := pass.MarkRoots(ctx, page.Roots); err != nil {
			return nil, err
		}
		marked = appendFamilies(marked, page.MarkedFamilies...)
		request.From = page.Next
	}
	if calls.hasOverdueCall() {
		// The delivery does not wait for a server that the leader has meanwhile found to be down.
		if err := w.updateRoutes(ctx, servers); err != nil {
			return nil, err
		}
	}
	outcome := &protocol.ShardOutcome{Skipped: pass.ListSkipped()}
	if err := results.completeResults(ctx, pass.TakeKeys(), marked, outcome.Skipped); err != nil {
		return nil, err
	}
	outcome.UnreachableServers = results.addFailedAddresses(servers.ListUnreachable())
	outcome.CoversEveryPartition = results.coversEveryPartition()
	w.markedShardCount.Add(1)
	return outcome, nil
}

// chooseByteRate takes this server's free space for the cluster's, because placement keeps the stores equally full.
func (w *Worker) chooseByteRate() float64 {
	if slices.ContainsFunc(w.options.Stores.ListOpenStores(), isSpaceLow) {
		return lowSpaceByteRate
	}
	return initialByteRate
}

func appendFamilies(families []block.FamilyID, numbers ...uint64) []block.FamilyID {
	for _, number := range numbers {
		families = append(families, block.FamilyID(number))
	}
	return families
}

// callUntilAnswered outlasts a catalog outage, so that the outage does not discard hours of marking.
func callUntilAnswered[Request, Response any](
	ctx context.Context, w *Worker, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	return retryUntilAnswered(ctx, w, func() (*Response, error) {
		return catalogclient.Call(ctx, w.options.Catalog, method, request)
	})
}

func retryUntilAnswered[Response any](ctx context.Context, w *Worker, call func() (Response, error)) (Response, error) {
	for {
		response, err := call()
		isTransient := errors.Is(err, errcode.NoQuorum) || errors.Is(err, errcode.Overloaded)
		if !isTransient || sched.Sleep(ctx, w.options.Scheduler, w.getPollInterval()) != nil {
			return response, err
		}
	}
}
