package gc

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxRejectionCount bounds the workers whose result of one shard is rejected, so a cycle waits for no server.
	maxRejectionCount = 2
	// exclusionCycleCount is how long a worker is passed over after it missed a server that others reach. A replica needs
	// every shard's result, so the workers at both ends of a broken link would keep each other from ever sweeping.
	exclusionCycleCount = 8
	// minSpeculativeLimit attempts in the cluster may run beside an earlier attempt at the same shard, or one for each
	// finishedPerSpeculative shards that have finished.
	minSpeculativeLimit, finishedPerSpeculative = 3, 8
)

// assignShards gives the unfinished shards to idle workers, and withdraws every other assignment. A shard whose
// attempts have all run for speculationDelay, or much longer than most shards took, gets another. The first to finish
// counts, so a slow one is never canceled.
func (r *registry) assignShards(unfinished []*protocol.ShardID, now, speculationDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	speculativeLimit := minSpeculativeLimit
	if count := len(r.shardDurations); len(unfinished) > 0 && count >= len(unfinished) &&
		r.durationCycle == unfinished[0].Cycle.Number {
		speculationDelay = min(speculationDelay, max(r.shardDurations[count/2]*3/2, minSpeculationDelay))
		speculativeLimit = max(speculativeLimit, count/finishedPerSpeculative)
	}
	shards := make(map[uint32]*protocol.ShardID, len(unfinished))
	for _, shard := range unfinished {
		shards[shard.Index] = shard
	}
	startTimes, attemptCount := map[uint32]time.Duration{}, 0
	for _, worker := range r.workers {
		if index := worker.shard.GetIndex(); worker.shard != nil && proto.Equal(worker.shard, shards[index]) {
			if latest, ok := startTimes[index]; !ok || worker.startTime > latest {
				startTimes[index] = worker.startTime
			}
			attemptCount++
		} else {
			worker.shard = nil
		}
	}
	var unassigned, overdue []*protocol.ShardID
	for _, shard := range unfinished {
		if startTime, isAssigned := startTimes[shard.Index]; !isAssigned {
			unassigned = append(unassigned, shard)
		} else if now-startTime >= speculationDelay && attemptCount-len(startTimes)+len(overdue) < speculativeLimit {
			overdue = append(overdue, shard)
		}
	}
	r.startAttempts(append(unassigned, overdue...), now, speculationDelay)
}

// startAttempts omits the workers that have failed in this cycle or lately missed a server, unless each of the others
// has an overdue attempt.
func (r *registry) startAttempts(shards []*protocol.ShardID, now, speculationDelay time.Duration) {
	if len(shards) == 0 {
		return
	}
	hasFailed := func(worker *workerState) bool {
		return worker.failedCycle == shards[0].Cycle.Number
	}
	workers := r.listByRank()
	hasMissedServer := func(worker *workerState) bool { return shards[0].Cycle.Number < worker.reinstatementCycle }
	for _, isOmitted := range []func(*workerState) bool{hasFailed, hasMissedServer} {
		if slices.ContainsFunc(workers, func(worker *workerState) bool {
			return !isOmitted(worker) && (worker.shard == nil || now-worker.startTime < speculationDelay)
		}) {
			workers = slices.DeleteFunc(workers, isOmitted)
		}
	}
	for _, worker := range listIdleWorkers(workers) {
		if len(shards) == 0 {
			return
		}
		index := max(0, slices.IndexFunc(shards, func(shard *protocol.ShardID) bool {
			return !slices.Contains(r.rejectedWorkers[shard.Index], worker.report.Address)
		}))
		worker.shard, worker.startTime = shards[index], now
		shards = slices.Delete(shards, index, index+1)
	}
}

// listIdleWorkers orders the workers without a shard so that a host gets a second shard only after all have one. A
// mark uses a core and much of a network link, and would otherwise stall the requests to all of that host's servers.
func listIdleWorkers(workers []*workerState) (idle []*workerState) {
	hostShardCounts, precedingCounts := map[string]int{}, map[*workerState]int{}
	for _, worker := range workers {
		if worker.shard != nil {
			hostShardCounts[worker.getHost()]++
		} else {
			idle = append(idle, worker)
		}
	}
	for _, worker := range idle {
		precedingCounts[worker] = hostShardCounts[worker.getHost()]
		hostShardCounts[worker.getHost()]++
	}
	slices.SortStableFunc(idle, func(left, right *workerState) int {
		return cmp.Compare(precedingCounts[left], precedingCounts[right])
	})
	return idle
}

func (r *registry) countWorkers() workerCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hosts := map[string]bool{}
	for _, worker := range r.workers {
		hosts[worker.getHost()] = true
	}
	return workerCounts{serverCount: len(r.workers), hostCount: len(hosts)}
}

func (w *workerState) getHost() string {
	host, _, _ := net.SplitHostPort(w.report.Address) // The addresses without a port count as one host.
	return host
}

// reviewOutcome returns report's outcome, or a failure instead if another worker is likely to reach more servers.
func (r *registry) reviewOutcome(report *protocol.PollGCRequest) *protocol.ShardOutcome {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	outcome := report.Outcome
	if outcome == nil || outcome.Failure != "" {
		return outcome
	}
	if cycle := report.Shard.GetCycle().GetNumber(); cycle > r.rejectionCycle {
		r.rejectionCycle = cycle
		clear(r.rejectedWorkers)
	}
	missed := slices.DeleteFunc(slices.Clone(outcome.UnreachableServers), func(address string) bool {
		return r.workers[address] == nil || slices.Contains(r.unreachableServers, address)
	})
	if worker := r.workers[report.Address]; worker != nil && len(missed) > 0 {
		worker.reinstatementCycle = report.Shard.GetCycle().GetNumber() + exclusionCycleCount
	}
	// If each partition has a replica that sweeps, the others sweep from its index. A worker that missed most servers
	// would leave them too many.
	isHarmful := len(missed) >= block.ReplicaCount && !outcome.CoversEveryPartition || len(missed) > len(r.workers)/2 ||
		len(missed) > 0 && len(outcome.Skipped) > 0
	index := report.Shard.GetIndex()
	others := slices.DeleteFunc(slices.Clone(r.rejectedWorkers[index]), func(address string) bool {
		return address == report.Address
	})
	if isHarmful && len(others) < min(maxRejectionCount, len(r.workers)-1) {
		r.rejectedWorkers[index] = append(others, report.Address)
		return &protocol.ShardOutcome{
			Failure: fmt.Sprintf("the worker did not reach %d running servers, such as %s", len(missed), missed[0]),
		}
	}
	r.unreachableServers = outcome.UnreachableServers
	return outcome
}
