package scale_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/cputime"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

var workloadNames = flag.String("workloads", "warm-up,commits,creations,lookups,forwarded-lookups",
	"what BenchmarkUniformCatalogLoad measures, in order")

const (
	leaderName = "catalog-1"
	// proxyFlushInterval is what a replica grants each of 8 proxies (credits.computeFlushInterval).
	proxyFlushInterval = 400 * time.Microsecond
	proxyCount         = 8
)

// BenchmarkUniformCatalogLoad reports the rates of one replica, and the CPU time of requests that miss every cache.
func BenchmarkUniformCatalogLoad(b *testing.B) {
	large := startCatalog(b, 1)
	workloads := map[string]load.Workload{
		"warm-up": large.newCommitLoad(), "commits": large.newCommitLoad(), "creations": large.newCreationLoad(),
		"lookups": large.newLookupLoad(), "forwarded-lookups": large.newForwardedLookupLoad(),
	}
	for name := range strings.SplitSeq(*workloadNames, ",") {
		require.Contains(b, workloads, name)
		large.measureCost(name, workloads[name])
	}
	reportPeakMemory(b, "leader", large.getNode(leaderName).PID)
	large.measureRestart()
}

// newCreationLoad clones files to new names, which are spread among the existing ones.
func (c *generatedCatalog) newCreationLoad() load.Workload {
	return load.Workload{Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
		path := fmt.Sprintf("%s.%x", c.pickFile(worker), worker.Random.Uint64())
		_, err := c.clients[worker.Index%clientCount].Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Copy(c.files.formatPath(0), path)
		})
		return 0, err
	}}
}

func (c *generatedCatalog) newLookupLoad() load.Workload {
	return load.Workload{Read: func(ctx context.Context, worker *load.Worker) (int64, error) {
		path := c.pickFile(worker)
		file, err := c.clients[worker.Index%clientCount].Stat(ctx, path)
		if err != nil {
			return 0, err
		}
		return 0, checkLookup(path, file.Path, uint64(file.Size))
	}}
}

func checkLookup(expectedPath, path string, size uint64) error {
	if path != expectedPath || size != fileSize {
		return fmt.Errorf("lookup of %q returned path=%q size=%d, expected size=%d", expectedPath, path, size, fileSize)
	}
	return nil
}

// newForwardedLookupLoad sends lookups as proxies do, whose clients have CPUs of their own.
func (c *generatedCatalog) newForwardedLookupLoad() load.Workload {
	// Only the proxy's identity is used. Nothing listens at its address, or connects to it.
	const proxyName = "proxy-1"
	c.MustRun(c.b, "init", "proxy", proxyName, "--dir", filepath.Dir(c.AdminConfigPath()), "--address", "127.0.0.3:7420")
	proxy, err := config.LoadProxy(c.getConfigPath(proxyName))
	require.NoError(c.b, err)
	administrator, err := config.LoadClient(c.AdminConfigPath())
	require.NoError(c.b, err)
	tlsConfig, err := proxy.ClientTLS()
	require.NoError(c.b, err)
	address := c.getNode(leaderName).Address
	var callers [proxyCount]*transport.Client
	for index := range callers {
		caller := transport.NewClient(
			transport.ClientOptions{TLS: tlsConfig, Identity: proxy.Peer(), ClusterID: proxy.ClusterID})
		c.b.Cleanup(caller.Close)
		_, err := protocol.Ping.Call(c.b.Context(), caller, address, &protocol.Empty{})
		require.NoError(c.b, err)
		caller.SetFlushInterval(address, proxyFlushInterval)
		callers[index] = caller
	}
	origin := feature.WithCaller(rpc.WithOrigin(context.Background(), administrator.Peer()),
		feature.Caller{Program: feature.Program{SupportedLevel: feature.SupportedLevel}})
	return load.Workload{Read: func(_ context.Context, worker *load.Worker) (int64, error) {
		request := &protocol.LookupRequest{Path: c.pickFile(worker)}
		response, err := protocol.Lookup.Call(origin, callers[worker.Index%proxyCount], address, request)
		if err != nil {
			return 0, err
		}
		return 0, checkLookup(request.Path, response.File.Path, response.File.Root.Size)
	}}
}

// measureCost reports the rate of workload, and what each operation costs the leader, its applier and the clients.
func (c *generatedCatalog) measureCost(name string, workload load.Workload) {
	leader := c.getNode(leaderName)
	readSeconds := func() map[string]float64 {
		return map[string]float64{
			"leader-cpu": readCounter(c.b, leader, "process_cpu_seconds_total"),
			"applier":    readCounter(c.b, leader, "cowstore_raft_apply_seconds_total"),
			"client-cpu": cputime.Read().Seconds(),
		}
	}
	countPurges := func() float64 { return readCounter(c.b, leader, "cowstore_catalog_task_rows_total") }
	startPurgeCount := countPurges()
	stopProfiles := startProfiles(c.b, leader, name)
	startSeconds := readSeconds()
	report := load.Run(c.b.Context(), workload,
		load.Options{Duration: *loadDuration, Concurrency: *workerCount, Seed: rand.Uint64()})
	endSeconds := readSeconds()
	stopProfiles()
	require.Empty(c.b, report.ErrorSamples)
	rate := report.PublishesPerSecond + report.ReadsPerSecond
	reportMetric(c.b, rate, name+"/s")
	reportMetric(c.b, (countPurges()-startPurgeCount)/loadDuration.Seconds(), name+"-purges/s")
	for _, part := range slices.Sorted(maps.Keys(endSeconds)) {
		reportMetric(c.b, 1e6*(endSeconds[part]-startSeconds[part])/rate/loadDuration.Seconds(), name+"-"+part+"-µs")
	}
}

func (c *generatedCatalog) measureRestart() {
	require.NoError(c.b, c.KillNode(c.b.Context(), leaderName))
	startTime := time.Now()
	require.NoError(c.b, c.StartNode(c.b.Context(), leaderName))
	c.MustRun(c.b, "mkdir", "/after-restart")
	reportMetric(c.b, time.Since(startTime).Seconds(), "restart-s")
}
