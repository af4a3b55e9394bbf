package main

import (
	"fmt"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	maxFailedShare     = 0.001
	minCycleCount      = 3
	maxRecoverySeconds = 60
	// maxMovingShare allows for the fourth copy of a partition that is being rebalanced.
	maxMovingShare = 0.001
	// windowSeconds is the length of the intervals in which a recovery is judged.
	windowSeconds = 5
)

var kinds = []struct {
	name            string
	countPerPublish float64
	p99Limit        time.Duration
}{{"publish", 1, 500 * time.Millisecond}, {"read", 20.0 / 3, 100 * time.Millisecond}}

// isWithinLimits also requires the offered number of operations, less four standard deviations of Poisson arrivals,
// because a load process that has ended logs no failure.
func (r *run) isWithinLimits(p *phase, start, end int64) bool {
	for _, kind := range kinds {
		sum := r.latencies.SumSeconds(p.workload+"_"+kind.name, start, end)
		count := float64(sum.Latencies.CountOperations() + sum.FailedCount)
		expected := p.rate * kind.countPerPublish * float64(end-start)
		if count == 0 || count < expected-4*math.Sqrt(expected) || float64(sum.FailedCount) > maxFailedShare*count ||
			sum.Latencies.GetPercentile(99) > kind.p99Limit {
			return false
		}
	}
	return true
}

func (r *report) printVerdict(isMet bool, format string, arguments ...any) {
	verdict := "met   "
	if !isMet {
		verdict = "MISSED"
		r.missCount++
	}
	fmt.Fprintln(r.output, verdict, fmt.Sprintf(format, arguments...))
}

func (r *report) judgeRun() {
	r.printVerdict(len(r.missingHosts) == 0, "logs of every host: missing=%v", r.missingHosts)
	r.judgeSchedule()
	r.judgeCheck("catalog_answers", len(r.hosts[roleCatalogLoad]))
	r.judgeCheck("history", 1)
	r.judgeCheck("exit", 1)
	if !r.isCatalogAlone() {
		r.judgeBlockServers()
	}
}

func (r *report) judgeBlockServers() {
	if target := r.findPhase("target", "studio"); target != nil {
		r.judgeGarbage(target)
	}
	if rackCut := r.judgeRecovery("rack-cut", maxFaultRecoverySeconds); rackCut != nil {
		r.judgeFault(rackCut)
	}
	if powerLoss := r.judgeRecovery("power-loss", maxRecoverySeconds); powerLoss != nil {
		r.printVerdict(len(r.results["power-loss_faults"]) > 0, "power-loss: a load host saw the fault")
	}
	r.judgeSideLoads()
	if farm := r.requirePhase("farm"); farm != nil {
		sum := r.latencies.SumSeconds("farm_read", farm.start, farm.end)
		r.printVerdict(sum.FailedCount == 0 && sum.Latencies.CountOperations() > 0,
			"farm: %d readers failed", sum.FailedCount)
	}
	r.judgeChecks()
}

// requirePhase returns a phase of the main workload, or nil.
func (r *report) requirePhase(name string) *phase {
	workload, role := "studio", roleLoad
	if r.isCatalogAlone() {
		workload, role = "catalog", roleCatalogLoad
	} else if name == "farm" {
		workload = name
	}
	p := r.findPhase(name, workload)
	if p == nil || p.hostCount != len(r.hosts[role]) {
		r.printVerdict(false, "%s: not run once on every load host", name)
	}
	return p
}

// judgeGarbage counts as overdue the growth of the file systems that exceeds the bytes written within the deadline.
func (r *report) judgeGarbage(p *phase) {
	firstCycle, lastCycle := findRange(r.hosts[roleCatalog], "gc_completed_cycles", p.start, p.end)
	_, maxAge := findRange(r.hosts[roleCatalog], "gc_garbage_age_seconds", p.start, p.end)
	maxAge += r.purgeDelay.Seconds()
	initialBytes := r.sumGauge("file_system_bytes", p.start)
	minBytes, overdueBytes := initialBytes, 0.0
	for second := p.start; second <= p.end; second++ {
		recentBytes := r.sumGauge("store_written_bytes_total", second) -
			r.sumGauge("store_written_bytes_total", second-int64(r.garbageDeadline.Seconds()))
		allocatedBytes := r.sumGauge("file_system_bytes", second)
		minBytes = min(minBytes, allocatedBytes)
		overdueBytes = max(overdueBytes, allocatedBytes-minBytes-recentBytes)
	}
	r.printVerdict(lastCycle-firstCycle >= minCycleCount && maxAge <= r.garbageDeadline.Seconds() && overdueBytes == 0,
		"garbage: cycles=%.0f max_age_s=%.0f overdue_gb=%.1f, allocated_gb from %.1f to %.1f", lastCycle-firstCycle,
		maxAge, overdueBytes/1e9, initialBytes/1e9, r.sumGauge("file_system_bytes", p.end)/1e9)
}

// findRecoveryTime returns the first second from which both the next window and the whole rest of the phase are within
// the limits, or else the end of the phase.
func (r *run) findRecoveryTime(p *phase) int64 {
	for second := p.start; second+windowSeconds <= p.end; second++ {
		if r.isWithinLimits(p, second, second+windowSeconds) && r.isWithinLimits(p, second, p.end) {
			return second
		}
	}
	return p.end
}

// judgeCheck requires that the check ran at least minCount times, and never failed.
func (r *report) judgeCheck(name string, minCount int) {
	results := r.results[name+"_failures"]
	r.printVerdict(len(results) >= minCount && sumValues(results) == 0,
		"%s: %.0f of %d checks failed", name, sumValues(results), len(results))
}

func (r *report) judgeChecks() {
	for _, name := range []string{"mix_answers", "studio_answers", "farm_answers", "fill"} {
		r.judgeCheck(name, len(r.hosts[roleLoad]))
	}
	for _, name := range []string{"verify", "revived_blocks", "full_pass", "health"} {
		r.judgeCheck(name, 1)
	}
	storedBytes := r.sumGauge("store_live_bytes", int64(sumValues(r.results["settled_time"])))
	expectedBytes := block.ReplicaCount * sumValues(r.results["distinct_bytes"])
	r.printVerdict(expectedBytes > 0 && storedBytes >= expectedBytes && storedBytes <= expectedBytes*(1+maxMovingShare),
		"the stores hold %.0f bytes, and three copies of the files are %.0f", storedBytes, expectedBytes)
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
