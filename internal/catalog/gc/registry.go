package gc

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// registry is what one leadership term knows about the reachable workers. It is rebuilt from their polls, and affects
// progress only: a shard that two workers run, or a replica that is left out of S, frees nothing early.
type registry struct {
	// confirmedPlan is the last sweep plan that another replica has confirmed, or nil.
	confirmedPlan atomic.Pointer[protocol.SweepPlan]
	lastDelta     atomic.Pointer[planDelta]
	// confirmationError is the result of the last confirmation of roots or of a sweep plan.
	confirmationError atomic.Pointer[error]
	// isComplete is true once the term has lasted warmUpPollCount poll intervals.
	isComplete atomic.Bool

	// These belong to the leader's loop. sweepDeadline ends the wait for the sweeps of the last release.
	growth        spaceGrowth
	sweepDeadline time.Duration

	mutex   sync.Mutex
	workers map[string]*workerState
	// demotionCount orders demotions.
	demotionCount uint64
	// shardFailure is the newest reason for a rerun, and shardFailureCycle the cycle in which it occurred.
	shardFailure      string
	shardFailureCycle uint64
	// rejectedWorkers has, by shard index, the addresses whose results of rejectionCycle missed too many servers.
	rejectedWorkers map[uint32][]string
	rejectionCycle  uint64
	// unreachableServers are those that the newest accepted result missed. Missing them is not a worker's fault.
	unreachableServers []string
	// shardDurations are those of the attempts that have succeeded in durationCycle, ascending.
	shardDurations []time.Duration
	durationCycle  uint64
	// skipEpoch is the epoch since which this leader has seen skipped families in every status, or 0.
	skipEpoch uint64
}

type workerState struct {
	report *protocol.PollGCRequest
	// directive is the answer to report.
	directive *protocol.PollGCResponse
	pollTime  time.Duration
	progress  sweepProgress
	shard     *protocol.ShardID
	// startTime is when shard was assigned.
	startTime time.Duration
	// failedCycle is the newest cycle in which an attempt of this worker failed.
	failedCycle uint64
	// reinstatementCycle is the first cycle in which the worker is preferred again, after it missed a running server.
	reinstatementCycle uint64
	// Idle workers of equally busy hosts get shards in the order of (rank, address). The order is stable, so that a
	// worker's node cache serves the next cycle. A worker that had trouble moves to the end.
	rank uint64
}

func newRegistry() *registry {
	return &registry{workers: map[string]*workerState{}, rejectedWorkers: map[uint32][]string{}}
}

// recordPoll stores a worker's report. A successful outcome in it must already be in the log.
func (r *registry) recordPoll(report *protocol.PollGCRequest, control *gcpb.Control, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	worker := r.workers[report.Address]
	if worker == nil {
		// The worker keeps the shard that an earlier leader assigned, so a long mark survives a change of leader.
		worker = &workerState{shard: report.Shard, startTime: now, rank: r.demotionCount}
		worker.progress.startTime = now
		r.workers[report.Address] = worker
	}
	worker.report, worker.pollTime = report, now
	worker.progress.recordPoll(report, control, now)
	outcome := report.Outcome
	if outcome == nil || !proto.Equal(worker.shard, report.Shard) {
		return
	}
	isReachable := func(address string) bool { return r.workers[address] != nil }
	if outcome.Failure != "" {
		r.recordFailure(worker, outcome.Failure)
	} else if slices.ContainsFunc(outcome.UnreachableServers, isReachable) {
		// The worker is cut off from a server that the leader hears, and would keep that server from ever sweeping.
		r.demoteWorker(worker)
	}
	if outcome.Failure == "" {
		r.recordDuration(report.Shard.GetCycle().GetNumber(), now-worker.startTime)
	}
	for _, other := range r.listByRank() {
		if outcome.Failure == "" && other.startTime < worker.startTime && proto.Equal(other.shard, worker.shard) {
			r.recordFailure(other, "a later attempt on "+report.Address+" finished first")
		}
	}
	worker.shard = nil
}

func (r *registry) recordDuration(cycle uint64, duration time.Duration) {
	if cycle != r.durationCycle {
		r.durationCycle, r.shardDurations = cycle, nil
	}
	index, _ := slices.BinarySearch(r.shardDurations, duration)
	r.shardDurations = slices.Insert(r.shardDurations, index, duration)
}

func (r *registry) demoteWorker(worker *workerState) {
	r.demotionCount++
	worker.rank = r.demotionCount
}

func (r *registry) recordFailure(worker *workerState, reason string) {
	r.demoteWorker(worker)
	r.shardFailureCycle = worker.shard.GetCycle().GetNumber()
	worker.failedCycle = r.shardFailureCycle
	r.shardFailure = fmt.Sprintf("shard %d of cycle %d failed on %s: %s",
		worker.shard.GetIndex(), r.shardFailureCycle, worker.report.Address, reason)
}

// expireWorkers forgets the workers that have not polled since cutoff, which frees their shards.
func (r *registry) expireWorkers(cutoff time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, worker := range r.listByRank() {
		if worker.pollTime >= cutoff {
			continue
		}
		if worker.shard != nil {
			r.recordFailure(worker, "the worker stopped polling")
		}
		delete(r.workers, worker.report.Address)
	}
}

func (r *registry) listByRank() []*workerState {
	return slices.SortedFunc(maps.Values(r.workers), func(left, right *workerState) int {
		return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.report.Address, right.report.Address))
	})
}

// completeDirective adds the worker's shard to directive, and records it as what the worker knows.
func (r *registry) completeDirective(address string, directive *protocol.PollGCResponse) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.workers[address]; worker != nil {
		directive.Shard, worker.directive = worker.shard, directive
	}
}

// listReports returns each reachable worker's latest poll, which the caller must not modify.
func (r *registry) listReports() []*protocol.PollGCRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var reports []*protocol.PollGCRequest
	for _, worker := range r.listByRank() {
		reports = append(reports, worker.report)
	}
	return reports
}

// getShardFailure returns the newest reason for a rerun in firstCycle or later, or "".
func (r *registry) getShardFailure(firstCycle uint64) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.shardFailureCycle < firstCycle {
		return ""
	}
	return r.shardFailure
}

// findOldestSweptCycle returns the oldest cycle that a reporting server's replica last swept, at most releasedCycle.
func findOldestSweptCycle(reports []*protocol.PollGCRequest, releasedCycle uint64) uint64 {
	oldest := releasedCycle
	for _, report := range reports {
		if report.OldestSweptCycle != nil {
			oldest = min(oldest, *report.OldestSweptCycle)
		}
	}
	return oldest
}
