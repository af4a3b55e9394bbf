package load

import "cmp"

// Timeline maps a kind of operation and a Unix time to that second's operations.
type Timeline map[string]map[int64]*Interval

// Interval describes the operations that were scheduled in an interval, so that a backlog counts against the load that
// caused it.
type Interval struct {
	// Latencies has those that succeeded.
	Latencies   Histogram `json:"latencies_us"`
	FailedCount int64     `json:"failed_count"`
	// CompletedCount counts the successes that ended in the interval, whenever they were scheduled.
	CompletedCount int64 `json:"completed_count"`
	// FirstEndSecond and LastEndSecond are the Unix times between which the operations of Latencies ended, or 0.
	FirstEndSecond int64 `json:"first_end,omitempty"`
	LastEndSecond  int64 `json:"last_end,omitempty"`
}

func (t Timeline) getSecond(kind string, second int64) *Interval {
	if t[kind] == nil {
		t[kind] = map[int64]*Interval{}
	}
	if t[kind][second] == nil {
		t[kind][second] = &Interval{Latencies: Histogram{}}
	}
	return t[kind][second]
}

// AddOperation counts operation under its Kind.
func (t Timeline) AddOperation(operation LoggedOperation) {
	scheduled := t.getSecond(operation.Kind, operation.GetScheduledTime().Unix())
	if !operation.HasSucceeded {
		scheduled.FailedCount++
		return
	}
	scheduled.Latencies[roundUpToTwoDigits(operation.Latency.Microseconds())]++
	scheduled.addEndSecond(operation.End.Unix())
	t.getSecond(operation.Kind, operation.End.Unix()).CompletedCount++
}

// AddTimeline merges the timeline of another process.
func (t Timeline) AddTimeline(other Timeline) {
	for kind, seconds := range other {
		for second, added := range seconds {
			t.getSecond(kind, second).addInterval(added)
		}
	}
}

// SumSeconds returns the operations of kind from the Unix time start to before end.
func (t Timeline) SumSeconds(kind string, start, end int64) *Interval {
	sum := &Interval{Latencies: Histogram{}}
	for second := start; second < end; second++ {
		sum.addInterval(t[kind][second])
	}
	return sum
}

// SumAllSeconds returns all operations of kind.
func (t Timeline) SumAllSeconds(kind string) *Interval {
	sum := &Interval{Latencies: Histogram{}}
	for _, interval := range t[kind] {
		sum.addInterval(interval)
	}
	return sum
}

func (i *Interval) addInterval(other *Interval) {
	if other != nil {
		i.Latencies.AddHistogram(other.Latencies)
		i.FailedCount += other.FailedCount
		i.CompletedCount += other.CompletedCount
		i.addEndSecond(other.FirstEndSecond)
		i.addEndSecond(other.LastEndSecond)
	}
}

func (i *Interval) addEndSecond(second int64) {
	if second != 0 {
		i.FirstEndSecond, i.LastEndSecond = min(cmp.Or(i.FirstEndSecond, second), second), max(i.LastEndSecond, second)
	}
}

// ComputeReorderSeconds returns, for each kind, the largest time by which a success was scheduled after another one and
// ended before it: the smaller of the two differences, in whole seconds. Service in order of arrival gives 0 or 1.
func (t Timeline) ComputeReorderSeconds() map[string]int64 {
	reorderSeconds := map[string]int64{}
	for kind, seconds := range t {
		for earlierSecond, earlier := range seconds {
			for laterSecond, later := range seconds {
				if later.FirstEndSecond != 0 {
					reorderSeconds[kind] = max(reorderSeconds[kind],
						min(laterSecond-earlierSecond, earlier.LastEndSecond-later.FirstEndSecond))
				}
			}
		}
	}
	return reorderSeconds
}
