package simulation

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
)

// minCoverageSeedCount is the size from which a campaign must reach every fault, operation and race.
const minCoverageSeedCount = 100

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the campaign")
	seedCount = flag.Uint64("seed-count", 8, "number of consecutive seeds")
	printsLog = flag.Bool("print-log", false, "print every request, fault and log message; use with -seed-count=1")
)

func TestMain(m *testing.M) {
	// The live heap is small and the allocation rate high.
	debug.SetGCPercent(300)
	blockio.LargeBatchSize = blockSize
	m.Run()
}

func getLogOutput() io.Writer {
	if *printsLog {
		return os.Stdout
	}
	return nil
}

// seedRunner runs one seed. logOutput may be nil.
type seedRunner func(seed uint64, logOutput io.Writer) (*recorder, error)

func TestCampaign(t *testing.T) {
	totals := runCampaign(t, *seedCount, runSeed)
	totals.requireEvents(t, listEvents(), *seedCount)
	require.Positive(t, totals.eventCounts[eventBlockFreed])
}

// runCampaign runs a range of seeds, one on each processor at a time.
func runCampaign(t *testing.T, count uint64, run seedRunner) *campaignTotals {
	totals := &campaignTotals{eventCounts: map[string]int{}, seedCounts: map[string]int{}}
	group := sched.NewGroup(sched.System, runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		group.Go(func() error {
			record, err := run(seed, getLogOutput())
			if err != nil {
				t.Errorf("-first-seed=%d failed %v", seed, err)
			}
			totals.addRun(record, err)
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return totals
}

// requireEvents prints the totals of a campaign of count seeds.
func (c *campaignTotals) requireEvents(t *testing.T, names []string, count uint64) {
	for _, name := range names {
		t.Logf("%9d times in %5d seeds: %s", c.eventCounts[name], c.seedCounts[name], name)
		if c.eventCounts[name] == 0 && count >= minCoverageSeedCount {
			t.Errorf("event %q never occurred", name)
		}
	}
	t.Logf("seed_count=%d failure_count=%d virtual_hours=%.0f longest_convergence=%s",
		count, c.failureCount, c.virtualHours, c.longestConvergence.Round(time.Minute))
}

func TestSeedReproducesItsTrace(t *testing.T) {
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/100; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireSameTrace(t, seed, runSeed)
		})
	}
}

func requireSameTrace(t *testing.T, seed uint64, run seedRunner) {
	first, firstError := run(seed, nil)
	second, secondError := run(seed, nil)
	require.NoError(t, errors.Join(firstError, secondError))
	require.Equal(t, first.trace.Sum64(), second.trace.Sum64())
}

type campaignTotals struct {
	mutex sync.Mutex
	// seedCounts holds the number of seeds in which each event occurred.
	eventCounts, seedCounts map[string]int
	failureCount            int
	virtualHours            float64
	longestConvergence      time.Duration
}

func (c *campaignTotals) addRun(run *recorder, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, count := range run.eventCounts {
		c.eventCounts[name] += count
		c.seedCounts[name]++
	}
	if err != nil {
		c.failureCount++
	}
	c.virtualHours += run.Now().Hours()
	c.longestConvergence = max(c.longestConvergence, run.convergenceTime)
}
