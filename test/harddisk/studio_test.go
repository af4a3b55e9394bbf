package harddisk_test

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// The defaults keep the tests short. docs/performance.md has the flags of the measurements.
var (
	rate     = flag.Float64("rate", 6, "offered publishes per second")
	duration = flag.Duration("duration", 2*time.Second, "virtual duration of the load")
	fileMiB  = flag.Int64("file-mib", 64, "size of each file")
	seed     = flag.Uint64("seed", 1, "seed of the access pattern")
)

const setupDuration = time.Minute

func requireWithinLimits(t *testing.T, report load.Report) {
	require.Zero(t, report.ErrorCount)
	require.Less(t, report.PublishP99Milliseconds, 3000.0)
	require.Less(t, report.ReadP99Milliseconds, 500.0)
}

// measureStudio runs studio beside tasks, which receive the time at which the load begins.
func (c *cluster) measureStudio(tasks ...func(startTime time.Time)) load.Report {
	startTime := time.Now().Add(setupDuration)
	var group sync.WaitGroup
	defer group.Wait()
	for _, task := range append(tasks, c.logUtilization) {
		group.Go(func() { task(startTime) })
	}
	return c.runStudio("artist", *rate, startTime)
}

func TestStudioStaysWithinLimits(t *testing.T) {
	runCluster(t, nil, func(t *testing.T, c *cluster) { requireWithinLimits(t, c.measureStudio()) })
}
