package harddisk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestOnlyTheSlowDiskIsNamed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.duration = max(c.duration, 4*time.Second)
		slowServers := map[string]bool{}
		c.Servers[0].HardDisk.SetSlowdown(5)
		c.measureStudio(func(startTime time.Time) {
			for ; time.Since(startTime) < c.duration; time.Sleep(500 * time.Millisecond) {
				list, err := protocol.ListStores.Call(t.Context(), c, blocklayer.CatalogAddress, &protocol.ListStoresRequest{})
				assert.NoError(t, err)
				for _, store := range list.GetStores() {
					if store.Slowness != "" {
						slowServers[store.Server] = true
					}
				}
			}
		})
		require.Equal(t, map[string]bool{c.Servers[0].Address: true}, slowServers)
	})
}
