package scale_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	targetFarmClientCount = 2000
	emulatedCallTimeout   = 30 * time.Second
)

var bootDelay = flag.Duration("boot-delay", 10*time.Second, "how late a third of the racks boot; the target is 10m")

// BenchmarkClusterMap runs three catalog processes, with default timers, for 1,200 emulated servers of 12 stores.
func BenchmarkClusterMap(b *testing.B) {
	c := startEmulatedCluster(b)
	c.measurePhase("control", func() {})
	c.measurePhase("start", c.startWorkersAndClients)
	leader := c.WaitUntilHealthy(b).Leader
	c.measurePhase("start-and-election", func() {
		require.NoError(b, c.KillNode(b.Context(), leader))
		c.startWorkersAndClients()
	})
	require.NoError(b, c.StartNode(b.Context(), leader))
	c.measureLateBoot()
}

type emulatedCluster struct {
	*clustertest.Cluster
	b             *testing.B
	configuration cowstore.Config
	administrator *catalogclient.Client
	servers       []*emulatedServer
	tasks         sync.WaitGroup
	// maxDownCount is the length of the longest list of down servers in a heartbeat response.
	maxDownCount atomic.Int64
}

func startEmulatedCluster(b *testing.B) *emulatedCluster {
	c := &emulatedCluster{b: b}
	c.Cluster = clustertest.Start(b, devcluster.Options{CatalogCount: 3, BlockServerCount: 3, Insecure: true})
	b.Cleanup(c.tasks.Wait)
	var err error
	c.configuration, err = cowstore.LoadConfig(c.AdminConfigPath())
	require.NoError(b, err)
	c.administrator = c.newCatalogClient(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
	for index := range max(rackCount, scaleCount(targetServerCount)) {
		c.servers = append(c.servers, c.startServer(index))
	}
	measureStep(b, "create-partitions", c.waitUntilCurrent)
	return c
}

func (c *emulatedCluster) newCatalogClient(identity rpc.Peer) *catalogclient.Client {
	caller := transport.NewClient(transport.ClientOptions{Identity: identity, ClusterID: c.configuration.ClusterID})
	c.b.Cleanup(caller.Close)
	return catalogclient.New(sched.System, caller, c.configuration.Catalogs, emulatedCallTimeout)
}

// listServerNames returns the names of the servers that match.
func (c *emulatedCluster) listServerNames(matches func(*protocol.ServerInfo) bool) (names []string) {
	response, err := catalogclient.Call(c.b.Context(), c.administrator, protocol.ListServers, &protocol.Empty{})
	require.NoError(c.b, err)
	for _, server := range response.Servers {
		if matches(server) {
			names = append(names, server.Registration.Name)
		}
	}
	return names
}

func (c *emulatedCluster) waitUntilCurrent() {
	isCurrent := func(server *protocol.ServerInfo) bool {
		return server.Up && server.Current && server.MemberCount > 0 && len(server.Registration.Stores) == storesPerServer
	}
	waitUntil(c.b, func() bool { return len(c.listServerNames(isCurrent)) == len(c.servers) })
}

// measurePhase reports the commit latency and the servers that count as down, for loadDuration from the start of step.
func (c *emulatedCluster) measurePhase(name string, step func()) {
	client := c.Dial(c.b)
	c.maxDownCount.Store(0)
	var report load.Report
	var commits sync.WaitGroup
	workload := load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		_, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
			return transaction.Mkdir(fmt.Sprint("/", name, worker.Random.Uint64()))
		})
		return 0, err
	}}
	commits.Go(func() {
		report = load.Run(c.b.Context(), workload, load.Options{Duration: *loadDuration, Rate: *commitRate})
	})
	measureStep(c.b, name, step)
	commits.Wait()
	reportMetric(c.b, report.PublishP99Milliseconds, name+"-commit-p99-ms")
	reportMetric(c.b, float64(report.ErrorCount), name+"-errors")
	reportMetric(c.b, float64(c.maxDownCount.Load()), name+"-down-servers")
}

// startWorkersAndClients downloads the map for every server as a new GC worker does, while new clients connect.
func (c *emulatedCluster) startWorkersAndClients() {
	var group sync.WaitGroup
	var mapBytes atomic.Int64
	for _, server := range c.servers {
		group.Go(func() {
			update, err := catalogclient.FetchRouteUpdate(c.b.Context(), server.catalog, 0)
			assert.NoError(c.b, err)
			mapBytes.Add(int64(proto.Size(update.Table) + proto.Size(&protocol.ListRoutesResponse{Routes: update.Changes})))
		})
	}
	for range scaleCount(targetFarmClientCount) {
		group.Go(func() {
			_, err := c.Dial(c.b).Stat(c.b.Context(), "/")
			assert.NoError(c.b, err)
		})
	}
	group.Wait()
	reportMetric(c.b, float64(mapBytes.Load())/float64(len(c.servers))/1e6, "map-MB/worker")
}

// measureLateBoot turns every server off, and a third of the racks on again bootDelay after the others.
func (c *emulatedCluster) measureLateBoot() {
	for _, server := range c.servers {
		server.isOff.Store(true)
	}
	isDown := func(server *protocol.ServerInfo) bool { return !server.Up }
	waitUntil(c.b, func() bool { return len(c.listServerNames(isDown)) >= len(c.servers) })
	for index, server := range c.servers {
		server.isOff.Store(index%rackCount < rackCount/3)
	}
	time.Sleep(*bootDelay)
	replaced := c.listServerNames(func(server *protocol.ServerInfo) bool { return server.FormerMemberCount > 0 })
	reportMetric(c.b, float64(len(replaced)), "late-boot-servers-with-replaced-members")
	for _, server := range c.servers {
		server.isOff.Store(false)
	}
	measureStep(c.b, "late-boot-recovery", c.waitUntilCurrent)
}
