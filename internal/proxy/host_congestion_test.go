package proxy_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// An operation is a lookup and four more round trips to the proxy, whose link carries 1,000 of them a second. For four
// seconds twice as many are offered.
func TestSaturatedProxyKeepsAdmittedOperationsFast(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const capacity, packetsPerOperation, clientCount, seconds = 1000, 12, 200, 4
		c.update(func() { c.packetTime = time.Second / capacity / packetsPerOperation })
		var clients []*catalogclient.Client
		for range clientCount {
			clients = append(clients, c.newClient("artist"))
		}
		c.runLookups(clients[0], 2*time.Second)
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var operations sync.WaitGroup
		var timelyCount atomic.Int64
		for index := range 2 * capacity * seconds {
			operations.Go(func() {
				client, start := clients[index%clientCount], time.Now()
				_, err := catalogclient.Call(ctx, client, protocol.Lookup, &protocol.LookupRequest{Path: fmt.Sprint("/", index)})
				for step := 0; step < 4 && err == nil; step++ {
					_, err = protocol.Ping.Call(ctx, client.GetHedgingCaller(), "proxy-1", &protocol.Empty{})
				}
				if err == nil && time.Since(start) < 200*time.Millisecond && index >= 2*capacity*seconds/2 {
					timelyCount.Add(1)
				}
			})
			time.Sleep(time.Second / capacity / 2)
		}
		time.Sleep(200 * time.Millisecond)
		cancel()
		operations.Wait()
		require.Greater(t, timelyCount.Load(), int64(capacity*seconds/2/3))
	})
}

// The link's delay is above the target for most of each period, and keeps varying after the last lookup.
func TestIdleProxyStopsSamplingAJitteryLink(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		varyDelay := func(duration time.Duration) {
			for start := time.Now(); time.Since(start) < duration; {
				c.update(func() { c.packetTime = 0 })
				time.Sleep(100 * time.Millisecond)
				c.update(func() { c.packetTime = 6 * time.Millisecond })
				time.Sleep(400 * time.Millisecond)
			}
		}
		client := c.newClient("artist")
		c.runLookups(client, 3*time.Second)
		for range 10 {
			_, err := c.lookUp(client, "/file")
			require.NoError(t, err)
			varyDelay(time.Second)
		}
		varyDelay(5 * time.Second)
		require.Positive(t, c.takeCallCount(protocol.Ping.Descriptor, replicaAddresses...))
		varyDelay(time.Minute)
		require.Zero(t, c.takeCallCount(protocol.Ping.Descriptor, replicaAddresses...))
		c.update(func() { c.packetTime = 0 })
		time.Sleep(time.Second)
	})
}
