// Package scale_test runs the production code on generated metadata of the target size. It has only benchmarks, and
// each runs its scenario once:
//
//	go test ./test/scale -bench . -benchtime 1x -timeout 0 -scale 1
package scale_test

import (
	"flag"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/cputime"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const stepTimeout = 30 * time.Minute

var scale = flag.Float64("scale", 0.01, "size of the generated metadata, as a fraction of the target size")

func TestMain(m *testing.M) { clustertest.Main(m) }

func scaleCount(targetCount int) int { return max(int(*scale*float64(targetCount)), 1) }

// reportMetric also logs the value, so that -v shows the progress of a long run.
func reportMetric(b *testing.B, value float64, unit string) {
	b.Logf("%s=%.5g", unit, value)
	b.ReportMetric(value, unit)
}

// measureStep reports the elapsed time of run, and reports and returns the CPU time that this process used meanwhile.
func measureStep(b *testing.B, name string, run func()) (cpuTime time.Duration) {
	startTime, startCPUTime := time.Now(), cputime.Read()
	run()
	cpuTime = cputime.Read() - startCPUTime
	reportMetric(b, time.Since(startTime).Seconds(), name+"-s")
	reportMetric(b, cpuTime.Seconds(), name+"-cpu-s")
	return cpuTime
}

func reportPeakMemory(b *testing.B, name string, pid int) {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	reportMetric(b, float64(status.VmHWM>>20), name+"-peak-MiB")
}

func readCounter(b *testing.B, node devcluster.Node, name string) float64 {
	response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
	require.NoError(b, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	match := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (.*)$`).FindSubmatch(body)
	require.NotNil(b, match, "%s has no metric %s", node.Name, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return value
}

func waitUntil(b *testing.B, condition func() bool) {
	b.Helper()
	testwait.Until(b, stepTimeout, 250*time.Millisecond, condition, nil)
}

// scatterPartition maps consecutive numbers to distant partitions of a cluster of the target size.
func scatterPartition(number uint64) block.PartitionID {
	const partitionCount, multiplier = 153_600, 2654435761
	return block.PartitionID(number*multiplier%partitionCount + 1)
}
