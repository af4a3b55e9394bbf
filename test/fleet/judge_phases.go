package main

import "slices"

const (
	maxFaultRecoverySeconds    = 5
	maxOverloadRecoverySeconds = 10
	maxIdleLeaderCores         = 0.5
)

// judgeSchedule judges the phases of scripts/fleet_schedule.sh.
func (r *report) judgeSchedule() {
	r.judgeRecovery("cold-start", maxRecoverySeconds)
	target := r.requirePhase("target")
	if target != nil {
		r.judgeTarget(target)
	}
	for _, name := range []string{"leader-killed", "leader-paused", "proxies-killed"} {
		if p := r.judgeRecovery(name, maxFaultRecoverySeconds); p != nil {
			r.judgeFault(p)
		}
	}
	if overload := r.requirePhase("overload"); overload != nil && target != nil {
		r.judgeOverload(overload, target.rate)
	}
	r.judgeRecovery("after-overload", maxOverloadRecoverySeconds)
	if idle := r.requirePhase("idle"); idle != nil {
		r.judgeIdleCost(idle)
	}
}

func (r *report) judgeTarget(p *phase) {
	r.printVerdict(r.isWithinLimits(p, p.start, p.end), "target: rate, p99 and successes")
	hasNewLeader := slices.ContainsFunc(r.hosts[roleCatalog], func(host hostMetrics) bool {
		return host.computeRate("raft_leader_changes_total", p.start, p.end-1) > 0
	})
	r.printVerdict(!hasNewLeader, "target: no change of leader")
}

// judgeRecovery returns the phase, or nil if it did not run.
func (r *report) judgeRecovery(name string, maxSeconds int64) *phase {
	p := r.requirePhase(name)
	if p != nil {
		recoveryTime := r.findRecoveryTime(p)
		r.printVerdict(recoveryTime < p.end && recoveryTime-p.start <= maxSeconds,
			"%s: within the limits from second %d of %d", name, recoveryTime-p.start, p.end-p.start)
	}
	return p
}

func (r *report) judgeFault(p *phase) {
	faultCount := len(r.results[p.name+"_faults"])
	for _, kind := range kinds {
		sum := r.latencies.SumSeconds(p.workload+"_"+kind.name, p.start, p.end)
		count := sum.Latencies.CountOperations() + sum.FailedCount
		r.printVerdict(faultCount > 0 && count > 0 && float64(sum.FailedCount) <= maxFailedShare*float64(count),
			"%s: %d of %d %s operations failed, after a fault on %d hosts",
			p.name, sum.FailedCount, count, kind.name, faultCount)
	}
}

// judgeOverload requires that the target's rates succeed within the latency limits.
func (r *report) judgeOverload(p *phase, targetRate float64) {
	for _, kind := range kinds {
		var timelyCount int64
		for latency, count := range r.latencies.SumSeconds(p.workload+"_"+kind.name, p.start, p.end).Latencies {
			if latency <= kind.p99Limit.Microseconds() {
				timelyCount += count
			}
		}
		rate, expectedRate := float64(timelyCount)/float64(p.end-p.start), targetRate*kind.countPerPublish
		r.printVerdict(rate >= expectedRate, "overload: %.0f %s operations a second succeeded within %s, of %.0f required",
			rate, kind.name, kind.p99Limit, expectedRate)
	}
}

// judgeIdleCost omits the first half of the phase, in which clients still close their files.
func (r *report) judgeIdleCost(p *phase) {
	var coreCount float64
	for _, host := range r.hosts[roleCatalog] {
		coreCount = max(coreCount, host.computeRate("cowstore_cpu_seconds_total", (p.start+p.end)/2, p.end))
	}
	r.printVerdict(coreCount > 0 && coreCount < maxIdleLeaderCores, "idle: the busiest replica uses %.2f cores", coreCount)
}
