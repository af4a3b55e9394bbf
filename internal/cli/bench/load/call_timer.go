package load

import (
	"slices"
	"sync"
	"time"
)

// lateStartKind is the time by which the generator started an operation after its scheduled time.
const lateStartKind = "late-start"

// CallTotals describes the calls of one kind that one or more operations made.
type CallTotals struct {
	// Microseconds divides the time of overlapping calls equally among their kinds, so that the kinds of an operation add
	// up to at most its latency.
	Microseconds int64 `json:"us"`
	Count        int64 `json:"count"`
	FailedCount  int64 `json:"failed_count,omitempty"`
}

// Calls maps each kind of call, as rpc.CallObserver names it, to its totals.
type Calls map[string]CallTotals

func (c Calls) addCalls(other Calls) {
	for kind, added := range other {
		sum := c[kind]
		c[kind] = CallTotals{
			sum.Microseconds + added.Microseconds, sum.Count + added.Count, sum.FailedCount + added.FailedCount,
		}
	}
}

// callTimer is the rpc.CallObserver of one operation.
type callTimer struct {
	mutex sync.Mutex
	// updateTime is the time up to which kinds has the durations.
	updateTime time.Time
	kinds      []*timedKind
	// isStopped ignores the background work that has inherited the operation's context.
	isStopped bool
}

type timedKind struct {
	name                            string
	duration                        time.Duration
	count, failedCount, activeCount int64
}

func startCallTimer(scheduled time.Time) *callTimer {
	now := time.Now()
	return &callTimer{updateTime: now, kinds: []*timedKind{{name: lateStartKind, duration: now.Sub(scheduled)}}}
}

// BeginCall implements rpc.CallObserver.
func (t *callTimer) BeginCall(name string) (endCall func(error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped {
		return func(error) {}
	}
	t.chargeElapsedTime()
	index := slices.IndexFunc(t.kinds, func(kind *timedKind) bool { return kind.name == name })
	if index < 0 {
		index, t.kinds = len(t.kinds), append(t.kinds, &timedKind{name: name})
	}
	kind := t.kinds[index]
	kind.count++
	kind.activeCount++
	return func(err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.chargeElapsedTime()
		kind.activeCount--
		if err != nil {
			kind.failedCount++
		}
	}
}

func (t *callTimer) chargeElapsedTime() {
	now, activeKindCount := time.Now(), int64(0)
	for _, kind := range t.kinds {
		activeKindCount += min(kind.activeCount, 1)
	}
	for _, kind := range t.kinds {
		if kind.activeCount > 0 {
			kind.duration += now.Sub(t.updateTime) / time.Duration(activeKindCount)
		}
	}
	t.updateTime = now
}

// stop returns the operation's calls, or nil if t is nil. A call that is still in flight counts until now.
func (t *callTimer) stop() Calls {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chargeElapsedTime()
	t.isStopped = true
	calls := make(Calls, len(t.kinds))
	for _, kind := range t.kinds {
		calls[kind.name] = CallTotals{kind.duration.Microseconds(), kind.count, kind.failedCount}
	}
	return calls
}
