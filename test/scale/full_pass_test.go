package scale_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/worker"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var (
	markWorkerCount = flag.Int("mark-workers", 12, "hosts that mark in BenchmarkFullPass; the target is 120")
	markEpoch       = flag.Duration("mark-epoch", 2*time.Second, "epoch_interval in BenchmarkFullPass, which paces marks")
)

// BenchmarkFullPass runs three catalog processes and production workers over a billion distinct references, while
// commits go on. Files have 2,000 to 65,000 blocks, and a tenth of the versions are in one family. The workers share
// this process. The block servers that they call generate the tree nodes, and discard the results.
func BenchmarkFullPass(b *testing.B) {
	c := &emulatedCluster{b: b, Cluster: clustertest.Start(b, devcluster.Options{
		CatalogCount: 3, BlockServerCount: 3, Insecure: true, Settings: []string{fmt.Sprint("epoch_interval=", *markEpoch)},
	})}
	b.Cleanup(c.tasks.Wait)
	c.WaitUntilHealthy(b)
	var err error
	c.configuration, err = cowstore.LoadConfig(c.AdminConfigPath())
	require.NoError(b, err)
	c.administrator = c.newCatalogClient(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
	c.MustRun(b, "gc", "pause")
	trees := &committedTrees{b: b, catalog: c.administrator}
	measureStep(b, "generate", func() { trees.commitFiles(scaleCount(targetReferenceCount)) })
	// The real servers would look for the generated blocks. The commits need none.
	for _, name := range c.listServerNames(func(*protocol.ServerInfo) bool { return true }) {
		require.NoError(b, c.StopNode(b.Context(), name))
	}
	pass := &fullPass{emulatedCluster: c, blocks: newGeneratedServers(trees), endTimes: map[string]time.Time{}}
	for index := range *markWorkerCount {
		pass.startWorker(formatMarkAddress(index))
	}
	// The leader forgets the stopped servers after six polls.
	time.Sleep(14 * *markEpoch)
	c.measurePhase("control", false, func() {})
	c.measurePhase("pass", false, pass.runPass)
	reportMetric(b, float64(trees.referenceCount.Load()), "references")
}

type fullPass struct {
	*emulatedCluster
	blocks  *blocklayer.Cluster
	workers []*worker.Worker

	mutex sync.Mutex
	// endTimes has, by address, when a worker last reported a finished shard.
	endTimes map[string]time.Time
}

func formatMarkAddress(index int) string { return fmt.Sprintf("host-%d:7400", index%*markWorkerCount) }

func newGeneratedServers(trees *committedTrees) *blocklayer.Cluster {
	blocks, mux := blocklayer.New(blocklayer.Options{}), new(rpc.Mux)
	rpc.HandleWithPayload(mux, protocol.ReadNodes, trees.serveNodes)
	rpc.HandleWithPayload(mux, protocol.DeliverChunk,
		func(context.Context, *protocol.Empty, []byte) (*protocol.Empty, *buffer.Buffer, error) {
			return nil, nil, nil
		})
	for index := range *markWorkerCount {
		blocks.Network.Attach(formatMarkAddress(index), mux)
	}
	for index := range generatedPartitionCount {
		route := &protocol.Route{Partition: uint32(index + 1), Generation: 1}
		for member := index; member < index+block.ReplicaCount; member++ {
			route.Members = append(route.Members,
				&protocol.Replica{Store: uint64(member%*markWorkerCount + 1), Address: formatMarkAddress(member)})
		}
		blocks.AddRoute(route)
	}
	return blocks
}

func (p *fullPass) startWorker(address string) {
	identity := rpc.Peer{Name: address, Role: rpc.RoleServer, Kind: rpc.KindBlockServer}
	connection := transport.NewClient(transport.ClientOptions{Identity: identity, ClusterID: p.configuration.ClusterID})
	p.b.Cleanup(connection.Close)
	started := worker.New(worker.Options{
		Scheduler: sched.System, Logger: slog.Default(), Address: address, Stores: new(storeset.Set), Caller: p.blocks,
		Catalog: catalogclient.New(sched.System, workerCaller{p, connection}, p.configuration.Catalogs, emulatedCallTimeout),
	})
	p.workers = append(p.workers, started)
	p.tasks.Go(func() { started.Run(p.b.Context()) })
}

// workerCaller replaces the catalog's cluster map, and records the ends of shards.
type workerCaller struct {
	*fullPass
	connection rpc.Caller
}

func (c workerCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if slices.Contains(blocklayer.MapMethods, method) {
		return c.blocks.Call(ctx, blocklayer.CatalogAddress, method, body, payload)
	}
	var poll protocol.PollGCRequest
	if method == protocol.PollGC.Descriptor && proto.Unmarshal(body, &poll) == nil && poll.Outcome != nil {
		c.mutex.Lock()
		c.endTimes[poll.Address] = time.Now()
		c.mutex.Unlock()
	}
	return c.connection.Call(ctx, address, method, body, payload)
}

// runPass counts the workers' times from the plan, before which none has work.
func (p *fullPass) runPass() {
	b, requestTime := p.b, time.Now()
	p.MustRun(b, "gc", "resume")
	p.MustRun(b, "gc", "run", "--full")
	var status *protocol.GCStatus
	waitForStatus := func(condition func(*protocol.PendingCycle) bool) {
		waitUntil(b, func() bool {
			var err error
			status, err = catalogclient.Call(b.Context(), p.administrator, protocol.GetGCStatus, &protocol.Empty{})
			return err == nil && len(status.PendingCycles) > 0 && condition(status.PendingCycles[0])
		})
	}
	waitForStatus(func(cycle *protocol.PendingCycle) bool { return cycle.ShardCount > 0 })
	startTime := time.Now()
	waitForStatus(func(cycle *protocol.PendingCycle) bool { return !cycle.Marking })
	require.True(b, status.PendingCycles[0].Full)
	require.Zero(b, status.SkippedFamilyCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endTimes := slices.SortedFunc(maps.Values(p.endTimes), time.Time.Compare)
	getSeconds := func(percent int) float64 { return endTimes[(len(endTimes)-1)*percent/100].Sub(startTime).Seconds() }
	var nodeCounts []uint64
	for _, finished := range p.workers {
		nodeCounts = append(nodeCounts, finished.Statistics().FetchedNodeCount)
	}
	slices.Sort(nodeCounts)
	reportMetric(b, startTime.Sub(requestTime).Seconds(), "plan-s")
	reportMetric(b, float64(status.PendingCycles[0].ShardCount), "shards")
	reportMetric(b, getSeconds(50), "median-worker-s")
	reportMetric(b, getSeconds(90), "p90-worker-s")
	reportMetric(b, getSeconds(100), "last-worker-s")
	reportMetric(b, getSeconds(100)/getSeconds(50), "last/median")
	reportMetric(b, float64(nodeCounts[len(nodeCounts)/2]), "median-worker-nodes")
	reportMetric(b, float64(slices.Max(nodeCounts)), "most-worker-nodes")
}
