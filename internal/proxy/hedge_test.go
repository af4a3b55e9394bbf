package proxy_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// delayingCaller adds the result of drawDelay to each request to a proxy.
type delayingCaller struct {
	rpc.Caller
	drawDelay func(address string) time.Duration
}

func (c delayingCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.Lookup.Descriptor && sched.Sleep(ctx, sched.System, c.drawDelay(address)) != nil {
		return rpc.Message{}, errcode.NoResponse
	}
	return c.Caller.Call(ctx, address, method, body, payload)
}

const (
	quietClientCount, quietLookupCount = 100, 100
	quietLookupInterval                = 100 * time.Millisecond
)

// runQuietClients returns the sorted latencies of their lookups, and the proxy that each client ends with.
func (c *cluster) runQuietClients(drawDelay func(address string) time.Duration) ([]time.Duration, []string) {
	var latencies []time.Duration
	var finalProxies []string
	var clients sync.WaitGroup
	for range quietClientCount {
		network := delayingCaller{&caller{c, rpc.Peer{Name: "artist"}, c.t.Context()}, drawDelay}
		client := catalogclient.New(sched.System, network, replicaAddresses, clientTimeout)
		client.UseProxies(c.proxies)
		clients.Go(func() {
			for range quietLookupCount {
				time.Sleep(quietLookupInterval)
				start := time.Now()
				if _, err := c.lookUp(client, "/file"); err != nil {
					c.t.Error(err)
				}
				c.update(func() { latencies = append(latencies, time.Since(start)) })
			}
			c.update(func() { finalProxies = append(finalProxies, client.GetProxy()) })
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	return latencies, finalProxies
}

func drawUsualDelay(string) time.Duration {
	return 10*time.Millisecond + time.Duration(rand.ExpFloat64()*float64(8*time.Millisecond))
}

func TestClientsLeaveSlowProxy(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *cluster) {
		slowAddress := c.proxies[0].Address
		latencies, finalProxies := c.runQuietClients(func(address string) time.Duration {
			if address == slowAddress {
				return 300 * time.Millisecond
			}
			return drawUsualDelay(address)
		})
		require.Less(t, latencies[len(latencies)*99/100], 100*time.Millisecond)
		require.NotContains(t, finalProxies, slowAddress)
	})
}

func TestHedgesAddFewRequestsWhenEveryProxyIsSlow(t *testing.T) {
	runCluster(t, 8, func(t *testing.T, c *cluster) {
		// The delay is outside the proxies, whose windows would add one of their own to the clients' bursts.
		var count int
		c.runQuietClients(func(string) time.Duration {
			c.update(func() { count++ })
			return 60 * time.Millisecond
		})
		require.Less(t, count, quietClientCount*quietLookupCount*11/10)
	})
}

// sheddingCaller refuses the lookups at the addresses for which isShedding holds.
type sheddingCaller struct {
	rpc.Caller
	isShedding func(address string) bool
}

func (c sheddingCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.Lookup.Descriptor && c.isShedding(address) {
		return rpc.Message{}, &errcode.Error{Code: errcode.Overloaded, RetryDelay: time.Second}
	}
	return c.Caller.Call(ctx, address, method, body, payload)
}

func TestClientLeavesSheddingProxyButObeysTheNextOne(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		var sheddingAddresses []string
		network := sheddingCaller{&caller{c, rpc.Peer{Name: "artist"}, t.Context()}, func(address string) bool {
			return slices.Contains(sheddingAddresses, address)
		}}
		client := catalogclient.New(sched.System, network, replicaAddresses, clientTimeout)
		client.UseProxies(c.proxies)
		measureLookup := func() time.Duration {
			start := time.Now()
			_, err := c.lookUp(client, "/file")
			require.NoError(t, err)
			return time.Since(start)
		}
		measureLookup()
		sheddingAddresses = append(sheddingAddresses, client.GetProxy())
		require.Less(t, measureLookup(), 200*time.Millisecond)
		require.NotContains(t, sheddingAddresses, client.GetProxy())
		sheddingAddresses = append(sheddingAddresses, client.GetProxy())
		require.Greater(t, measureLookup(), time.Second)
	})
}
