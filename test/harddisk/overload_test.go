package harddisk_test

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
)

var (
	overloadRate = flag.Float64("overload-rate", 5*peakRate, "publishes per second that overload the cluster")
	clientCount  = flag.Int("clients", 32, "number of clients that overload the cluster")
)

// peakRate is the number of publishes per second that the cluster sustains within latencyLimits.
const peakRate, readsPerPublish = 9, 20.0 / 3

var latencyLimits = map[string]time.Duration{"publish": 3 * time.Second, "read": 500 * time.Millisecond}

// computeGoodput returns, for each kind, the rate of the operations in latencyLog that succeeded within latencyLimits.
func (c *cluster) computeGoodput(latencyLog string, startTime time.Time) map[string]float64 {
	rates := map[string]float64{}
	for line := range strings.Lines(strings.ReplaceAll(latencyLog, ",", " ")) {
		var endTime, microseconds int64
		var kind string
		var hasSucceeded bool
		_, err := fmt.Sscan(line, &endTime, &kind, &microseconds, &hasSucceeded)
		require.NoError(c.t, err)
		isDuringLoad := endTime <= startTime.Add(c.duration).UnixMilli()
		if hasSucceeded && isDuringLoad && microseconds <= latencyLimits[kind].Microseconds() {
			rates[kind] += 1 / c.duration.Seconds()
		}
	}
	c.t.Logf("within the limits: publishes/s=%.2f reads/s=%.1f", rates["publish"], rates["read"])
	return rates
}

// The goodput of one run has a standard deviation of 4%, so the bounds apply to a mean.
func TestOverloadedClusterHoldsItsPeakAndRecovers(t *testing.T) {
	const runCount = 4
	var publishRate, readRate float64
	for range runCount {
		goodput := measureOverload(t)
		publishRate, readRate = publishRate+goodput["publish"]/runCount, readRate+goodput["read"]/runCount
	}
	t.Logf("mean of run_count=%d: publishes/s=%.2f reads/s=%.1f", runCount, publishRate, readRate)
	assert.Greater(t, publishRate+readRate, 0.9*peakRate*(1+readsPerPublish))
	assert.Greater(t, publishRate, 0.9*peakRate)
}

// measureOverload returns the result of computeGoodput on a new cluster, which must also recover.
func measureOverload(t *testing.T) (goodput map[string]float64) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.duration = max(c.duration, 8*time.Second)
		startTime, timeout := chooseStartTime(), latencyLimits["publish"]
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { c.logUtilization(startTime) })
		group.Go(func() {
			time.Sleep(time.Until(startTime) / 2)
			recovered := newStudioOptions(peakRate/2, startTime.Add(c.duration+2*timeout), 2*time.Second)
			requireWithinLimits(t, c.runBench("later", recovered))
		})
		var latencyLog strings.Builder
		overload := newStudioOptions(*overloadRate, startTime, c.duration)
		overload.ClientCount, overload.LatencyLog = *clientCount, &latencyLog
		c.runBench("farm", overload, cowstore.WithTimeout(timeout))
		goodput = c.computeGoodput(latencyLog.String(), startTime)
	})
	return goodput
}
