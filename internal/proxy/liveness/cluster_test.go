package liveness_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// Each rack has two block servers and one proxy. Durations are on the virtual clock of testing/synctest.
const (
	rackCount, serverCount = 4, 8
	leader                 = blocklayer.CatalogAddress
	samplePeriod           = 50 * time.Millisecond
)

// link is the fault of one request. Its delay precedes the delivery, and may be sched.NoTimeout.
type link struct {
	delay time.Duration
	err   error
}

// cluster has the production catalog and block servers, and proxies that only relay keepalives.
type cluster struct {
	*memorycluster.Cluster
	t *testing.T
	// barrierDelay is the leader's round trip to its followers.
	barrierDelay atomic.Int64
	health       atomic.Pointer[protocol.ServerHealth]

	mutex    sync.Mutex
	racks    map[string]string
	getLink  func(blocklayer.Request) link
	requests []blocklayer.Request
}

type delayedLog struct {
	catalogserver.Log
	cluster *cluster
}

func (l delayedLog) ReadBarrier(ctx context.Context) error {
	if err := sched.Sleep(ctx, sched.System, time.Duration(l.cluster.barrierDelay.Load())); err != nil {
		return err
	}
	return l.Log.ReadBarrier(ctx)
}

// runCluster calls test with a healthy cluster that has finished its setup.
func runCluster(t *testing.T, proxyCount int, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, racks: map[string]string{}}
		c.setLinks(func(blocklayer.Request) link { return link{} })
		var proxies []*protocol.Proxy
		for index := range proxyCount {
			name := fmt.Sprint("proxy-", index)
			c.racks[name] = fmt.Sprint("rack-", index%rackCount)
			proxies = append(proxies, &protocol.Proxy{Name: name, Address: name, Rack: c.racks[name], Up: true})
		}
		for index := range serverCount {
			c.racks[fmt.Sprint("server-", index)] = fmt.Sprint("rack-", index%rackCount)
		}
		c.Cluster = memorycluster.New(memorycluster.Options{
			Settings: settings.Default(), UsesPlacement: true,
			ConfigureCatalog: func(options *catalogserver.Options) { options.Log = delayedLog{options.Log, c} },
			Blocks: blocklayer.Options{
				NewServer: func(options blockserver.Options) *blockserver.Server {
					options.Rack = c.racks[options.Name]
					options.Catalog.UseProxies(proxies)
					return blockserver.New(options)
				},
				RunServer: func(ctx context.Context, server *blockserver.Server) { server.Run(ctx) },
			},
		})
		t.Cleanup(c.Close)
		c.SetInterceptor(c.interceptRequest)
		for _, proxy := range proxies {
			c.startProxy(proxy.Name)
		}
		for range serverCount {
			c.AddServer(storetest.NewDisk(), 1<<30).Start()
		}
		time.Sleep(30 * time.Second)
		require.True(t, c.getStatus().Healthy)
		c.takeRequests()
		test(c)
	})
}

func (c *cluster) startProxy(name string) {
	caller := c.NewCaller(rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindProxy})
	service, mux := liveness.New(liveness.Options{
		Scheduler: c.Scheduler, Logger: c.Logger, Catalog: c.NewCatalogClient(caller, 30*time.Second),
		ObserveHealth: c.health.Store,
	}), new(rpc.Mux)
	service.RegisterHandlers(mux)
	c.Network.Attach(name, mux)
	c.t.Cleanup(blocklayer.StartTask(service.Run))
}

func (c *cluster) setLinks(getLink func(blocklayer.Request) link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getLink = getLink
}

// isolateNodes gives fault to every request from or to a node that matches.
func (c *cluster) isolateNodes(fault link, matches func(name string) bool) {
	c.setLinks(func(request blocklayer.Request) link {
		if matches(request.Source) || matches(request.Destination) {
			return fault
		}
		return link{}
	})
}

func (c *cluster) interceptRequest(
	ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	c.mutex.Lock()
	c.requests = append(c.requests, request)
	fault := c.getLink(request)
	c.mutex.Unlock()
	if fault.err != nil {
		return rpc.Message{}, fault.err
	}
	if fault.delay != 0 {
		c.Scheduler.Wait(ctx, nil, fault.delay)
	}
	return deliver()
}

// takeRequests returns the requests since the previous call.
func (c *cluster) takeRequests() (requests []blocklayer.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests, c.requests = c.requests, nil
	return requests
}

func (c *cluster) getStatus() *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Healthy: true}
	require.NoError(c.t, c.Leader.Database.ReadLocal(func(reader state.Reader) error {
		c.Leader.Placement.ReportStatus(reader, status)
		return nil
	}))
	return status
}

// collectDownServers returns, for each server that is down at any time during duration, when that began.
func (c *cluster) collectDownServers(duration time.Duration) map[string]time.Duration {
	downTimes := map[string]time.Duration{}
	for elapsed := samplePeriod; elapsed <= duration; elapsed += samplePeriod {
		time.Sleep(samplePeriod)
		for _, node := range c.getStatus().Nodes {
			if _, wasDown := downTimes[node.Name]; !node.Up && !wasDown {
				downTimes[node.Name] = elapsed
			}
		}
	}
	return downTimes
}

func (c *cluster) countServersWithContact() (count int) {
	for _, server := range c.Servers {
		if !server.Services.Repair.MayCountAsDown() {
			count++
		}
	}
	return count
}
