package permanent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/checker"
	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/impact"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	baselineTime = 3 * time.Second
	// The latency limits apply from settlingTime to loadTime after the start of the fault.
	settlingTime   = 10 * time.Second
	loadTime       = checker.MaxHealthDelay
	statusInterval = time.Second
)

// Limits bound the 99th percentiles of the latencies.
type Limits struct{ Publish, Read time.Duration }

// Result describes one execution of a Case.
type Result struct {
	Case  string `json:"case"`
	Error string `json:"error,omitempty"`
	// Rate is the offered publishes per second.
	Rate               float64 `json:"rate"`
	FailedRequestCount int64   `json:"failed_requests"`
	// MaxGapMilliseconds is the longest time without a successful commit.
	MaxGapMilliseconds float64 `json:"max_gap_ms"`
	// The percentiles cover the requests that were scheduled after settlingTime.
	PublishP99Milliseconds float64 `json:"publish_p99_ms"`
	ReadP99Milliseconds    float64 `json:"read_p99_ms"`
	// BaselineReadP99Milliseconds covers the reads that ended before the fault.
	BaselineReadP99Milliseconds float64 `json:"baseline_read_p99_ms"`
	// Alert is the first that named the node.
	Alert        string  `json:"alert"`
	AlertSeconds float64 `json:"alert_s"`
	// SpaceReturnSeconds is measured on the other block servers, with the fault still in effect.
	SpaceReturnSeconds float64 `json:"space_return_s"`
	// RecoverySeconds is the time from the end of the fault to a healthy status.
	RecoverySeconds float64 `json:"recovery_s"`

	faultStart time.Time
}

// RunTrial starts a cluster with one recorder. It returns an error for each requirement that is not met.
func (c Case) RunTrial(ctx context.Context, options harness.Options, rate float64, limits Limits) (Result, error) {
	result, latencyPath := Result{Case: c.Name, Rate: rate}, filepath.Join(options.Directory, "latencies.csv")
	options.RecorderArguments = slices.Concat(options.RecorderArguments,
		[]string{"--rate", fmt.Sprint(rate), "--latency-log", latencyPath})
	options.EndFaults = result.measureRecovery
	report, err := harness.Run(ctx, options, func(ctx context.Context, cluster *nemesis.Cluster) error {
		return result.injectFault(ctx, cluster, c)
	})
	if len(report.Loads) == 0 {
		return result, err
	}
	load := report.Loads[0]
	result.SpaceReturnSeconds, result.MaxGapMilliseconds = report.SpaceReturnSeconds, load.MaxGapMilliseconds
	if result.FailedRequestCount = load.ErrorCount; load.ErrorCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d requests failed, first: %s", load.ErrorCount, load.ErrorSamples[0]))
	}
	if len(report.Violations) > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations, first: %+v", len(report.Violations), report.Violations[0]))
	}
	if result.Alert == "" {
		err = errors.Join(err, fmt.Errorf("no alert named the node within %s", loadTime))
	}
	err = errors.Join(err, result.checkLatencies(latencyPath, limits))
	return result, err
}

// injectFault returns after loadTime, and leaves the fault in effect.
func (r *Result) injectFault(ctx context.Context, cluster *nemesis.Cluster, c Case) error {
	if err := errors.Join(nemesis.Sleep(ctx, baselineTime), cluster.WaitUntilHealthy(ctx)); err != nil {
		return err
	}
	name, err := cluster.FindTarget(ctx, c.target)
	if err != nil {
		return err
	}
	r.faultStart = time.Now()
	if err := cluster.SetConditions(c.buildFault(func(roles ...string) []string {
		return slices.DeleteFunc(cluster.ListNames(roles...), func(other string) bool { return other == name })
	}), name); err != nil {
		return err
	}
	loadContext, cancel := context.WithTimeout(ctx, loadTime)
	defer cancel()
	for nemesis.Sleep(loadContext, statusInterval) == nil {
		status, _ := cluster.Admin.GetStatus(loadContext) // A failure shows as a missing alert.
		for _, alert := range status.GetAlerts() {
			if r.Alert == "" && nodeNamePattern.FindString(alert.Message) == name {
				r.Alert, r.AlertSeconds = alert.Name, time.Since(r.faultStart).Seconds()
			}
		}
	}
	return ctx.Err()
}

// nodeNamePattern finds the subject of an alert, which may go on to name the leader that observed the fault.
var nodeNamePattern = regexp.MustCompile(`(catalog|block-server)-\d+`)

func (r *Result) measureRecovery(ctx context.Context, cluster *nemesis.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, checker.MaxHealthDelay)
	defer cancel()
	start := time.Now()
	err := errors.Join(cluster.SetConditions(inject.Process{}, cluster.ListNames()...), cluster.WaitUntilHealthy(ctx))
	r.RecoverySeconds = time.Since(start).Seconds()
	return err
}

// checkLatencies reads a load.Options.LatencyLog.
func (r *Result) checkLatencies(path string, limits Limits) error {
	operations, err := load.ReadLatencyLog(path)
	if err != nil {
		return err
	}
	var baseline []time.Duration
	latencies := map[string][]time.Duration{}
	for _, operation := range operations {
		if operation.GetScheduledTime().After(r.faultStart.Add(settlingTime)) {
			latencies[operation.Kind] = append(latencies[operation.Kind], operation.Latency)
		} else if operation.Kind == "read" && operation.End.Before(r.faultStart) {
			baseline = append(baseline, operation.Latency)
		}
	}
	r.BaselineReadP99Milliseconds = impact.ComputeP99Milliseconds(baseline)
	r.PublishP99Milliseconds = impact.ComputeP99Milliseconds(latencies["publish"])
	r.ReadP99Milliseconds = impact.ComputeP99Milliseconds(latencies["read"])
	if r.PublishP99Milliseconds == 0 || r.PublishP99Milliseconds > float64(limits.Publish.Milliseconds()) ||
		r.ReadP99Milliseconds > float64(limits.Read.Milliseconds()) {
		return fmt.Errorf("the latencies exceed the limits %+v", limits)
	}
	return nil
}
