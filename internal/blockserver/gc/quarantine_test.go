package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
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
		server.Crash()
		const path = blocklayer.StoreDirectory + "/segments/0000000000000001.segment"
		content, err := storetest.ReadFile(server.Disk, path)
		require.NoError(t, err)
		require.NoError(t, storetest.OverwriteFile(server.Disk, path, int64(len(content)), []byte("torn write")))
		server.Start()
		runCycles := func() {
			for range 5 {
				cluster.RunCycle()
				time.Sleep(5 * time.Second)
			}
		}
		runCycles()
		require.True(t, server.Store.HasQuarantine())
		transaction.Abort()
		runCycles()
		require.False(t, server.Store.HasQuarantine())
	})
}
