package scale_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/test/clustertest"
	"github.com/timbrel-animation/cowstore/test/faults/impact"
)

const (
	targetFarmClientCount = 2000
	emulatedCallTimeout   = 30 * time.Second
)

var bootDelay = flag.Duration("boot-delay", 10*time.Second, "how late a third of the racks boot; the target is 10m")

// BenchmarkClusterMap runs three catalog processes, with default timers, for 1,200 emulated servers of 12 stores.
func BenchmarkClusterMap(b *testing.B) {
	c := startEmulatedCluster(b)
	c.measurePhase("control", false, func() {})
	c.measurePhase("start", false, c.startWorkersAndClients)
	leader := c.WaitUntilHealthy(b).Leader
	c.measurePhase("start-and-election", true, func() {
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
		// Three quarters of the partitions are created only when no server has registered for a while.
		return server.Up && server.Current && server.MemberCount > storesPerServer*policy.ReplicasPerStore*3/4
	}
	waitUntil(c.b, func() bool { return len(c.listServerNames(isCurrent)) == len(c.servers) })
}

// measurePhase reports the commit latency and the servers that count as down, during step and for at least
// loadDuration. The commits come from another process, whose scheduler and heap the emulated machines do not share.
func (c *emulatedCluster) measurePhase(name string, hasElection bool, step func()) {
	directory, rate := c.b.TempDir(), fmt.Sprint(*commitRate)
	ratePath, latencyPath := filepath.Join(directory, "rate"), filepath.Join(directory, "latencies.csv")
	require.NoError(c.b, os.WriteFile(ratePath, []byte(rate), 0o600))
	commits := c.NewCommand(c.b, "bench", "commit", "--rate", rate, "--rate-file", ratePath, "--duration", "1h",
		"--files", "1", "--keep-files", "--latency-log", latencyPath)
	require.NoError(c.b, commits.Start())
	waitUntil(c.b, func() bool {
		operations, _ := load.ReadLatencyLog(latencyPath)
		return len(operations) > int(*commitRate)
	})

	c.maxDownCount.Store(0)
	start := time.Now()
	measureStep(c.b, name, step)
	time.Sleep(time.Until(start.Add(*loadDuration)))
	require.NoError(c.b, os.Remove(ratePath))
	require.NoError(c.b, commits.Wait())

	operations, err := load.ReadLatencyLog(latencyPath)
	require.NoError(c.b, err)
	first := slices.IndexFunc(operations, func(operation load.LoggedOperation) bool { return operation.End.After(start) })
	// The commit before the step is where a gap may begin.
	c.reportCommits(name, hasElection, operations[first-1:])
	reportMetric(c.b, float64(c.maxDownCount.Load()), name+"-down-servers")
}

// reportCommits takes the longest gap between two commits for the election, and omits the latencies that overlap it.
func (c *emulatedCluster) reportCommits(name string, hasElection bool, operations []load.LoggedOperation) {
	var electionStart, electionEnd time.Time
	if hasElection {
		for index, next := range operations[1:] {
			if previous := operations[index]; next.End.Sub(previous.End) > electionEnd.Sub(electionStart) {
				electionStart, electionEnd = previous.End, next.End
			}
		}
		reportMetric(c.b, electionEnd.Sub(electionStart).Seconds(), "election-s")
	}
	var latencies []time.Duration
	var errorCount float64
	for _, operation := range operations {
		if !operation.HasSucceeded {
			errorCount++
		} else if operation.End.Before(electionStart) || operation.GetScheduledTime().After(electionEnd) {
			latencies = append(latencies, operation.Latency)
		}
	}
	reportMetric(c.b, impact.ComputeP99Milliseconds(latencies), name+"-commit-p99-ms")
	reportMetric(c.b, errorCount, name+"-errors")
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
