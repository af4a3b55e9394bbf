package gc_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestShortOutageOfEachWorkerSkipsNoFamily(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 3}, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.CreateFile("/file", 2)
		var outageEnds sync.Map
		cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
			if request.Method != protocol.ReadNodes.Descriptor {
				return nil
			}
			// The outage outlasts the first reads, which time out after 8 s.
			end, _ := outageEnds.LoadOrStore(request.Source, time.Now().Add(15*time.Second))
			if time.Now().After(end.(time.Time)) {
				return nil
			}
			<-ctx.Done()
			return errcode.NoResponse.Errorf("injected packet loss")
		})
		cycle := cluster.RequestCycle()
		cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle >= cycle })
		require.Zero(t, cluster.GetStatus().SkippedFamilyCount)
	})
}

// dropPackets makes every request from or to one of addresses time out.
func dropPackets(cluster *gctest.Cluster, addresses ...string) {
	cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
		if slices.Contains(addresses, request.Source) || slices.Contains(addresses, request.Destination) {
			<-ctx.Done()
			return errcode.NoResponse.Errorf("injected packet loss")
		}
		return nil
	})
}

func TestMarkDoesNotWaitForServersThatTheLeaderReportsDown(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 40, Settings: []string{"grace_period=1s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		for index := range 100 {
			cluster.CreateFile(fmt.Sprint("/file-", index), 20)
		}
		measureCycle := func() time.Duration {
			start, cycle := time.Now(), gctest.CallCatalog(cluster, protocol.RunGC, &protocol.RunGCRequest{Full: true}).Cycle
			cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle >= cycle })
			return time.Since(start)
		}
		healthy, silent := measureCycle(), []string{"server-10", "server-20", "server-30", "server-31"}
		dropPackets(cluster, silent...)
		time.Sleep(time.Minute)
		unreported := measureCycle()
		cluster.SetDownAddresses(silent)
		reported := measureCycle()
		t.Logf("virtual time of a cycle: healthy=%s unreported=%s reported=%s", healthy, unreported, reported)
		require.Less(t, reported, unreported)
		require.LessOrEqual(t, reported, healthy)
	})
}

func TestServerThatMissedCyclesSweepsFromItsPeersWithoutANewCycle(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, CanListPeers: true}, func(t *testing.T, cluster *gctest.Cluster) {
		createGarbage(cluster)
		file, pending := cluster.CreateFile("/file", 20), cluster.UploadFile(gctest.File{}, 20)
		cluster.Servers[3].Stop()
		cluster.RunCycle()
		cluster.RunCycle()
		cluster.Servers[3].Start()
		cluster.WaitForSweep(cluster.GetStatus().ReleasedCycle)
		cluster.RequireBlocks(file, pending)
		cluster.WaitUntil(func() bool { return len(cluster.GetStatus().Failures) == 0 })
	})
}
