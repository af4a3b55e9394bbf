package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	minRetryDelay = 20 * time.Millisecond
	// maxRetryHeartbeatCount is the longest retry delay, in heartbeat intervals.
	maxRetryHeartbeatCount = 8
	// maxResyncHeartbeatCount is the longest delay between syncs while blocks are unavailable, in the same unit.
	maxResyncHeartbeatCount = 60
	// loggedFailureCount is the number of consecutive failures at which one is logged.
	// Fewer are normal while the map changes.
	loggedFailureCount = 8
)

// target is the state that the cluster map requires of a replica.
type target struct {
	// PartitionAssignment is nil if the map does not list the store, or has not been read.
	*protocol.PartitionAssignment
	// upPeers are the Peers that are not down. A sync lists faultyPeers too if upPeers lack a block, and may fail to.
	upPeers, faultyPeers []*protocol.PartitionAssignment_Peer
}

func newTarget(assignment *protocol.PartitionAssignment, down downPeers) target {
	result := target{PartitionAssignment: assignment}
	for _, peer := range assignment.GetPeers() {
		if !down.contains(peer) {
			result.upPeers = append(result.upPeers, peer)
		} else if down.isFaulty(peer) {
			result.faultyPeers = append(result.faultyPeers, peer)
		}
	}
	return result
}

func (t target) equals(other target) bool {
	isSameStore := func(a, b *protocol.PartitionAssignment_Peer) bool { return a.Store == b.Store }
	return proto.Equal(t.PartitionAssignment, other.PartitionAssignment) &&
		slices.EqualFunc(t.upPeers, other.upPeers, isSameStore) &&
		slices.EqualFunc(t.faultyPeers, other.faultyPeers, isSameStore)
}

// replica maintains one partition on one store.
type replica struct {
	service   *Service
	store     *managedStore
	partition block.PartitionID
	// wakeup makes an idle member test whether it needs a sync.
	wakeup sched.Signal
	// Only run's goroutine uses verified.
	verified verification
	// copiedBytes counts what the replica has received from its peers.
	copiedBytes atomic.Int64

	// Service.mutex guards the remaining fields.
	target       target
	cancelTarget context.CancelFunc
	progress     progress
}

// setTarget cancels the work for the previous target, if next differs from it.
func (r *replica) setTarget(next target) {
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	if next.equals(r.target) {
		return
	}
	r.target = next
	if r.cancelTarget != nil {
		r.cancelTarget()
	}
}

func (r *replica) getProgress() progress {
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	return r.progress
}

func (r *replica) updateProgress(update func(*progress)) {
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	update(&r.progress)
}

// run reconciles one target at a time. So a role is adopted only once the previous role's repairs have stopped (R12).
func (r *replica) run(ctx context.Context) {
	for ctx.Err() == nil {
		targetContext, cancel := context.WithCancel(ctx)
		r.service.mutex.Lock()
		current := r.target
		r.cancelTarget = cancel
		r.service.mutex.Unlock()

		r.reconcileAssignment(targetContext, current)
		r.service.options.Scheduler.Wait(targetContext, nil, sched.NoTimeout)
		cancel()
	}
}

func (r *replica) reconcileAssignment(ctx context.Context, current target) {
	r.adoptRole(current)
	r.verified = verification{}
	switch current.GetRole() {
	case protocol.PartitionAssignment_MEMBER:
		r.serveAsMember(ctx, current)
	case protocol.PartitionAssignment_RELEASED:
		// A release of another boot was decided on a listing that this disk may not match (R13).
		if current.ReleasedBootId == r.store.BootID() {
			r.retryWithBackoff(ctx, r.dropCopy)
		}
	default:
		// A former member keeps its copy. So does an unlisted store, whose report makes it a former member.
	}
}

func (r *replica) adoptRole(current target) {
	previousGeneration := r.getProgress().generation
	generation := max(current.GetGeneration(), previousGeneration)
	isMember := current.GetRole() == protocol.PartitionAssignment_MEMBER
	// In a generation that it has not seen, the store may have been replaced and have missed puts.
	if !isMember || generation > previousGeneration+1 {
		r.store.SetRole(r.partition, generation, false)
		r.updateProgress(func(known *progress) { *known = progress{} })
	}
	if isMember {
		r.store.SetRole(r.partition, generation, true)
	}
	r.updateProgress(func(known *progress) { known.generation = generation })
	if generation != previousGeneration {
		r.service.heartbeatRequested.Notify()
	}
}

// retryWithBackoff calls operation with exponential backoff until it succeeds, ctx ends or the store goes offline.
func (r *replica) retryWithBackoff(ctx context.Context, operation func() error) {
	for failureCount := 1; ctx.Err() == nil && r.store.Err() == nil; failureCount++ {
		err := operation()
		if err == nil {
			return
		}
		if failureCount == loggedFailureCount {
			r.service.options.Logger.Warn("partition maintenance keeps failing", "partition", r.partition, "error", err)
		}
		// The limit follows a setting, which may change between tries.
		_, heartbeatInterval := r.service.getSettings()
		backoff := sched.Backoff{Initial: minRetryDelay, Limit: maxRetryHeartbeatCount * heartbeatInterval}
		scheduler := r.service.options.Scheduler
		scheduler.Wait(ctx, nil, backoff.DrawDelay(scheduler, failureCount-1))
	}
}

func (r *replica) dropCopy() error {
	if _, hasCopy := r.store.GetReplica(r.partition); !hasCopy {
		return nil
	}
	if err := r.store.DropReplica(r.partition); err != nil {
		return err
	}
	r.service.updateStatistics(func(statistics *Statistics) { statistics.DroppedReplicas++ })
	r.service.heartbeatRequested.Notify()
	return nil
}

// serveAsMember syncs whenever there is a reason, until ctx ends.
func (r *replica) serveAsMember(ctx context.Context, current target) {
	r.retryWithBackoff(ctx, func() error { return r.createFirstReplica(ctx, current) })
	// A peer that only went down or came back has missed no acknowledged put (R5), which is no reason.
	last := r.getProgress().sync
	needsSync := last.GetGeneration() != current.Generation || last.SyncRound != current.SyncRound ||
		last.HasSkippedPeers ||
		slices.ContainsFunc(current.upPeers, func(peer *protocol.PartitionAssignment_Peer) bool { return !peer.IsMember })
	for syncCount := 0; ctx.Err() == nil; syncCount++ {
		if needsSync || r.getProgress().unavailableCount > 0 {
			r.retryWithBackoff(ctx, func() error { return r.syncUntilConfirmed(ctx, current) })
		}
		r.waitUntilSyncIsDue(ctx, syncCount)
		needsSync = true
	}
}

// waitUntilSyncIsDue has a timeout while blocks are unavailable, because no event announces that a suspect record has
// become readable. The timeout grows with syncCount.
func (r *replica) waitUntilSyncIsDue(ctx context.Context, syncCount int) {
	scheduler := r.service.options.Scheduler
	if r.getProgress().unavailableCount > 0 {
		_, interval := r.service.getSettings()
		backoff := sched.Backoff{Initial: interval, Limit: maxResyncHeartbeatCount * interval}
		var cancel context.CancelFunc
		ctx, cancel = scheduler.WithTimeout(ctx, backoff.DrawDelay(scheduler, syncCount))
		defer cancel()
	}
	for ctx.Err() == nil && !r.isSyncDue() {
		scheduler.Wait(ctx, r.wakeup, sched.NoTimeout)
	}
}

func (r *replica) isSyncDue() bool {
	known := r.getProgress()
	stored, _ := r.store.GetReplica(r.partition)
	return r.store.Err() == nil && (known.isSyncRequested || known.isOutdated(&stored))
}

// createFirstReplica creates the replica of a partition's first member. Later members join through a sync.
func (r *replica) createFirstReplica(ctx context.Context, current target) error {
	if _, hasCopy := r.store.GetReplica(r.partition); hasCopy || !block.IsFirstGeneration(current.Generation) {
		return nil
	}
	response, err := catalogclient.Call(ctx, r.service.options.Catalog, protocol.GetInitialSweepState,
		&protocol.GetInitialSweepStateRequest{Cycle: current.InitialCycle})
	if err != nil {
		return err
	}
	sweepState, err := frontier.DecodeSweepState(response.Encoded)
	if err != nil {
		return err
	}
	defer r.service.heartbeatRequested.Notify()
	return r.store.CreateReplicas(map[block.PartitionID]frontier.SweepState{r.partition: sweepState})
}
