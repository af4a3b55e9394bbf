package harddisk_test

import (
	"flag"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// It is off because runs are not deterministic, and the slowest of 200 took 2.65 s of the 3 s allowed. Turn it on over
// many seeds after a change to failover or the disk's queue (journal/bugs/bug-recorded-81-hung-disk-latency.md).
var checksHungDiskLatency = flag.Bool("hung-disk-latency", false, "require the usual latency limits beside a hung disk")

// addStores restarts every server with count more disks.
func (c *cluster) addStores(count int) {
	for _, server := range c.Servers {
		var stores []*store.Store
		for range count {
			disk := diskmodel.New(vfs.Default)
			opened, err := store.Open(store.Options{
				FS: disk, Directory: c.t.TempDir(), ClusterID: "test", Capacity: server.Capacity,
				Random: c.Scheduler, Scheduler: c.Scheduler,
			})
			require.NoError(c.t, err)
			c.t.Cleanup(func() {
				// Close waits for an abandoned read under a mutex, which would stop the virtual clock.
				disk.StopDelays()
				assert.NoError(c.t, opened.Close())
			})
			stores = append(stores, opened)
		}
		server.Stop()
		server.Start(stores...)
	}
	time.Sleep(20 * time.Second) // Placement creates the partitions.
}

func TestPutsLeaveHungDiskForAnotherOfTheSameServer(t *testing.T) {
	runSizedCluster(t, 3, func(t *testing.T, c *cluster) {
		c.addStores(1)
		report := c.measureStudioWithHungDisk(deliverUntilCancelled)
		require.Zero(t, report.ErrorCount)
		require.Less(t, report.ReadP99Milliseconds, float64(latencyLimits["read"].Milliseconds()))
		const queueTimeoutMilliseconds = 8000.0
		require.Less(t, report.PublishMaxMilliseconds, queueTimeoutMilliseconds)
		if *checksHungDiskLatency {
			requireWithinLimits(t, report)
		}
	})
}

// measureStudioWithHungDisk hangs the first server's first disk when the load begins.
func (c *cluster) measureStudioWithHungDisk(intercept blocklayer.Interceptor) load.Report {
	c.SetInterceptor(intercept)
	var resume func()
	defer func() { resume() }()
	return c.measureStudio(func(startTime time.Time) {
		time.Sleep(time.Until(startTime))
		resume = c.Servers[0].HardDisk.Hang()
	})
}
