package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// mainMetrics show where each kind of host spends its time.
var mainMetrics = []string{
	"machine_cpu_seconds_total", "cowstore_cpu_seconds_total", "disk_wait_seconds_total", "stolen_seconds_total",
	"idle_seconds_total", "segments_total", "refusals_total", "raft_leader_changes_total",
}

type report struct {
	*run
	output                      io.Writer
	purgeDelay, garbageDeadline time.Duration
	showsMetrics                bool
	missCount                   int
}

func (r *report) printReport() {
	for _, p := range r.phases {
		r.printPhase(p)
	}
	fmt.Fprintln(r.output)
	r.judgeRun()
}

func (r *report) printPhase(p *phase) {
	seconds := float64(p.end - p.start)
	fmt.Fprintf(r.output, "%s: %s for %.0f s from second %d", p.name, p.workload, seconds, p.start-r.phases[0].start)
	if p.rate > 0 {
		fmt.Fprintf(r.output, ", offered=%.0f/s within_limits=%t", p.rate, r.isWithinLimits(p, p.start, p.end))
	}
	fmt.Fprintln(r.output)
	for _, kind := range kinds {
		sum := r.latencies.SumSeconds(p.workload+"_"+kind.name, p.start, p.end)
		if rate := float64(sum.CompletedCount) / seconds; sum.Latencies.CountOperations()+sum.FailedCount > 0 {
			fmt.Fprintf(r.output, "  %-7s %.0f/s (%.1f per block server host) p50=%s p99=%s max=%s succeeded=%d failed=%d\n",
				kind.name, rate, rate/float64(len(r.hosts[roleBlockServer])), sum.Latencies.GetPercentile(50),
				sum.Latencies.GetPercentile(99), sum.Latencies.GetPercentile(100), sum.Latencies.CountOperations(),
				sum.FailedCount)
			r.printHostPercentiles(p, p.workload+"_"+kind.name, kind.p99Limit)
		}
	}
	if p.workload != "catalog" || r.isCatalogAlone() {
		for _, role := range slices.Sorted(maps.Keys(r.hosts)) {
			r.printMetrics(role, p)
		}
	}
}

// printHostPercentiles tells a slow load host from a slow cluster. The verdicts use the operations of all hosts.
func (r *report) printHostPercentiles(p *phase, kind string, p99Limit time.Duration) {
	var p99s []time.Duration
	for _, latencies := range r.hostLatencies {
		p99s = append(p99s, latencies.SumSeconds(kind, p.start, p.end).Latencies.GetPercentile(99))
	}
	slices.Sort(p99s)
	timelyCount, _ := slices.BinarySearch(p99s, p99Limit+1)
	fmt.Fprintf(r.output, "          p99 by load host: median=%s max=%s, within the limit on %d of %d\n",
		p99s[len(p99s)/2], p99s[len(p99s)-1], timelyCount, len(p99s))
}

// printMetrics prints "SUM(MAXIMUM)" over the hosts, of the rate of each counter and of the peak of each gauge.
func (r *report) printMetrics(role string, p *phase) {
	sums, maximums := map[string]float64{}, map[string]float64{}
	for _, host := range r.hosts[role] {
		for name := range host {
			if !r.showsMetrics && !slices.Contains(mainMetrics, name) {
				continue
			}
			_, value := findRange([]hostMetrics{host}, name, p.start, p.end)
			if counter, isCounter := strings.CutSuffix(name, "_total"); isCounter {
				name, value = counter+"/s", host.computeRate(name, p.start, p.end)
			}
			if value > 0 {
				sums[name], maximums[name] = sums[name]+value, max(maximums[name], value)
			}
		}
	}
	fmt.Fprintf(r.output, "  %d %s hosts:", len(r.hosts[role]), role)
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		fmt.Fprintf(r.output, " %s=%.4g(%.3g)", name, sums[name], maximums[name])
	}
	fmt.Fprintln(r.output)
}

// formatTimeline returns the input of python/benchmark/plot_scaling.py.
func (r *run) formatTimeline() []byte {
	timeline := []byte("series,second,value\n")
	if len(r.phases) == 0 {
		return timeline
	}
	origin := r.phases[0].start
	for _, name := range slices.Sorted(maps.Keys(r.latencies)) {
		seconds := slices.Sorted(maps.Keys(r.latencies[name]))
		for second := seconds[0]; second <= seconds[len(seconds)-1]; second++ {
			sum := r.latencies.SumSeconds(name, second, second+1)
			timeline = fmt.Appendf(timeline, "%[1]s_per_s,%[2]d,%[3]d\n%[1]s_p99_ms,%[2]d,%[4]d\n%[1]s_failed,%[2]d,%[5]d\n",
				name, second-origin, sum.CompletedCount, sum.Latencies.GetPercentile(99).Milliseconds(), sum.FailedCount)
		}
	}
	for second := origin; second <= r.phases[len(r.phases)-1].end; second += windowSeconds {
		timeline = fmt.Appendf(timeline, "used_gb,%d,%.0f\n", second-origin, r.sumGauge("file_system_bytes", second)/1e9)
	}
	return timeline
}
