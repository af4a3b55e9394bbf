package simulation

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodecheck"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	clusterID = "simulation"
	tokenKey  = "simulation"
	rackCount = 10
	// These two are those of package node.
	catalogTimeout         = 30 * time.Second
	membershipPollInterval = 500 * time.Millisecond
)

var administrator = rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}

// clusterSize is a share of the target's cluster and load.
type clusterSize struct {
	clientCount, serverCount, proxyCount int
	// rateFactor multiplies the target's rates.
	rateFactor float64
	// hasBlocks makes each publish write, and each read fetch, a small block.
	hasBlocks bool
	// proxyPacketRate, if not 0, replaces packetRate for proxies.
	proxyPacketRate int
}

// cluster has the nodes, which run until the end of the test unless they are killed.
type cluster struct {
	clusterSize
	t       *testing.T
	ctx     context.Context
	network *network
	// tasks ends before the disks are closed.
	tasks     sync.WaitGroup
	closeDisk []func() error

	catalogs         []*catalogHost
	catalogAddresses []string
	proxies          []*host
	servers          []*serverHost
	racks            map[string][]*host
	// newDisk returns a disk that supports Crash only if the test needs it, because that is slower.
	newDisk  func() *storetest.Disk
	operator *catalogclient.Client
	// catalogRequestCounts maps the name of a method to an *atomic.Int64 that counts its requests at all replicas.
	catalogRequestCounts sync.Map
	// downServers has, as keys, the names that a leader has listed as down.
	downServers sync.Map
}

type serverHost struct {
	*host
	disk *storetest.Disk
}

// startCluster runs in a synctest bubble. It returns when the cluster is healthy.
func startCluster(t *testing.T, size clusterSize, newDisk func() *storetest.Disk) *cluster {
	// A bubble's clock begins before the origin of sched.System.
	time.Sleep(time.Hour - sched.System.Now())
	ctx, cancel := context.WithCancel(context.Background())
	c := &cluster{
		clusterSize: size, newDisk: newDisk, t: t, ctx: ctx,
		network: &network{},
		racks:   map[string][]*host{},
	}
	t.Cleanup(func() {
		cancel()
		c.tasks.Wait()
		// Detached tasks end with their timeouts.
		time.Sleep(maxCallTimeout)
		for _, closeDisk := range c.closeDisk {
			require.NoError(t, closeDisk())
		}
	})
	c.tasks.Go(func() { c.network.runTicks(ctx) })
	c.startCatalogs()
	caller := c.network.newCaller(c.addHost("operator"), administrator)
	c.operator = catalogclient.New(sched.System, caller, c.catalogAddresses, catalogTimeout)
	for index := range c.proxyCount {
		c.proxies = append(c.proxies, c.startProxy(index))
	}
	for index := range c.serverCount {
		c.servers = append(c.servers, c.startBlockServer(index, newDisk()))
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		status := callCatalog(c, protocol.GetStatus, &protocol.Empty{})
		if status.Healthy && countDownNodes(status) == 0 && len(status.Nodes) >= c.serverCount+*catalogCount+c.proxyCount {
			return c
		}
		require.True(t, time.Now().Before(deadline), "the cluster has %d nodes, of which %d are down, and alerts=%v",
			len(status.Nodes), countDownNodes(status), status.Alerts)
	}
}

// countDownNodes omits proxies: only the status depends on them, so the leader takes 9 s to notice a silent one.
func countDownNodes(status *protocol.ClusterStatus) (count int) {
	for _, node := range status.Nodes {
		if !node.Up && node.Role != protocol.ProxyRole {
			count++
		}
	}
	return count
}

func callCatalog[Request, Response any](c *cluster, method rpc.Method[Request, Response], request *Request) *Response {
	response, err := catalogclient.Call(c.ctx, c.operator, method, request)
	require.NoError(c.t, err)
	return response
}

func (c *cluster) addHost(name string) *host {
	rate := *packetRate
	if strings.HasPrefix(name, "proxy-") {
		rate = cmp.Or(*proxyPacketRate, c.proxyPacketRate, rate)
	}
	added := &host{name: name, packetsPerTick: rate / int(time.Second/tickInterval)}
	added.lifetime, added.stopProcess = context.WithCancel(c.ctx)
	added.sockets, added.resetSockets = context.WithCancel(c.ctx)
	if previous, isKnown := c.network.hosts.Swap(name, added); isKnown {
		previous.(*host).isRebooted.Store(true)
	}
	return added
}

func (c *cluster) runTasks(target *host, tasks ...func(context.Context)) {
	for _, task := range tasks {
		c.tasks.Go(func() { task(target.lifetime) })
	}
}

func newLogger(name string) *slog.Logger {
	if !*printsLog {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, nil)).With("node", name)
}

func formatRack(index int) string { return fmt.Sprint("rack-", index%rackCount) }

func (c *cluster) addToRack(added *host, index int) (rack string) {
	rack = formatRack(index)
	c.racks[rack] = append(c.racks[rack], added)
	return rack
}

func (c *cluster) countCatalogRequest(method *rpc.Descriptor) {
	count, isKnown := c.catalogRequestCounts.Load(method.Name)
	if !isKnown {
		count, _ = c.catalogRequestCounts.LoadOrStore(method.Name, new(atomic.Int64))
	}
	count.(*atomic.Int64).Add(1)
}

func registerNodeCheck(
	mux *rpc.Mux, caller rpc.Caller, clients *nodecheck.ClientCounters, leaderClock *nodecheck.LeaderClock,
) {
	nodecheck.RegisterHandler(mux, sched.System, caller, func() *tls.Certificate { return nil }, clients, leaderClock,
		auth.LeaseTokenKey(tokenKey))
}

// startBlockServer starts the production services on one store.
func (c *cluster) startBlockServer(index int, disk *storetest.Disk) *serverHost {
	name := fmt.Sprint("server-", index)
	started, logger := c.addHost(name), newLogger(name)
	opened, err := store.Open(store.Options{
		FS: disk, Directory: "/store", ClusterID: clusterID, Capacity: 1 << 40, CacheSize: 1 << 20,
		Random: rand.NewPCG(uint64(index), uint64(sched.System.Now())),
	})
	require.NoError(c.t, err)
	c.closeDisk = append(c.closeDisk, opened.Close)
	caller := c.network.newCaller(started, rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindBlockServer})
	catalog := catalogclient.New(sched.System, caller, c.catalogAddresses, catalogTimeout)
	catalog.ObserveClientCount(uint64(c.serverCount))
	catalog.PreferFollowers()
	server := blockserver.New(blockserver.Options{
		Scheduler: sched.System, Logger: logger, Caller: caller, Catalog: catalog, TokenKey: auth.LeaseTokenKey(tokenKey),
		Stores: []*store.Store{opened}, Name: name, Address: name, Machine: name, Rack: c.addToRack(started, index),
	})
	mux := new(rpc.Mux)
	server.RegisterHandlers(mux)
	rpc.Handle(mux, protocol.SyncWitness, witness.Open(witness.Options{
		FS: disk, Directories: []string{"/store"}, Name: name, Random: sched.System, Logger: logger,
	}).Sync)
	registerNodeCheck(mux, caller, new(nodecheck.ClientCounters), new(nodecheck.LeaderClock))
	started.listener.Store(&listener{mux, func(*rpc.Descriptor) {}})
	c.runTasks(started, server.Run, func(ctx context.Context) { catalog.FollowMembership(ctx, membershipPollInterval) })
	return &serverHost{started, disk}
}
