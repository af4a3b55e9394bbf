package proxy_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// countProxiedLookups sends lookupCount lookups, interval apart. It returns how many have reached the proxy.
func (c *cluster) countProxiedLookups(client *catalogclient.Client, lookupCount int, interval time.Duration) int {
	for range lookupCount {
		_, err := c.lookUp(client, "/file")
		require.NoError(c.t, err)
		time.Sleep(interval)
	}
	return c.takeCallCount(protocol.Lookup.Descriptor, "proxy-1")
}

func TestOnlyABusyClientAmongFewBypassesItsProxy(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		for _, step := range []struct {
			clientCount   uint64
			interval      time.Duration
			expectedCount int
		}{{16, 0, 0}, {16, 30 * time.Millisecond, 100}, {65, 0, 100}, {0, 0, 100}} {
			client := c.newClient("artist")
			client.ObserveClientCount(step.clientCount)
			c.countProxiedLookups(client, 300, step.interval)
			require.Equal(t, step.expectedCount, c.countProxiedLookups(client, 100, step.interval), "%+v", step)
			require.NoError(t, c.commit(client, 1))
			require.Equal(t, step.expectedCount/100, c.takeCallCount(protocol.Commit.Descriptor, "proxy-1"), "%+v", step)
		}
	})
}

func TestBusyClientThatIsCutOffFromTheReplicasReturnsToItsProxy(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		client := c.newClient("artist")
		client.ObserveClientCount(16)
		c.countProxiedLookups(client, 300, 0)
		c.cutLinks(func(source, destination string) bool {
			return source == "artist" && slices.Contains(replicaAddresses, destination)
		})
		start := time.Now()
		require.Equal(t, 100, c.countProxiedLookups(client, 100, 0))
		require.NoError(t, c.commit(client, 1))
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestBypassingCommitWithoutAnAnswerIsNeverReportedAsRefused(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		client := c.newClient("artist")
		client.ObserveClientCount(16)
		c.serveCommit = func(ctx context.Context, _ *protocol.CommitRequest) (*protocol.CommitResult, error) {
			if _, isForwarded := rpc.GetProxy(ctx); isForwarded {
				return nil, errcode.PermissionDenied
			}
			return nil, errcode.OutcomeUnknown
		}
		c.countProxiedLookups(client, 300, 0)
		require.ErrorIs(t, c.commit(client, 1), errcode.OutcomeUnknown)
		require.Equal(t, 1, c.takeCallCount(protocol.Commit.Descriptor, "proxy-1"))
	})
}
