// Package worker is the block server side of garbage collection. It reports to the catalog leader, marks the shard
// that it is assigned, spools the results that workers deliver, sweeps released cycles and returns the freed
// space.
package worker

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/mark"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	defaultMaxBufferedKeys = 1 << 20
	defaultMaxChunkSize    = 1 << 20
	nodeCacheSize          = 48 << 20
	// maxConcurrentCalls bounds the requests that one shard has in flight.
	maxConcurrentCalls = 128
	// initialPollInterval applies until the leader has answered once.
	initialPollInterval = time.Second
)

// Options configure a Worker.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Address is this server's address as it appears in routes.
	Address string
	Stores  *storeset.Set
	Catalog *catalogclient.Client
	// Caller reaches every block server, this one included.
	Caller rpc.Caller
	// ListSweptRows returns the ascending rows of a partition from a peer of the local store whose swept
	// cycle equals cycle.
	ListSweptRows func(
		ctx context.Context, local block.StoreID, partition block.PartitionID, cycle uint64,
	) ([]store.Row, error)
	// MaxBufferedKeys is the number of live keys that are sorted and delivered together. 0 means 1<<20.
	MaxBufferedKeys int
	// MaxChunkSize bounds the keys in one message, in bytes. 0 means 1 MiB.
	MaxChunkSize int
}

// Statistics are totals since the Worker was created.
type Statistics struct {
	MarkedShardCount, FetchedNodeCount, SweptReplicaCount, FreedBlockCount, FreedBytes uint64
}

// Worker is one block server's part of the collector.
type Worker struct {
	options      Options
	incarnation  uint64
	spools       *spoolSet
	sweeper      *sweeper
	pollSignal   sched.Signal
	previousPlan atomic.Pointer[protocol.SweepPlan]
	// directive is the leader's latest answer to a poll.
	directive atomic.Pointer[protocol.PollGCResponse]

	// currentDeadline is the time until which the leader has confirmed that directive is current, or nil.
	currentDeadline atomic.Pointer[time.Duration]
	// acknowledged is the request that directive answers. It is nil after a poll that failed.
	acknowledged *protocol.PollGCRequest

	// interruptedCycle is the field of PollGCRequest. It belongs to the poll loop.
	interruptedCycle *uint64

	// task belongs to the poll loop. marker and routes belong to task while it runs, and otherwise to the poll loop.
	task   *shardTask
	marker *mark.Marker
	routes routeTable
	// The poll loop has reported stalledCycle as its oldest swept cycle since stallStart, which is nil without a backlog.
	stalledCycle uint64
	stallStart   *time.Duration

	markedShardCount, fetchedNodeCount, sweptReplicaCount, freedBlockCount, freedBytes atomic.Uint64
}

// New returns a Worker, which does nothing until Run.
func New(options Options) *Worker {
	options.MaxChunkSize = cmp.Or(options.MaxChunkSize, defaultMaxChunkSize)
	worker := &Worker{
		options:     options,
		incarnation: options.Scheduler.Uint64(),
		spools:      newSpoolSet(options),
		pollSignal:  sched.NewSignal(),
		marker:      mark.NewMarker(nodeCacheSize, cmp.Or(options.MaxBufferedKeys, defaultMaxBufferedKeys)),
	}
	worker.sweeper = &sweeper{worker: worker}
	worker.directive.Store(&protocol.PollGCResponse{PollInterval: int64(initialPollInterval)})
	return worker
}

// RegisterHandlers adds the collector's block server methods to mux.
func (w *Worker) RegisterHandlers(mux *rpc.Mux) {
	rpc.HandleWithPayload(mux, protocol.ReadNodes, w.handleReadNodes)
	rpc.HandleWithPayload(mux, protocol.DeliverChunk,
		func(_ context.Context, _ *protocol.Empty, chunk []byte) (*protocol.Empty, *buffer.Buffer, error) {
			return nil, nil, w.spools.appendChunk(chunk)
		})
}

// Statistics returns the current totals.
func (w *Worker) Statistics() Statistics {
	return Statistics{
		MarkedShardCount:  w.markedShardCount.Load(),
		FetchedNodeCount:  w.fetchedNodeCount.Load(),
		SweptReplicaCount: w.sweptReplicaCount.Load(),
		FreedBlockCount:   w.freedBlockCount.Load(),
		FreedBytes:        w.freedBytes.Load(),
	}
}

// Run works until ctx ends, and uses no store after it returns. The poll is its only timer: marking, sweeping and
// each store's reclamation run in goroutines that the poll loop starts or wakes, so none of them delays a poll.
func (w *Worker) Run(ctx context.Context) {
	group := sched.NewGroup(w.options.Scheduler, 0)
	reclaimers := &reclaimerSet{worker: w, group: group, loops: map[*store.Store]reclaimLoop{}}
	sweepSignal := w.startLoop(ctx, group, func() {
		if w.sweeper.followDirective(ctx) {
			w.pollSignal.Notify()
		}
		reclaimers.notifyAll(ctx)
	})
	for ctx.Err() == nil {
		if err := w.pollLeader(ctx, group); err != nil {
			w.options.Logger.Debug("garbage collection poll failed", "error", err)
			reclaimers.notifyAll(ctx)
		} else {
			sweepSignal.Notify()
		}
		w.options.Scheduler.Wait(ctx, w.pollSignal, w.getPollInterval())
	}
	_ = group.Wait() // The tasks return no errors.
}

// startLoop calls step once after each notification of the returned signal, until ctx ends.
func (w *Worker) startLoop(ctx context.Context, group *sched.Group, step func()) sched.Signal {
	signal := sched.NewSignal()
	group.Go(func() error {
		for w.options.Scheduler.Wait(ctx, signal, sched.NoTimeout) && ctx.Err() == nil {
			step()
		}
		return nil
	})
	return signal
}

func (w *Worker) getPollInterval() time.Duration {
	return time.Duration(w.directive.Load().PollInterval)
}

// ObserveKeepaliveAnswer replaces the polls until deadline if the leader has nothing new. Its first news starts a poll.
func (w *Worker) ObserveKeepaliveAnswer(isCurrent bool, deadline time.Duration) {
	if isCurrent {
		w.currentDeadline.Store(&deadline)
	} else if w.currentDeadline.Swap(nil) != nil {
		w.pollSignal.Notify()
	}
}

// pollLeader sends nothing if neither side has a change.
func (w *Worker) pollLeader(ctx context.Context, group *sched.Group) error {
	request := w.buildPollRequest()
	if deadline := w.currentDeadline.Load(); deadline != nil && w.options.Scheduler.Now() < *deadline &&
		w.task == nil && isSameReport(request, w.acknowledged) {
		return nil
	}
	w.acknowledged = nil
	directive, err := catalogclient.Call(ctx, w.options.Catalog, protocol.PollGC, request)
	if err != nil {
		return err
	}
	w.acknowledged = request
	w.interruptedCycle = cmp.Or(w.interruptedCycle, &directive.InterruptedCycle)
	w.directive.Store(directive)
	if request.Outcome != nil {
		w.task = nil
	}
	switch {
	case w.task != nil:
		if !proto.Equal(w.task.shard, directive.Shard) {
			w.task.withdraw()
		}
	case directive.Shard == nil:
		w.marker.AdvanceCycle(directive.ReleasedCycle)
	case request.Outcome.GetFailure() == "": // After a failure, the next attempt waits for the next poll.
		w.task = w.startShard(ctx, group, directive.Shard)
	}
	return nil
}

// isSameReport ignores the growth of StallTime, which the leader measures by itself. previous may be nil.
func isSameReport(current, previous *protocol.PollGCRequest) bool {
	current = proto.CloneOf(current)
	if previous.GetStallTime() > 0 {
		current.StallTime = min(current.StallTime, previous.StallTime)
	}
	return proto.Equal(current, previous)
}

func (w *Worker) buildPollRequest() *protocol.PollGCRequest {
	request := &protocol.PollGCRequest{
		Address: w.options.Address, Incarnation: w.incarnation, InterruptedCycle: w.interruptedCycle,
	}
	for _, replica := range w.listReplicas() {
		if request.OldestSweptCycle == nil || replica.sweptCycle < *request.OldestSweptCycle {
			request.OldestSweptCycle = new(replica.sweptCycle)
		}
	}
	request.FreedBytes, request.StallTime = w.freedBytes.Load(), int64(w.measureStall(request.OldestSweptCycle))
	request.DryRun, request.SweepFailure = w.sweeper.getReport()
	if w.task == nil {
		return request
	}
	outcome := w.task.outcome.Load()
	if !w.task.isWithdrawn {
		request.Shard, request.Outcome = w.task.shard, outcome
	} else if outcome != nil {
		w.task = nil
	}
	return request
}

func (w *Worker) measureStall(oldestSweptCycle *uint64) time.Duration {
	if oldestSweptCycle == nil || *oldestSweptCycle >= w.directive.Load().ReleasedCycle {
		w.stallStart = nil
		return 0
	}
	now := w.options.Scheduler.Now()
	if w.stallStart == nil || w.stalledCycle != *oldestSweptCycle {
		w.stalledCycle, w.stallStart = *oldestSweptCycle, &now
	}
	return now - *w.stallStart
}
