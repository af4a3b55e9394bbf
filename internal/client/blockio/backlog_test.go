package blockio_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func (h *harness) newClientAmong(clientCount uint64, caller rpc.Caller) *blockio.Client {
	catalog := catalogclient.New(sched.System, h, []string{blocklayer.CatalogAddress}, time.Minute)
	catalog.ObserveClientCount(clientCount)
	client := blockio.New(blockio.Options{
		Scheduler: sched.System, Caller: caller, Catalog: catalog,
		Outage: outage.NewWaiter(sched.System, 30*time.Second, func(string) {}),
	})
	h.t.Cleanup(client.Close)
	return client
}

// newQuietClient returns one of clientCount clients, which has made a request every second.
func (h *harness) newQuietClient(clientCount uint64) *blockio.Client {
	client := h.newClientAmong(clientCount, h)
	for _, pointer := range h.putBlocks(32) {
		time.Sleep(time.Second)
		require.NoError(h.t, getBlock(client, pointer))
	}
	return client
}

func TestBacklogOfAnOutageIsPacedOnlyInABusyCluster(t *testing.T) {
	const operationCount = 20
	for _, test := range []struct {
		clientCount uint64
		latency     time.Duration
		isPaced     bool
	}{{2000, time.Second, true}, {2000, 0, false}, {10, time.Second, false}} {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			client, pointers := h.newQuietClient(test.clientCount), h.putBlocks(operationCount/2)
			upload, results := blocklayer.NewUpload(client, 2), make(chan error, operationCount)
			setFault(blocklayer.Fault{Err: errcode.Unreachable}, h.Servers...)
			for _, pointer := range pointers {
				go func() { results <- getBlock(client, pointer) }()
				go func() {
					_, err := putBlock(upload, "content")
					results <- err
				}()
				time.Sleep(time.Second)
			}
			setFault(blocklayer.Fault{Delay: test.latency}, h.Servers...)
			time.Sleep(15 * time.Second)
			if test.isPaced {
				require.LessOrEqual(t, len(results), 3)
			} else {
				require.Len(t, results, operationCount)
			}
			for range operationCount {
				require.NoError(t, <-results)
			}
		})
	}
}

func TestSlowLookupDefersAnOperationOnlySoonAfterAnOutage(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		client := h.newQuietClient(2000)
		isPaced := func(lookupLatency time.Duration, hasLackedLeader bool) bool {
			return client.PaceOperation(ctx, sched.System.Now()-lookupLatency, hasLackedLeader)
		}
		require.False(t, isPaced(5*time.Second, false))
		require.False(t, isPaced(time.Second, true))
		require.True(t, isPaced(5*time.Second, true))
		require.True(t, isPaced(time.Second, false))
		require.False(t, isPaced(time.Millisecond, false))
		time.Sleep(time.Minute)
		require.False(t, isPaced(time.Second, false))
	})
}

// congestedPool is a fakePool whose handshakes take a second.
type congestedPool struct{ *fakePool }

func (congestedPool) GetHandshakeDelay() time.Duration { return time.Second }

func TestGetOpensNoConnectionWhileHandshakesAreSlow(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		setFault(blocklayer.Fault{Delay: time.Second}, h.Servers...)
		for _, connected := range h.GetRoute(pointer.ID.Partition).Members {
			pool := congestedPool{&fakePool{Caller: h, connectionCount: 1, connectedAddress: connected.Address}}
			require.NoError(t, getBlock(h.newClientAmong(2000, pool), pointer))
			require.Equal(t, connected.Address, pool.lastGetAddress)
		}
	})
}

func TestSlowGetDefersOperationsOnlyOfANewClientWithSlowHandshakes(t *testing.T) {
	for _, test := range []struct {
		clientCount                   uint64
		age, latency                  time.Duration
		hasSlowHandshakes, isDeferred bool
	}{
		{2000, time.Second, time.Second, true, true},
		{2000, time.Second, time.Second, false, false},
		{2000, time.Second, 0, true, false},
		{2000, time.Minute, time.Second, true, false},
		{10, time.Second, time.Second, true, false},
	} {
		runOnCluster(t, 3, func(t *testing.T, h *harness) {
			var caller rpc.Caller = h
			if test.hasSlowHandshakes {
				caller = congestedPool{&fakePool{Caller: h}}
			}
			pointer, client := h.putBlocks(1)[0], h.newClientAmong(test.clientCount, caller)
			setFault(blocklayer.Fault{Delay: test.latency}, h.Servers...)
			time.Sleep(test.age)
			require.False(t, client.DeferOperation(ctx))
			require.NoError(t, getBlock(client, pointer))
			start := time.Now()
			require.Equal(t, test.isDeferred, client.DeferOperation(ctx))
			require.Equal(t, test.isDeferred, time.Since(start) >= time.Second)
			require.False(t, client.DeferOperation(ctx))
		})
	}
}

func TestBacklogDrainsQuicklyAtTheUsualLatency(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		client := h.newQuietClient(2000)
		var operations sync.WaitGroup
		outageStart, start := sched.System.Now()-3*time.Second, time.Now()
		for range 200 {
			client.RecordLookup(outageStart)
			operations.Go(func() {
				client.PaceOperation(ctx, outageStart, true)
				client.RecordLookup(sched.System.Now() - 5*time.Millisecond)
			})
			synctest.Wait()
		}
		operations.Wait()
		require.Less(t, time.Since(start), 150*time.Second)
	})
}

// idlePool is a fakePool whose handshakes are fast.
type idlePool struct {
	*fakePool
	pingCount atomic.Int64
}

func (*idlePool) GetHandshakeDelay() time.Duration { return 0 }

func (p *idlePool) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.Ping.Descriptor {
		p.pingCount.Add(1)
	}
	return p.fakePool.Call(ctx, address, method, body, payload)
}

func TestGetOpensNoConnectionSoonAfterAnOutage(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		for _, connected := range h.GetRoute(pointer.ID.Partition).Members {
			pool := &idlePool{fakePool: &fakePool{Caller: h, connectionCount: 1, connectedAddress: connected.Address}}
			client := h.newClientAmong(2000, pool)
			require.True(t, client.PaceOperation(ctx, sched.System.Now()-5*time.Second, true))
			require.NoError(t, getBlock(client, pointer))
			require.Equal(t, connected.Address, pool.lastGetAddress)
		}
	})
}

func TestOutageOfAllServersCausesFewRetriesAndProbes(t *testing.T) {
	runOnCluster(t, 12, func(t *testing.T, h *harness) {
		pool := &idlePool{fakePool: &fakePool{Caller: h}}
		client := h.newClientAmong(2000, pool)
		upload := blocklayer.NewUpload(client, 2)
		setFault(blocklayer.Fault{Err: errcode.Unreachable}, h.Servers...)
		time.AfterFunc(20*time.Second, func() { setFault(blocklayer.Fault{}, h.Servers...) })
		_, err := putBlock(upload, "content")
		require.NoError(t, err)
		require.Less(t, client.Statistics().RewriteCount, uint64(300))
		time.Sleep(time.Minute)
		pool.pingCount.Store(0)
		for range 100 {
			_, err := putBlock(upload, "content")
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		require.EqualValues(t, 1, pool.pingCount.Load())
	})
}
