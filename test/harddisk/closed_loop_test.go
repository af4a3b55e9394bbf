package harddisk_test

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	workerCount = flag.Int("workers", 24, "number of operations in flight in a closed loop")
	isAged      = flag.Bool("aged", false, "run the closed loop on aged files")
)

func TestSaturatingClosedLoopStarvesNoRead(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.duration = max(c.duration, 10*time.Second)
		startTime := chooseStartTime()
		if *isAged {
			startTime = startTime.Add(time.Duration(*fileMiB/4) * time.Second)
		}
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { c.logUtilization(startTime) })
		workload := newStudioOptions(0, startTime, c.duration)
		workload.Concurrency, workload.ClientCount, workload.Aged = *workerCount, 16, *isAged
		report := c.runBench("artist", workload)
		require.Zero(t, report.ErrorCount)
		require.Less(t, report.ReadP99Milliseconds, 1000.0)
	})
}
