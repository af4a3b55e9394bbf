package load

import (
	"maps"
	"slices"
)

// Breakdown has, for each kind of operation, the sums of the time in each kind of call.
type Breakdown map[string]*LatencyGroups

// LatencyGroups divides the operations of one kind.
type LatencyGroups struct {
	// Succeeded has the keys of a Histogram.
	Succeeded map[int64]GroupTotals `json:"succeeded"`
	Failed    GroupTotals           `json:"failed"`
}

// GroupTotals are sums over a group of operations.
type GroupTotals struct {
	Count               int64 `json:"count"`
	LatencyMicroseconds int64 `json:"latency_us"`
	Calls               Calls `json:"calls"`
}

func (g *GroupTotals) addGroup(other GroupTotals) {
	if g.Calls == nil {
		g.Calls = Calls{}
	}
	g.Count += other.Count
	g.LatencyMicroseconds += other.LatencyMicroseconds
	g.Calls.addCalls(other.Calls)
}

func (g *LatencyGroups) addSuccesses(latencyMicroseconds int64, added GroupTotals) {
	sum := g.Succeeded[latencyMicroseconds]
	sum.addGroup(added)
	g.Succeeded[latencyMicroseconds] = sum
}

func (b Breakdown) getGroups(kind string) *LatencyGroups {
	if b[kind] == nil {
		b[kind] = &LatencyGroups{map[int64]GroupTotals{}, GroupTotals{Calls: Calls{}}}
	}
	return b[kind]
}

// AddOperation ignores an operation whose calls were not timed.
func (b Breakdown) AddOperation(operation LoggedOperation) {
	if operation.Calls == nil {
		return
	}
	groups, added := b.getGroups(operation.Kind), GroupTotals{1, operation.Latency.Microseconds(), operation.Calls}
	if operation.HasSucceeded {
		groups.addSuccesses(roundUpToTwoDigits(added.LatencyMicroseconds), added)
	} else {
		groups.Failed.addGroup(added)
	}
}

// AddBreakdown merges the breakdown of another process.
func (b Breakdown) AddBreakdown(other Breakdown) {
	for kind, added := range other {
		if added == nil {
			continue
		}
		groups := b.getGroups(kind)
		groups.Failed.addGroup(added.Failed)
		for latency, totals := range added.Succeeded {
			groups.addSuccesses(latency, totals)
		}
	}
}

// MeanOperation is the mean of a group of operations. Its calls and NoCallMilliseconds add up to its latency.
type MeanOperation struct {
	LatencyMilliseconds float64              `json:"latency_ms"`
	NoCallMilliseconds  float64              `json:"no_call_ms"`
	Calls               map[string]MeanCalls `json:"calls"`
}

// MeanCalls is CallTotals for each operation.
type MeanCalls struct {
	Milliseconds float64 `json:"ms"`
	Count        float64 `json:"count"`
	FailedCount  float64 `json:"failed_count"`
}

// addShare adds the means of group, which has the given share of the operations.
func (m *MeanOperation) addShare(group GroupTotals, share float64) {
	if group.Count == 0 || share <= 0 {
		return
	}
	getShare := func(sum int64) float64 { return share * (float64(sum) / float64(group.Count)) }
	noCallMicroseconds := group.LatencyMicroseconds
	for kind, totals := range group.Calls {
		mean := m.Calls[kind]
		mean.Milliseconds += getShare(totals.Microseconds) / 1000
		mean.Count += getShare(totals.Count)
		mean.FailedCount += getShare(totals.FailedCount)
		m.Calls[kind] = mean
		noCallMicroseconds -= totals.Microseconds
	}
	m.LatencyMilliseconds += getShare(group.LatencyMicroseconds) / 1000
	m.NoCallMilliseconds += getShare(noCallMicroseconds) / 1000
}

// Means are the columns of a breakdown's table.
type Means struct {
	// Typical is the mean of the successes from the 40th to the 60th percentile, and Slowest that of their slowest 1%.
	Typical MeanOperation `json:"typical"`
	Slowest MeanOperation `json:"slowest"`
	Failed  MeanOperation `json:"failed"`
}

// ComputeMeans returns the means of each kind of operation.
func (b Breakdown) ComputeMeans() map[string]Means {
	means := map[string]Means{}
	for kind, groups := range b {
		failed := MeanOperation{Calls: map[string]MeanCalls{}}
		failed.addShare(groups.Failed, 1)
		means[kind] = Means{groups.computeMean(0.4, 0.6), groups.computeMean(0.99, 1), failed}
	}
	return means
}

// computeMean averages the successes between two quantiles. A group that straddles one counts in proportion.
func (g *LatencyGroups) computeMean(lowQuantile, highQuantile float64) MeanOperation {
	var totalCount, rank float64
	for _, group := range g.Succeeded {
		totalCount += float64(group.Count)
	}
	lowRank, highRank := lowQuantile*totalCount, highQuantile*totalCount
	mean := MeanOperation{Calls: map[string]MeanCalls{}}
	for _, latency := range slices.Sorted(maps.Keys(g.Succeeded)) {
		group := g.Succeeded[latency]
		endRank := rank + float64(group.Count)
		mean.addShare(group, (min(endRank, highRank)-max(rank, lowRank))/(highRank-lowRank))
		rank = endRank
	}
	return mean
}
