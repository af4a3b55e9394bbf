package blocks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// The fleet is the main job at full size as one of its 64 proxies sees it: all servers, and a share of the clients.
const (
	serverCount, serversPerHost, rackCount = 1200, 10, 10
	partitionCount, writableCount          = 4000, 256
	fleetClientCount, fleetFileCount       = 156, 500
	fleetBlockSize, fleetBlockCount        = 64 << 10, 40
	publishRate, readRate                  = 94, 625
	fleetRoundTrip, syncTime               = 2 * time.Millisecond, 2 * time.Millisecond
	// The proxy's link carries linkBytesPerSecond in both directions together, which is nearly twice the target's load.
	// Each message counts messageOverhead more than its size.
	linkBytesPerSecond, messageOverhead = 240e6, 3 << 10
	linkStallPeriod                     = 100 * time.Millisecond
	slowHostDelay                       = 100 * time.Millisecond
	// A lookup takes catalogTime more than its messages.
	catalogTime = 10 * time.Millisecond
	// Each host stalls once in each stallPeriod, for up to maxStallTime.
	stallPeriod, maxStallTime = 2 * time.Second, 100 * time.Millisecond
)

type serverState int32

const (
	serverUp serverState = iota
	serverSlow
	serverSilent
	serverStopped
)

// fleetServer serves blocks from a map that all servers share.
type fleetServer struct {
	state atomic.Int32
	rack  int
	// stallOffset and stallTime are those of its host.
	stallOffset, stallTime time.Duration
}

type fleet struct {
	*blocklayer.Cluster
	t       *testing.T
	service *Service
	servers map[string]*fleetServer
	blocks  sync.Map
	clients []*fleetClient
	roots   [fleetFileCount]atomic.Pointer[protocol.Root]

	transactionCount atomic.Uint64
	mutex            sync.Mutex
	callCounts       map[string]int
	// linkIdleTime is when the proxy's link has sent its queue.
	linkIdleTime time.Duration
	// linkStallTime begins each linkStallPeriod.
	linkStallTime time.Duration
}

type fleetClient struct {
	catalog *catalogclient.Client
	blocks  *blockio.Client
	files   *content.Client
}

func runWithFleet(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{
			Cluster: blocklayer.New(blocklayer.Options{}), t: t, servers: map[string]*fleetServer{},
			callCounts: map[string]int{},
		}
		// The catalog clients watch their last requests for a while.
		defer time.Sleep(time.Minute)
		f.SetInterceptor(f.deliverRequest)
		f.startServers()
		f.service = startProxy(t, f.Cluster, func(mux *rpc.Mux) { rpc.Handle(mux, protocol.Lookup, f.serveLookup) })
		for range fleetClientCount {
			f.clients = append(f.clients, f.newClient())
		}
		root := tree.Root{Family: family, BlockSize: fleetBlockSize, Fanout: fanout}.Encode()
		for index := range fleetBlockCount {
			root = f.mustPatchFile(root, index)
		}
		for file := range f.roots {
			// The servers ignore the family, and the caches do not.
			clone := proto.CloneOf(root)
			clone.Family += uint64(file)
			f.roots[file].Store(clone)
		}
		f.offerLoad(3 * time.Second)
		test(t, f)
	})
}

func (f *fleet) startServers() {
	mux, random := new(rpc.Mux), rand.New(rand.NewPCG(1, 1))
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	rpc.Handle(mux, protocol.ReservePut,
		func(context.Context, *protocol.PutBlocksRequest) (*protocol.PutReservation, error) {
			return &protocol.PutReservation{Id: 1}, nil
		})
	rpc.HandleWithPayload(mux, protocol.GetBlock, f.getBlock)
	rpc.HandleWithPayload(mux, protocol.PutBlocks, f.putBlocks)
	replicas := make([]*protocol.Replica, serverCount)
	var stallOffset, stallTime time.Duration
	for index := range replicas {
		if index%serversPerHost == 0 {
			stallOffset = time.Duration(random.Int64N(int64(stallPeriod)))
			stallTime = time.Duration(random.Float64() * random.Float64() * float64(maxStallTime))
		}
		replicas[index] = &protocol.Replica{
			Store: uint64(index + 1), Address: fmt.Sprintf("host-%d:%d", index/serversPerHost, index%serversPerHost),
		}
		f.servers[replicas[index].Address] = &fleetServer{
			rack: index * rackCount / serverCount, stallOffset: stallOffset, stallTime: stallTime,
		}
		f.Network.Attach(replicas[index].Address, mux)
	}
	for partition := range uint32(partitionCount) {
		route := &protocol.Route{Partition: partition + 1, Generation: 1}
		for _, rack := range random.Perm(rackCount)[:block.ReplicaCount] {
			route.Members = append(route.Members, replicas[rack*serverCount/rackCount+random.IntN(serverCount/rackCount)])
		}
		f.AddRoute(route)
	}
	f.WritableCount = writableCount
}

func (f *fleet) getBlock(
	_ context.Context, request *protocol.GetBlockRequest, _ []byte,
) (*protocol.GetBlockResponse, *buffer.Buffer, error) {
	selection, err := request.DecodeSelection()
	if err != nil {
		return nil, nil, err
	}
	stored, _ := f.blocks.Load(selection.GetKey().ID)
	return nil, buffer.Wrap(bytes.Clone(stored.([]byte))), nil
}

func (f *fleet) putBlocks(
	_ context.Context, request *protocol.PutBlocksRequest, payload []byte,
) (*protocol.PutBlocksResponse, *buffer.Buffer, error) {
	pointers, _, err := request.DecodePointers()
	for _, pointer := range pointers {
		f.blocks.Store(pointer.ID, payload[:pointer.Length])
		payload = payload[pointer.Length:]
	}
	time.Sleep(syncTime)
	return nil, nil, err
}

func (f *fleet) serveLookup(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	f.crossLink(0)
	time.Sleep(catalogTime)
	f.crossLink(0)
	return nil, nil
}

// crossLink waits until the proxy's link has carried a message.
func (f *fleet) crossLink(size int) {
	f.mutex.Lock()
	now := f.Scheduler.Now()
	f.linkIdleTime = max(f.linkIdleTime, now)
	f.linkIdleTime += max(0, f.linkStallTime-f.linkIdleTime%linkStallPeriod)
	f.linkIdleTime += time.Duration(size+messageOverhead) * time.Second / linkBytesPerSecond
	delay := f.linkIdleTime - now
	f.mutex.Unlock()
	time.Sleep(delay)
}

func (f *fleet) deliverRequest(
	ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	crossesLink := request.Source == proxyAddress || request.Destination == proxyAddress
	if crossesLink {
		size := 0
		for _, part := range request.Payload {
			size += len(part)
		}
		f.crossLink(size)
	}
	delay := fleetRoundTrip + time.Duration(rand.ExpFloat64()*float64(fleetRoundTrip/2))
	if server := f.servers[request.Destination]; server != nil {
		switch serverState(server.state.Load()) {
		case serverStopped:
			time.Sleep(delay)
			return rpc.Message{}, errcode.Unreachable.Errorf("the server is stopped")
		case serverSlow:
			delay += slowHostDelay
		case serverSilent:
			delay = time.Hour
		case serverUp:
			delay += max(0, server.stallTime-(f.Scheduler.Now()+server.stallOffset)%stallPeriod)
		}
	}
	if f.Scheduler.Wait(ctx, nil, delay); ctx.Err() != nil {
		return rpc.Message{}, errcode.NoResponse.Errorf("%s", ctx.Err().Error())
	}
	f.mutex.Lock()
	f.callCounts[request.Source+" "+request.Method.Name]++
	f.mutex.Unlock()
	response, err := deliver()
	if crossesLink {
		f.crossLink(len(cmp.Or(response.Payload, &buffer.Buffer{}).Bytes))
	}
	return response, err
}

// setRackState applies to the first count racks.
func (f *fleet) setRackState(count int, state serverState) {
	for _, server := range f.servers {
		if server.rack < count {
			server.state.Store(int32(state))
		}
	}
}

func (f *fleet) newClient() *fleetClient {
	caller := f.NewCaller(rpc.Peer{Name: userName})
	catalog := f.NewCatalogClient(caller, 30*time.Second)
	catalog.UseProxies([]*protocol.Proxy{{Name: proxyAddress, Address: proxyAddress, Up: true}})
	blocks := blockio.New(blockio.Options{
		Scheduler: f.Scheduler, Caller: caller, Catalog: catalog, UsesProxies: true,
		Outage: outage.NewWaiter(f.Scheduler, 30*time.Second, func(string) {}),
	})
	blocks.SetWritable(f.GetWritablePartitions())
	f.t.Cleanup(blocks.Close)
	return &fleetClient{catalog, blocks, content.NewClient(f.Scheduler, blocks)}
}

func (f *fleet) drawClient() *fleetClient { return f.clients[rand.IntN(len(f.clients))] }

// patchFile replaces the block at index with one whose first byte is index.
func (f *fleet) patchFile(
	ctx context.Context, client *fleetClient, base *protocol.Root, index int,
) (*protocol.Root, error) {
	transaction := block.TransactionID(f.transactionCount.Add(1))
	writer, err := client.files.NewWriter(client.blocks.NewUpload(transaction, nil), base)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	data := bytes.Repeat(fmt.Appendf([]byte{byte(index)}, "%7d", transaction), fleetBlockSize/8)
	if _, err := writer.WriteAt(ctx, data, int64(index)*fleetBlockSize); err != nil {
		return nil, err
	}
	return writer.Flush(ctx)
}

func (f *fleet) mustPatchFile(base *protocol.Root, index int) *protocol.Root {
	root, err := f.patchFile(f.t.Context(), f.drawClient(), base, index)
	require.NoError(f.t, err)
	return root
}

func (f *fleet) publishVersion(ctx context.Context, client *fleetClient) error {
	file := &f.roots[rand.IntN(fleetFileCount)]
	root, err := f.patchFile(ctx, client, file.Load(), rand.IntN(fleetBlockCount))
	if err == nil {
		file.Store(root)
	}
	return err
}

func (f *fleet) readBlock(ctx context.Context, client *fleetClient) error {
	reader, err := client.files.NewReader(f.roots[rand.IntN(fleetFileCount)].Load())
	if err != nil {
		return err
	}
	defer reader.Close()
	var output bytes.Buffer
	index := rand.IntN(fleetBlockCount)
	_, err = reader.WriteRange(ctx, &output, int64(index)*fleetBlockSize, fleetBlockSize)
	if err == nil && output.Bytes()[0] != byte(index) {
		return errcode.Corrupt.Errorf("block at index=%d has the content of index=%d", index, output.Bytes()[0])
	}
	return err
}

// latencies has those of the operations that began in each second.
type latencies [][]time.Duration

// getPercentile covers the seconds from start on.
func (l latencies) getPercentile(percent, start int) time.Duration {
	sorted := slices.Sorted(slices.Values(slices.Concat(l[start:]...)))
	return sorted[(len(sorted)-1)*percent/100]
}

type loadResult struct {
	publishes, reads latencies
	// callCounts has the delivered calls by "SOURCE METHOD".
	callCounts map[string]int
}

// offerLoad runs an open loop at the target's rates, in which no operation may fail.
func (f *fleet) offerLoad(duration time.Duration) loadResult {
	return f.offerVaryingLoad(duration, func(time.Duration) int { return 100 })
}

// offerVaryingLoad offers the percentage of the target's rates that getPercent returns for the elapsed time. Only
// operations that begin above the target may be refused.
func (f *fleet) offerVaryingLoad(duration time.Duration, getPercent func(time.Duration) int) loadResult {
	result := loadResult{publishes: make(latencies, duration/time.Second), reads: make(latencies, duration/time.Second)}
	var operations sync.WaitGroup
	for start := time.Now(); time.Since(start) < duration; {
		percent := getPercent(time.Since(start))
		run, samples := f.readBlock, &result.reads[time.Since(start)/time.Second]
		if rand.IntN(publishRate+readRate) < publishRate {
			run, samples = f.publishVersion, &result.publishes[time.Since(start)/time.Second]
		}
		operations.Go(func() {
			startTime, client := time.Now(), f.drawClient()
			ctx := retry.WithOperation(f.t.Context(), retry.NewOperation(f.Scheduler, 30*time.Second))
			_, err := catalogclient.Call(ctx, client.catalog, protocol.Lookup, &protocol.LookupRequest{})
			if err == nil {
				err = run(ctx, client)
			}
			if err != nil && (percent <= 100 || !errors.Is(err, errcode.Overloaded)) {
				f.t.Error(err)
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			*samples = append(*samples, time.Since(startTime))
		})
		time.Sleep(time.Duration(rand.ExpFloat64() * 100 / float64(percent*(publishRate+readRate)) * float64(time.Second)))
	}
	operations.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result.callCounts, f.callCounts = f.callCounts, map[string]int{}
	return result
}

// requireLimits checks the seconds from start on. It leaves half of the limit of a publish to its commit.
func (r loadResult) requireLimits(t *testing.T, start int) {
	t.Helper()
	readLatency, publishLatency := r.reads.getPercentile(99, start), r.publishes.getPercentile(99, start)
	t.Logf("p99 of reads=%s publishes=%s; calls: %v", readLatency, publishLatency, r.callCounts)
	require.Less(t, readLatency, 100*time.Millisecond)
	require.Less(t, publishLatency, 250*time.Millisecond)
}

func TestFleetHedgesAroundStalledHosts(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) { f.offerLoad(5*time.Second).requireLimits(t, 0) })
}

// The catalog reports no server as down, so the proxy finds each one itself.
func TestFleetRecoversFromSilentRack(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		f.setRackState(1, serverSilent)
		f.offerLoad(10*time.Second).requireLimits(t, 3)
	})
}

// A tenth of the hosts add slowHostDelay to each request, which no client sees often enough to avoid them.
func TestFleetHedgesDirectReadsAroundSlowHosts(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		for _, client := range f.clients {
			client.blocks.SetDirectTransferSize(8 << 10)
		}
		f.setRackState(1, serverSlow)
		f.offerLoad(8*time.Second).requireLimits(t, 3)
	})
}

func TestFleetRestartsWithoutConnectionsFromEveryClient(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		const outageSeconds = 5
		f.setRackState(rackCount, serverStopped)
		time.AfterFunc(outageSeconds*time.Second, func() { f.setRackState(rackCount, serverUp) })
		result := f.offerLoad(4 * outageSeconds * time.Second)
		result.requireLimits(t, 3*outageSeconds)
		require.Less(t, result.callCounts[userName+" GetBlock"], outageSeconds*readRate/2)
	})
}

// countTimely returns the operations of a second that took at most limit.
func (l latencies) countTimely(second int, limit time.Duration) int {
	return len(slices.DeleteFunc(slices.Clone(l[second]), func(latency time.Duration) bool { return latency > limit }))
}

func TestFleetKeepsItsGoodputOnSaturatedLink(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		const overloadSeconds, recoverySeconds = 6, 3
		result := f.offerVaryingLoad((overloadSeconds+2*recoverySeconds)*time.Second, func(elapsed time.Duration) int {
			if elapsed < overloadSeconds*time.Second {
				return 400
			}
			return 100
		})
		var readCount, publishCount int
		for second := range overloadSeconds {
			readCount += result.reads.countTimely(second, 100*time.Millisecond)
			publishCount += result.publishes.countTimely(second, 250*time.Millisecond)
		}
		t.Logf("timely reads/s=%d publishes/s=%d", readCount/overloadSeconds, publishCount/overloadSeconds)
		require.Greater(t, readCount, overloadSeconds*readRate)
		require.Greater(t, publishCount, overloadSeconds*publishRate)
		// The backlog is still draining.
		result.requireLimits(t, overloadSeconds+recoverySeconds)
	})
}

func TestFleetIsNotThrottledByStallsOfItsProxy(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		f.mutex.Lock()
		f.linkStallTime = 20 * time.Millisecond
		f.mutex.Unlock()
		f.offerLoad(6*time.Second).requireLimits(t, 0)
		statistics := f.service.reads.GetStatistics()
		require.Less(t, statistics.WaitTime/time.Duration(statistics.AdmittedCount), 2*time.Millisecond)
	})
}
