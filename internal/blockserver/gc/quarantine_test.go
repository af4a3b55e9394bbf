package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestQuarantineWaitsForAnOpenTransactionButNotForItsLease(t *testing.T) {
	options := gctest.Options{ServerCount: 3, Settings: []string{"lease_ttl=6s"}}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		client, err := cowstore.Dial(t.Context(), cowstore.Config{Catalogs: []string{gctest.CatalogAddress}},
			cowstore.WithRuntime(cluster.Scheduler, cluster.Caller))
		require.NoError(t, err)
		defer client.Close()
		transaction, err := client.Begin(t.Context())
		require.NoError(t, err)
		cluster.CreateFile("/file", 2)
		server := cluster.Servers[0]
		crashWithTail(t, server, []byte("torn write"))
		runCycles(cluster)
		require.True(t, server.Store.HasQuarantine())
		transaction.Abort()
		runCycles(cluster)
		require.False(t, server.Store.HasQuarantine())
	})
}

func TestLeaseOfAnEarlierReleaseKeepsTornWritesAndZeros(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 3}, func(t *testing.T, cluster *gctest.Cluster) {
		grant := gctest.CallCatalog(cluster, protocol.OpenLease, &protocol.ClientInfo{})
		gctest.CallCatalog(cluster, protocol.RenewLease,
			&protocol.RenewLeaseRequest{Lease: grant.Lease, Sequence: 1, ObservedEpoch: grant.Epoch})
		cluster.CreateFile("/file", 2)
		crashWithTail(t, cluster.Servers[0], make([]byte, 1<<20))
		crashWithTail(t, cluster.Servers[2], make([]byte, 1<<20+4096))
		crashWithTail(t, cluster.Servers[1], []byte("torn write"))
		runCycles(cluster)
		require.True(t, cluster.Servers[0].Store.HasQuarantine())
		require.True(t, cluster.Servers[1].Store.HasQuarantine())
		require.True(t, cluster.Servers[2].Store.HasQuarantine())
	})
}

// crashWithTail restarts server with tail appended to its first segment.
func crashWithTail(t *testing.T, server *gctest.Server, tail []byte) {
	const path = blocklayer.StoreDirectory + "/segments/0000000000000001.segment"
	server.Crash()
	content, err := storetest.ReadFile(server.Disk, path)
	require.NoError(t, err)
	require.NoError(t, storetest.OverwriteFile(server.Disk, path, int64(len(content)), tail))
	server.Start()
	require.True(t, server.Store.HasQuarantine())
}

func runCycles(cluster *gctest.Cluster) {
	for range 5 {
		cluster.RunCycle()
		time.Sleep(5 * time.Second)
	}
}
