package proxy_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// startFallback kills the only proxy of a sample of 10,000 clients, each of which then starts commitsPerClient commits.
func (c *cluster) startFallback(clientCount, commitsPerClient int) (calls *sync.WaitGroup) {
	var clients []*catalogclient.Client
	for range clientCount {
		client := c.newClient("artist")
		client.ObserveClientCount(10_000)
		require.NoError(c.t, c.commit(client, 0))
		clients = append(clients, client)
	}
	c.killNode("proxy-1")
	c.takeCallCount(protocol.Commit.Descriptor, replicaAddresses...)
	c.takeCallCount(protocol.Watch.Descriptor, replicaAddresses...)
	calls = new(sync.WaitGroup)
	for index := range clientCount * commitsPerClient {
		calls.Go(func() { assert.NoError(c.t, c.commit(clients[index%clientCount], 0)) })
	}
	return calls
}

func TestManyClientsTurnToTheReplicasGradually(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const clientCount, commitsPerClient = 300, 10
		start, calls := time.Now(), c.startFallback(clientCount, commitsPerClient)
		time.Sleep(time.Second)
		// A fifth is expected, and half of them is over ten standard deviations more.
		require.Less(t, c.takeCallCount(protocol.Commit.Descriptor, replicaAddresses...), clientCount*commitsPerClient/2)
		require.Less(t, c.takeCallCount(protocol.Watch.Descriptor, replicaAddresses...), clientCount)
		calls.Wait()
		require.Less(t, time.Since(start), 10*time.Second)
	})
}

// The proxy returns before the leader, as after a power loss.
func TestBacklogOfAnOutageGoesThroughTheRestartedProxy(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const clientCount, commitsPerClient = 300, 10
		calls := c.startFallback(clientCount, commitsPerClient)
		c.setLeader("")
		time.Sleep(10 * time.Second)
		require.Less(t, c.takeCallCount(protocol.GetSettings.Descriptor, replicaAddresses...), 4*clientCount)
		c.takeCallCount(protocol.Commit.Descriptor, "proxy-1")
		c.startProxy("proxy-1")
		time.Sleep(time.Second)
		c.setLeader("catalog-2")
		calls.Wait()
		require.Greater(t, c.takeCallCount(protocol.Commit.Descriptor, "proxy-1"), clientCount*commitsPerClient*3/4)
	})
}
