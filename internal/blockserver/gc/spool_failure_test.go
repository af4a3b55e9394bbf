package gc_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// spoolFixture is a cluster in which server has its active spool on a second store, which holds no replica.
type spoolFixture struct {
	*gctest.Cluster
	server     *gctest.Server
	spoolDisk  *storetest.Disk
	spoolStore *store.Store
}

func runWithSpoolStore(t *testing.T, test func(*testing.T, spoolFixture)) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"grace_period=1m"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		disk := storetest.NewDisk()
		fixture := spoolFixture{cluster, cluster.Servers[0], disk, storetest.Open(t, disk, 100)}
		fixture.restartServer()
		test(t, fixture)
	})
}

func (f spoolFixture) restartServer() {
	f.server.Stop()
	f.server.Start(f.spoolStore)
}

// markGarbage returns a cycle that has garbage, and is marked but not yet released.
func (f spoolFixture) markGarbage() uint64 {
	garbage := createGarbage(f.Cluster)
	cycle := f.RequestCycle()
	time.Sleep(30 * time.Second)
	f.RequireBlocks(garbage)
	return cycle
}

func listSpoolFiles(t *testing.T, owner *store.Store) []string {
	fileSystem, directory := owner.GetDirectory()
	names, err := fileSystem.List(fileSystem.PathJoin(directory, "spool"))
	require.NoError(t, err)
	return names
}

func TestSweepContinuesAfterSpoolDiskReturnsErrors(t *testing.T) {
	runWithSpoolStore(t, func(t *testing.T, fixture spoolFixture) {
		cycle := fixture.markGarbage()
		fixture.spoolDisk.SetFault(func(storetest.Operation) error { return syscall.EIO })
		fixture.WaitForSweep(cycle)
		fixture.WaitForSweep(fixture.markGarbage())
		fixture.RequireBlocks()
		fixture.WaitUntil(func() bool { return len(listSpoolFiles(t, fixture.server.Store)) == 0 })
		require.NotEmpty(t, listSpoolFiles(t, fixture.spoolStore))

		// The restart activates the first spool again, while the cycle's results are in the second.
		cycle = fixture.markGarbage()
		fixture.spoolDisk.SetFault(func(storetest.Operation) error { return nil })
		fixture.restartServer()
		fixture.WaitForSweep(cycle)
		require.Equal(t, cycle, fixture.server.GetSweptCycle())
		fixture.RequireBlocks()
		fixture.WaitUntil(func() bool { return len(listSpoolFiles(t, fixture.spoolStore)) == 0 })
	})
}

func TestSweepContinuesAfterSpoolDiskHangs(t *testing.T) {
	runWithSpoolStore(t, func(t *testing.T, fixture spoolFixture) {
		cycle := fixture.markGarbage()
		require.NotEmpty(t, listSpoolFiles(t, fixture.spoolStore))
		resumed := make(chan struct{})
		defer close(resumed)
		fixture.spoolDisk.SetFault(func(storetest.Operation) error {
			<-resumed
			return nil
		})
		// After this sweep, the sweeper blocks in the deletion of its results.
		fixture.WaitForSweep(cycle)

		// The stall detector needs a pending operation of the store itself.
		go func() { _ = fixture.spoolStore.CreateReplicas(map[block.PartitionID]frontier.SweepState{100: {}}) }()
		fixture.WaitUntil(func() bool {
			fixture.spoolStore.CheckForStall()
			return fixture.spoolStore.Err() != nil
		})
		fixture.WaitForSweep(fixture.markGarbage())
		fixture.RequireBlocks()
	})
}

func TestSweepNeedsNoSpaceOnAnyDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		live := cluster.CreateFile("/live", 500)
		createGarbage(cluster)
		for _, server := range cluster.Servers {
			var writeCount atomic.Int64
			server.Disk.SetFault(func(operation storetest.Operation) error {
				if operation.Kind == storetest.Write && strings.Contains(operation.Path, "spool") && writeCount.Add(1) > 2 {
					return syscall.ENOSPC
				}
				return nil
			})
			defer func() { require.Greater(t, writeCount.Load(), int64(2)) }()
		}
		cluster.RunCycle()
		cluster.RequireBlocks(live)
	})
}
