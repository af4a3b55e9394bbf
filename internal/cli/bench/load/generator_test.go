package load

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// The clock is virtual, so the figures are exact.
func TestOpenLoopKeepsItsRateThroughAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallStart := time.Now().Add(4 * time.Second)
		stalling := func(context.Context, *Worker) (int64, error) {
			if time.Now().After(stallStart) {
				time.Sleep(time.Until(stallStart.Add(2 * time.Second)))
			}
			return 1, nil
		}
		report := Run(t.Context(), Workload{Publish: stalling, Read: stalling}, Options{
			Duration: 10 * time.Second, Rate: 300,
		})
		require.InEpsilon(t, 300, report.PublishesPerSecond, 0.1)
		require.InEpsilon(t, 2000, report.ReadsPerSecond, 0.1)
		require.InEpsilon(t, 1900, report.PublishP99Milliseconds, 0.05)
		require.InEpsilon(t, 2000, report.MaxGapMilliseconds, 0.05)
	})
}

func TestOpenLoopFollowsTheRateFileUntilItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "rate")
		workload := Workload{Publish: func(context.Context, *Worker) (int64, error) { return 1, nil }}
		options := Options{Duration: time.Hour, Rate: 4000, RatePath: path}
		require.NoError(t, os.WriteFile(path, []byte("4001"), 0o600))
		require.Contains(t, Run(t.Context(), workload, options).ErrorSamples[0], "expected a rate from 0 to 4000")

		require.NoError(t, os.WriteFile(path, []byte("0\n"), 0o600))
		reports := make(chan Report)
		go func() { reports <- Run(t.Context(), workload, options) }()
		time.Sleep(time.Second)
		require.NoError(t, os.WriteFile(path, []byte("1000\r\n"), 0o600))
		time.Sleep(2 * time.Second)
		require.NoError(t, os.Remove(path))
		report := <-reports
		require.Zero(t, report.PublishesBySecond[0])
		require.InEpsilon(t, 1000, report.PublishesBySecond[2], 0.1)
		require.InDelta(t, 3, report.DurationSeconds, 0.25)
		require.Empty(t, report.ErrorSamples)
	})
}

func TestFailuresAreNotThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		failing := func(context.Context, *Worker) (int64, error) {
			time.Sleep(100 * time.Millisecond)
			return 1, []error{nil, errors.New("refused"), synthetic.ErrMismatch}[callCount.Add(1)%3]
		}
		var latencyLog strings.Builder
		report := Run(t.Context(), Workload{Read: failing}, Options{
			Duration: time.Second, Concurrency: 3, LatencyLog: &latencyLog,
		})
		require.Equal(t, 10, strings.Count(latencyLog.String(), ",read,100000,true\n"))
		require.Equal(t, 20, strings.Count(latencyLog.String(), ",read,100000,false\n"))
		require.Equal(t, []float64{10, 10}, []float64{report.ReadsPerSecond, report.BytesPerSecond})
		require.Equal(t, []int64{10, 10}, []int64{report.ErrorCount, report.MismatchCount})
	})
}
