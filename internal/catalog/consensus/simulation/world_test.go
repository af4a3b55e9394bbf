package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const never = 1000 * time.Hour

var traceEvents = flag.Bool("trace-events", false, "print the faults and the replicas' logs")

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// world is one simulated run.
type world struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount uint64

	// template holds the limits of the processes that start from now on.
	template core.Config
	replicas []*replica
	servers  []*server
	// level is the feature level that every state machine reports.
	level feature.Level
	// reservationInterval, if not 0, gives one of that many commands a reserved index.
	reservationInterval uint32
	network             network
	history             history
	// counts tells how often each fault and each recovery path occurred.
	counts map[string]uint64
}

// newWorld bootstraps memberCount replicas, and adds spareCount with empty disks. It starts none.
func newWorld(t *testing.T, seed uint64, memberCount, spareCount int) *world {
	return newWorldAtLevel(t, seed, memberCount, spareCount, feature.SupportedLevel)
}

func newWorldAtLevel(t *testing.T, seed uint64, memberCount, spareCount int, level feature.Level) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 14)), history: newHistory(), counts: map[string]uint64{}}
	w.template = core.Config{MaxLogSize: 1 << 20, MaxMessageSize: 1 << 20, RejoinTimeout: 3 * time.Second}
	w.level = level
	for range initialServerCount {
		w.addServer("rack")
	}
	membership := &consensuspb.Membership{Index: 1}
	for index := range memberCount + spareCount {
		r := newReplica(w, string(rune('a'+index)))
		w.replicas = append(w.replicas, r)
		if index < memberCount {
			w.template.Peers = append(w.template.Peers, r.name)
			membership.Members = append(membership.Members, &consensuspb.Member{
				Name: r.name, Address: r.name, RaftId: uint64(index + 1), AssignedIndex: 1, Role: consensuspb.Role_ROLE_VOTER,
			})
		}
	}
	for index, r := range w.replicas[:memberCount] {
		log, _, err := raftlog.Open(r.getLogOptions())
		require.NoError(t, err)
		self := membership.Members[index]
		require.NoError(t, core.InitializeStorage(log, r.machine, membership, self, level, w.random.Uint64()|1))
	}
	return w
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{w.now + delay, w.eventCount, run})
}

func (w *world) runFor(duration time.Duration) {
	deadline := w.now + duration
	for len(w.events) > 0 && w.events[0].time <= deadline {
		next := heap.Pop(&w.events).(*event)
		w.now = next.time
		next.run()
	}
	w.now = deadline
}

// runUntil fails the test unless condition becomes true within timeout.
func (w *world) runUntil(timeout time.Duration, description string, condition func() bool) {
	w.t.Helper()
	for start := w.now; !condition(); w.runFor(max(50*time.Microsecond, (w.now-start)/200)) {
		if w.now > start+timeout {
			w.failf("timeout=%s expired before: %s", timeout, description)
		}
	}
}

func (w *world) failf(format string, arguments ...any) {
	w.t.Helper()
	for _, r := range w.replicas {
		w.t.Logf("%s: is_running=%t %+v alerts=%v", r.name, r.process != nil, r.getStatistics(), r.listAlerts())
	}
	w.t.Fatalf("time=%s membership={%v}: %s", w.now, w.history.membership, fmt.Sprintf(format, arguments...))
}

func (w *world) recordEvent(r *replica, name string) {
	w.counts[name]++
	if *traceEvents {
		fmt.Printf("%-14s %s: %s\n", w.now, r.name, name)
	}
}

func (w *world) getReplica(address string) *replica { return w.replicas[address[0]-'a'] }

// findLeader returns the serving leader with the highest term, or nil.
func (w *world) findLeader() (leader *replica) {
	var highestTerm uint64
	for _, r := range w.replicas {
		if r.process != nil && r.process.node.GetServingTerm() > highestTerm {
			leader, highestTerm = r, r.process.node.GetServingTerm()
		}
	}
	return leader
}

func (w *world) drawEvent(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func pickValue[T any](w *world, values ...T) T { return values[w.random.IntN(len(values))] }
