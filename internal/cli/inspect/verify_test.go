package inspect_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func runCluster(t *testing.T, test func(*testing.T, *gctest.Cluster)) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"retention=1h"}}, test)
}

func newOptions(cluster *gctest.Cluster, path string, checkData bool) inspect.VerifyOptions {
	return inspect.VerifyOptions{
		Scheduler: sched.System, Catalog: cluster.Catalog, Caller: cluster.Caller, Path: path, CheckData: checkData,
	}
}

func verifyPath(t *testing.T, cluster *gctest.Cluster, path string, checkData bool) inspect.Report {
	report, err := inspect.Verify(t.Context(), newOptions(cluster, path, checkData))
	require.NoError(t, err)
	return report
}

// failCopies makes the first copyCount members report the block as corrupt.
func failCopies(cluster *gctest.Cluster, id block.ID, copyCount int) {
	cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
		for _, server := range cluster.ListMembers(id.Partition)[:copyCount] {
			var get protocol.GetBlockRequest
			if request.Destination == server.Address && proto.Unmarshal(request.Body, &get) == nil &&
				block.ReadID(get.Pointer) == id {
				return errcode.Corrupt
			}
		}
		return nil
	})
}

func TestLostBlockNamesEveryVersionThatHasIt(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		superseded := cluster.CreateFile("/show/a", 20)
		deleted := cluster.PatchFile(superseded, "/show/deleted/b", 1)
		current := cluster.PatchFile(superseded, "/show/z", 0)
		cluster.PatchFile(superseded, "/show/a", 20)
		cluster.PatchFile(superseded, "/elsewhere", 0)
		cluster.RemovePath("/show/deleted")
		keys := superseded.ListKeys()
		lastLeaf, lastDataBlock := keys[len(keys)-5], keys[len(keys)-1]
		for _, key := range []block.Key{lastLeaf, lastDataBlock} {
			failCopies(cluster, key.ID, block.ReplicaCount)
			report := verifyPath(t, cluster, "/show", false)
			require.EqualValues(t, 4, report.VersionCount)
			require.Len(t, report.Damaged, 3)
			for index, expected := range []gctest.File{superseded, deleted, current} {
				require.Equal(t, expected.Path, report.Damaged[index].Path)
				require.Equal(t, expected.Version, report.Damaged[index].Version)
				require.EqualValues(t, 1, report.Damaged[index].UnreadableBlockCount)
				require.Contains(t, report.Damaged[index].Reason, key.ID.String())
			}
		}
	})
}

func TestOnlyCheckDataReportsADamagedCopy(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		file := cluster.CreateFile("/file", 20)
		failCopies(cluster, file.Root.Pointer.ID, 2)
		require.Empty(t, verifyPath(t, cluster, "/file", false).Damaged)

		report := verifyPath(t, cluster, "/file", true)
		require.EqualValues(t, len(file.ListKeys()), report.BlockCount)
		require.EqualValues(t, 1, report.Damaged[0].DegradedBlockCount)
		require.Zero(t, report.Damaged[0].UnreadableBlockCount)
	})
}

func TestPagesListEveryVersionAndSharedBlocksAreCheckedOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		require.Zero(t, verifyPath(t, cluster, "/", false).VersionCount)
		file := cluster.CreateFile("/b/history", 20)
		cluster.CloneFile(file, "/a/x", 4080)
		for range 30 { // The first page ends within this history.
			cluster.PatchFile(file, file.Path, 0)
		}
		cluster.CloneFile(file, "/b/y", 3000)
		cluster.RemovePath("/b/y")
		cluster.CloneFile(file, "/b/y", 9000)
		cluster.CreateFile("/empty", 0)

		report := verifyPath(t, cluster, "/", true)
		require.Empty(t, report.Damaged)
		require.EqualValues(t, 1+4080+30+3000+9000+1, report.VersionCount)
		require.EqualValues(t, len(file.ListKeys()), report.BlockCount)

		_, err := inspect.Verify(t.Context(), newOptions(cluster, "/absent", false))
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestVersionCollectedDuringTheCheckIsNotDamaged(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4}, func(t *testing.T, cluster *gctest.Cluster) {
		file := cluster.CreateFile("/file", 20)
		collectFile := sync.OnceFunc(func() {
			cluster.PurgeFiles(file)
			cluster.RunCycle()
		})
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.CheckBlock.Descriptor {
				collectFile()
			}
			return nil
		})
		require.Empty(t, verifyPath(t, cluster, "/", false).Damaged)
		cluster.RequireBlocks()
	})
}

func TestCatalogOutageFailsTheCheckAndIsNoDamage(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.CreateFile("/file", 20)
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.GetRoutes.Descriptor {
				return errcode.NoQuorum
			}
			return nil
		})
		_, err := inspect.Verify(t.Context(), newOptions(cluster, "/", false))
		require.ErrorIs(t, err, errcode.NoQuorum)
	})
}
