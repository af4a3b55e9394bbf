package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

var (
	sizePercent  = flag.Int("size-percent", 0, "share of the target's size and rates, or 0 for each test's own")
	hasBlocks    = flag.Bool("blocks", false, "write and read blocks in the test of the overload too")
	catalogCount = flag.Int("catalogs", 5, "number of catalog replicas")
	proxyCount   = flag.Int("proxies", 0, "number of proxies, or 0 for a sixth of size-percent and one in each rack")
	// The hosts of journal/full-size-baseline.md passed 130,000 segments a second, of which a quarter carried no data.
	packetRate      = flag.Int("packet-rate", 100_000, "packets a second that a host sends and receives, without ACKs")
	proxyPacketRate = flag.Int("proxy-packet-rate", 0, "packet-rate of proxies, to which real blocks leave fewer")
	overloadSeconds = flag.Int64("overload-seconds", 3, "duration of the overload, or 0")
	overloadFactor  = flag.Float64("overload-factor", 4, "load during the overload, as a multiple of the target's")
	recoverySeconds = flag.Int64("recovery-seconds", 2, "time after a fault or an overload until the limits must hold")
	faultName       = flag.String("fault", "kill-leader", "one of "+fmt.Sprint(slices.Sorted(maps.Keys(faults))))
	printsLog       = flag.Bool("print-log", false, "print the log messages of the nodes")

	digitsPattern = regexp.MustCompile(`\d+`)
)

// phase is an interval of Unix time with one load.
type phase struct {
	name       string
	start, end int64
	// electionCount is the growth of the term. downCount is the number of nodes that count as down near the end.
	electionCount uint64
	downCount     int
}

// computeSize returns percent of the target's size, unless a flag overrides it.
func computeSize(percent int, hasBlocks bool) clusterSize {
	percent = cmp.Or(*sizePercent, percent)
	return clusterSize{
		clientCount: 100 * percent, serverCount: 12 * percent, proxyCount: cmp.Or(*proxyCount, max(percent/6, rackCount)),
		rateFactor: float64(percent) / 100, hasBlocks: hasBlocks,
	}
}

func runWorkload(t *testing.T, size clusterSize, newDisk func() *storetest.Disk, test func(*testing.T, *workload)) {
	// The goroutines of one instant keep few cores busy, and further threads would only spin.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+size.clientCount/3000)))
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	synctest.Test(t, func(t *testing.T) { test(t, startWorkload(startCluster(t, size, newDisk))) })
}

// The proxy's link carries 1.45 times the target's load, and is offered 1.3 times that.
func TestMildOverloadOfAProxyKeepsMostOfItsGoodput(t *testing.T) {
	const capacityFactor, offeredFactor = 1.45, 1.9
	size := clusterSize{
		clientCount: 160, serverCount: 20, proxyCount: 1, rateFactor: 1.0 / 60, hasBlocks: true, proxyPacketRate: 8000,
	}
	runWorkload(t, size, storetest.NewUncrashableDisk, func(t *testing.T, w *workload) {
		start := w.runPhase("all clients start", 3, 1)
		w.runPhase("overload begins", 2, offeredFactor)
		overload := w.runPhase("overload", 3, offeredFactor)
		drain := w.runPhase("drain", 1, 0)
		w.stopOperations()
		w.logTimeline(start.start, drain.start)

		for _, kind := range operationKinds {
			timelyCount := countTimely(w.timeline.SumSeconds(kind.name, overload.start, overload.end), kind.latencyLimit)
			assert.Greater(t, float64(timelyCount), 0.6*capacityFactor*w.getRate(kind)*float64(overload.end-overload.start),
				"successes of kind=%s within its limit", kind.name)
		}
	})
}

func TestTargetLoadHoldsThroughALeadersDeathAndAnOverload(t *testing.T) {
	require.Contains(t, faults, *faultName)
	runWorkload(t, computeSize(100, *hasBlocks), storetest.NewUncrashableDisk, func(t *testing.T, w *workload) {
		// The tests of outages start at the whole load, which takes longer to simulate.
		start := w.runPhase("all clients start", *recoverySeconds, 0.25)
		steady := w.runPhase("steady", 1, 1)
		// The operations that are in flight at the fault belong to this phase.
		beforeFault := w.runPhase("before fault", 1, 1)
		faultyCount := faults[*faultName](w.cluster)
		faulty := w.runPhase("fault", *recoverySeconds, 1)
		normalPhases := []phase{steady, w.runPhase("after fault", 1, 1)}
		var overload, recovery phase
		if *overloadSeconds > 0 {
			overload = w.runPhase("overload", *overloadSeconds, *overloadFactor)
			recovery = w.runPhase("recovery", *recoverySeconds, 1)
			normalPhases = append(normalPhases, w.runPhase("after overload", 1, 1))
		}
		drain := w.runPhase("drain", 3, 0)
		w.stopOperations()
		w.logTimeline(start.start, drain.start)

		w.checkLimits(normalPhases...)
		w.requireOnlyFaultyServersDown(map[string][]*host{"cut-off-rack": w.racks[formatRack(0)]}[*faultName])
		w.checkFailures(start.start, start.end)
		w.checkFailures(beforeFault.start, faulty.end)
		for _, kind := range operationKinds {
			for second := overload.start; second < overload.end; second++ {
				timelyCount := countTimely(w.timeline.SumSeconds(kind.name, second, second+1), kind.latencyLimit)
				assert.GreaterOrEqual(t, float64(timelyCount), w.getRate(kind),
					"successes of kind=%s within its limit in second=%d of the overload", kind.name, second-overload.start)
			}
		}
		for _, stable := range append(normalPhases, start, overload, recovery, drain) {
			expectedDownCount := 0
			if stable.start > faulty.start {
				expectedDownCount = faultyCount
			}
			assert.Zero(t, stable.electionCount, "elections in %+v", stable)
			assert.Equal(t, expectedDownCount, stable.downCount, "down nodes in %+v", stable)
		}
	})
}

// checkLimits requires the target's latencies and share of successes in each phase.
func (w *workload) checkLimits(phases ...phase) {
	for _, kind := range operationKinds {
		for _, normal := range phases {
			sum := w.timeline.SumSeconds(kind.name, normal.start, normal.end)
			assert.LessOrEqual(w.t, float64(sum.FailedCount), w.getRate(kind)*float64(normal.end-normal.start)/1000,
				"failures of kind=%s in %+v", kind.name, normal)
			assert.LessOrEqual(w.t, sum.Latencies.GetPercentile(99), kind.latencyLimit,
				"p99 of kind=%s in %+v", kind.name, normal)
		}
	}
}

// checkFailures allows 0.1% of a minute's operations between two Unix times.
func (w *workload) checkFailures(start, end int64) {
	for _, kind := range operationKinds {
		assert.LessOrEqual(w.t, float64(w.timeline.SumSeconds(kind.name, start, end).FailedCount), 60*w.getRate(kind)/1000,
			"failures of kind=%s from second=%d to %d", kind.name, start, end)
	}
}

// runPhase logs the packets and the requests of the catalog replicas.
func (w *workload) runPhase(name string, seconds int64, loadFactor float64) phase {
	w.loadFactor.Store(&loadFactor)
	_, firstTerm := w.findLeader()
	ended := phase{name: name, start: time.Now().Unix(), end: time.Now().Unix() + seconds, downCount: -1}
	w.catalogRequestCounts.Clear()
	for _, counted := range w.listCountedHosts() {
		counted.packetCount.Store(0)
	}
	time.Sleep(time.Until(time.Unix(ended.end, 0)) - statusTimeout)
	if leader, _ := w.findLeader(); leader != nil {
		ended.downCount = leader.countDownNodes()
	}
	time.Sleep(time.Until(time.Unix(ended.end, 0)))

	var packetRates, requestRates []string
	_, lastTerm := w.findLeader()
	ended.electionCount = lastTerm - firstTerm
	for _, counted := range w.listCountedHosts() {
		packetRates = append(packetRates, fmt.Sprint(counted.name, "=", counted.packetCount.Load()/seconds))
	}
	for method, count := range w.catalogRequestCounts.Range {
		if rate := count.(*atomic.Int64).Load() / seconds; float64(rate) >= 20*w.rateFactor {
			requestRates = append(requestRates, fmt.Sprint(method, "=", rate))
		}
	}
	slices.Sort(requestRates)
	w.t.Logf("phase=%q load=%g term=%d down_count=%d\n  packets/s: %s\n  the catalog's requests/s: %s", name, loadFactor,
		lastTerm, ended.downCount, strings.Join(packetRates, " "), strings.Join(requestRates, " "))
	return ended
}

// listCountedHosts returns the catalog replicas and one proxy.
func (w *workload) listCountedHosts() (hosts []*host) {
	for _, catalog := range w.catalogs {
		hosts = append(hosts, catalog.host)
	}
	return append(hosts, w.proxies[:min(len(w.proxies), 1)]...)
}

func countTimely(interval *load.Interval, limit time.Duration) (count int64) {
	for microseconds, added := range interval.Latencies {
		if microseconds <= limit.Microseconds() {
			count += added
		}
	}
	return count
}

func (w *workload) logTimeline(start, end int64) {
	var text strings.Builder
	for second := start; second < end; second++ {
		fmt.Fprintf(&text, "\n%3d", second-start)
		for _, kind := range operationKinds {
			sum := w.timeline.SumSeconds(kind.name, second, second+1)
			fmt.Fprintf(&text, " | %s: succeeded=%-6d timely=%-6d failed=%-6d p50=%-7s p99=%-7s", kind.name,
				sum.Latencies.CountOperations(), countTimely(sum, kind.latencyLimit), sum.FailedCount,
				sum.Latencies.GetPercentile(50), sum.Latencies.GetPercentile(99))
		}
	}
	for _, message := range slices.Sorted(maps.Keys(w.errorCounts)) {
		fmt.Fprintf(&text, "\n%7d %s", w.errorCounts[message], message)
	}
	w.t.Log("operations by the second of their start:", text.String())
}
