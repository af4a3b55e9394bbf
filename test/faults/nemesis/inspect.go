package nemesis

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	pollInterval = 200 * time.Millisecond
	// statusDelay is how long the leader may go on reporting a killed node as up and current.
	statusDelay = 2 * time.Second
)

// Sleep waits for duration, or until ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	return sched.Sleep(ctx, sched.System, duration)
}

// WaitUntil repeats check until it succeeds. It fails at once if a node has exited by itself.
func (c *Cluster) WaitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var lastError error
	for {
		c.processMutex.Lock()
		err := c.findExitedNodes()
		c.processMutex.Unlock()
		if err != nil {
			return err
		}
		if err = check(ctx); err == nil {
			return nil
		} else if ctx.Err() == nil {
			lastError = err
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return errors.Join(lastError, err)
		}
	}
}

// ListCatalogs returns the leader, then the other catalog replicas. It waits for an election.
func (c *Cluster) ListCatalogs(ctx context.Context) ([]string, error) {
	var status *protocol.ClusterStatus
	err := c.WaitUntil(ctx, func(ctx context.Context) (err error) {
		status, err = catalogclient.Call(ctx, c.Admin.Catalog, protocol.GetStatus, &protocol.Empty{})
		return err
	})
	if err != nil {
		return nil, err
	}
	followers := slices.DeleteFunc(c.ListNames(devcluster.RoleCatalog), func(name string) bool {
		return name == status.Leader
	})
	return append([]string{status.Leader}, followers...), nil
}

// WaitUntilHealthy returns when every node is up and current.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return errors.Join(Sleep(ctx, statusDelay), c.WaitUntil(ctx, c.checkHealth))
}

// WaitUntilRepaired returns when the cluster is healthy and each block of every version has three intact copies.
func (c *Cluster) WaitUntilRepaired(ctx context.Context) error {
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	return c.WaitUntil(ctx, func(ctx context.Context) error {
		report, err := inspect.Verify(ctx, inspect.VerifyOptions{
			Scheduler: sched.System, Catalog: c.Admin.Catalog, Caller: c.Admin.Caller, Path: "/", CheckData: true,
		})
		if len(report.Damaged) > 0 {
			return fmt.Errorf("verify found %d damaged versions, first %+v", len(report.Damaged), report.Damaged[0])
		}
		return errors.Join(err, c.checkHealth(ctx))
	})
}

func (c *Cluster) checkHealth(ctx context.Context) error {
	status, err := c.Admin.GetStatus(ctx)
	if err == nil && !status.Healthy {
		return fmt.Errorf("cluster is not healthy: %v", status)
	}
	return err
}

// MeasureStores returns the bytes that the file system has allocated to the named block servers.
func (c *Cluster) MeasureStores(names ...string) (totalBytes int64, err error) {
	for _, name := range names {
		node, nodeError := c.nodes.GetNode(name)
		allocatedBytes, measureError := devcluster.MeasureDirectory(node.DataDirectory)
		totalBytes, err = totalBytes+allocatedBytes, errors.Join(err, nodeError, measureError)
	}
	return totalBytes, err
}

// SumMetric adds up a gauge or a counter over its labels and over the named nodes.
func (c *Cluster) SumMetric(ctx context.Context, metric string, names ...string) (sum float64, err error) {
	return c.sumSamples(ctx, metric, names, func(sample *dto.Metric) float64 {
		return sample.GetGauge().GetValue() + sample.GetCounter().GetValue()
	})
}

// CountRequests counts the requests of a method that the named nodes have answered since they started.
func (c *Cluster) CountRequests(ctx context.Context, method string, names ...string) (float64, error) {
	return c.sumSamples(ctx, "cowstore_request_duration_seconds", names, func(sample *dto.Metric) float64 {
		if !slices.ContainsFunc(sample.Label, func(label *dto.LabelPair) bool { return label.GetValue() == method }) {
			return 0
		}
		return float64(sample.GetHistogram().GetSampleCount())
	})
}

func (c *Cluster) sumSamples(
	ctx context.Context, metric string, names []string, getValue func(*dto.Metric) float64,
) (sum float64, err error) {
	for _, name := range names {
		node, err := c.nodes.GetNode(name)
		if err != nil {
			return 0, err
		}
		samples, err := fetchSamples(ctx, node.MetricsAddress, metric)
		if err != nil {
			return 0, fmt.Errorf("read metric %s of node %s: %w", metric, name, err)
		}
		for _, sample := range samples {
			sum += getValue(sample)
		}
	}
	return sum, nil
}

func fetchSamples(ctx context.Context, address, metric string) ([]*dto.Metric, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err == nil && families[metric] == nil {
		return nil, errors.New("the node does not export it")
	}
	return families[metric].GetMetric(), err
}
