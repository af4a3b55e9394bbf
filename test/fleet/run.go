package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

const roleBlockServer, roleCatalog, roleLoad, roleCatalogLoad = "block-server", "catalog", "load", "catalog-load"

// run is the merged content of the hosts' log directories.
type run struct {
	// latencies is the sum of hostLatencies, which has an element for each load host.
	latencies     load.Timeline
	hostLatencies []load.Timeline
	// phases is sorted by start.
	phases []*phase
	// hosts maps a role to the metrics of each of its hosts.
	hosts map[string][]hostMetrics
	// results maps a name to the values that the steps recorded.
	results      map[string][]float64
	missingHosts []string
}

func (r *run) isCatalogAlone() bool { return len(r.hosts[roleLoad]) == 0 }

// phase is the interval of Unix times in which all hosts of a workload were in one phase.
type phase struct {
	name, workload string
	start, end     int64
	// rate is the offered publishes per second, or 0 for a closed loop.
	rate      float64
	hostCount int
}

// hostMetrics maps a name to its samples, oldest first. Only the stores' metrics have samples of 0.
type hostMetrics map[string][]sample

type sample struct {
	time  int64
	value float64
}

func loadRun(inventoryPath, directory string) (*run, error) {
	r := &run{latencies: load.Timeline{}, hosts: map[string][]hostMetrics{}, results: map[string][]float64{}}
	err := visitLines(inventoryPath, func(line string) error {
		var role, host string
		if _, err := fmt.Sscan(line, &role, &host); err != nil {
			return err
		}
		path := filepath.Join(directory, role, host)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			r.missingHosts = append(r.missingHosts, host)
		}
		return r.addHost(role, path)
	})
	for _, p := range r.phases {
		// A phase whose fault comes from outside begins when a load host detects the fault.
		if faultTimes := r.results[p.name+"_time"]; len(faultTimes) > 0 {
			p.start = int64(slices.Min(faultTimes))
		}
	}
	slices.SortStableFunc(r.phases, func(left, right *phase) int { return cmp.Compare(left.start, right.start) })
	return r, err
}

// visitLines ignores an incomplete last line, because the file may still be growing.
func visitLines(path string, visit func(line string) error) error {
	content, err := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		if line, isComplete := strings.CutSuffix(line, "\n"); isComplete {
			if err := visit(line); err != nil {
				return fmt.Errorf("%s has line=%q: %w", path, line, err)
			}
		}
	}
	return err
}

func (r *run) addHost(role, directory string) error {
	metrics, results := hostMetrics{}, hostMetrics{}
	for name, addLine := range map[string]func(string) error{
		"samples.out": metrics.addSample, "results": results.addSample, "phases": r.addPhase,
		"latencies.json": r.addReducedLatencies,
	} {
		if err := visitLines(filepath.Join(directory, name), addLine); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	metrics.removeIncompleteSamples()
	r.hosts[role] = append(r.hosts[role], metrics)
	for name, samples := range results {
		for _, result := range samples {
			r.results[name] = append(r.results[name], result.value)
		}
	}
	return nil
}

func (r *run) addReducedLatencies(line string) error {
	var added load.Timeline
	err := json.Unmarshal([]byte(line), &added)
	r.latencies.AddTimeline(added)
	r.hostLatencies = append(r.hostLatencies, added)
	return err
}

func (r *run) addPhase(line string) error {
	added := &phase{hostCount: 1}
	if _, err := fmt.Sscan(line, &added.name, &added.workload, &added.start, &added.end, &added.rate); err != nil {
		return err
	}
	if known := r.findPhase(added.name, added.workload); known == nil {
		r.phases = append(r.phases, added)
	} else {
		known.start, known.end = max(known.start, added.start), min(known.end, added.end)
		known.rate += added.rate
		known.hostCount++
	}
	return nil
}

func (r *run) findPhase(name, workload string) *phase {
	for _, known := range r.phases {
		if known.name == name && known.workload == workload {
			return known
		}
	}
	return nil
}

func (m hostMetrics) addSample(line string) error {
	var name string
	var added sample
	_, err := fmt.Sscan(line, &added.time, &name, &added.value)
	m[name] = append(m[name], added)
	return err
}

// removeIncompleteSamples removes the sums that lack a node, which would look like a restart of a counter.
func (m hostMetrics) removeIncompleteSamples() {
	isIncomplete := map[int64]bool{}
	for _, failure := range m["failed_scrapes"] {
		isIncomplete[failure.time] = true
	}
	for name, samples := range m {
		m[name] = slices.DeleteFunc(samples, func(s sample) bool { return isIncomplete[s.time] })
	}
}

// listSamples includes both start and end.
func (m hostMetrics) listSamples(name string, start, end int64) []sample {
	samples := m[name]
	countBefore := func(time int64) int {
		return sort.Search(len(samples), func(index int) bool { return samples[index].time >= time })
	}
	return samples[countBefore(start):countBefore(max(start, end+1))]
}

// computeRate returns a counter's mean increase per second. A decrease is a restart from 0.
func (m hostMetrics) computeRate(name string, start, end int64) float64 {
	samples := m.listSamples(name, start, end)
	if len(samples) < 2 {
		return 0
	}
	var increase float64
	for index, next := range samples[1:] {
		if increase += next.value; next.value >= samples[index].value {
			increase -= samples[index].value
		}
	}
	return increase / float64(samples[len(samples)-1].time-samples[0].time)
}

// sumGauge sums the block server hosts' last samples until time.
func (r *run) sumGauge(name string, time int64) (sum float64) {
	for _, host := range r.hosts[roleBlockServer] {
		if samples := host.listSamples(name, 0, time); len(samples) > 0 {
			sum += samples[len(samples)-1].value
		}
	}
	return sum
}

// findRange returns the extremes of a metric over hosts, or zeros if it has no sample.
func findRange(hosts []hostMetrics, name string, start, end int64) (minimum, maximum float64) {
	for _, host := range hosts {
		for _, s := range host.listSamples(name, start, end) {
			minimum, maximum = min(cmp.Or(minimum, s.value), s.value), max(maximum, s.value)
		}
	}
	return minimum, maximum
}
