package server_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func runCluster(t *testing.T, assignments []string, test func(*testing.T, *memorycluster.Cluster)) {
	initial, err := settings.New(assignments)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		cluster := memorycluster.New(memorycluster.Options{
			Settings: initial, UsesPlacement: true,
			Blocks: blocklayer.Options{RunServer: func(ctx context.Context, server *blockserver.Server) { server.Run(ctx) }},
		})
		defer cluster.Close()
		for range 4 {
			cluster.AddServer(storetest.NewUncrashableDisk(), 0).Start()
		}
		time.Sleep(4500 * time.Millisecond) // No term may reach the 5 s of the GC warm-up, or end together with an epoch.
		test(t, cluster)
	})
}

func formatAlerts(t *testing.T, cluster *memorycluster.Cluster) string {
	status, err := cluster.Leader.GetStatus(t.Context(), &protocol.Empty{})
	require.NoError(t, err)
	return fmt.Sprint(status.Alerts)
}

func TestNewLeaderReportsOnlySilentServersAsDown(t *testing.T) {
	runCluster(t, nil, func(t *testing.T, cluster *memorycluster.Cluster) {
		cluster.RestartTerm()
		require.NotContains(t, formatAlerts(t, cluster), "block_server_down")

		cluster.Servers[0].Stop()
		cluster.RestartTerm()
		startTime := time.Now()
		require.Contains(t, formatAlerts(t, cluster), "block_server_down")
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestTermsShorterThanAnEpochAdvanceItAndRaiseTheStallAlert(t *testing.T) {
	assignments := []string{"epoch_interval=10s", "cycle_interval=10s", "grace_period=10s"}
	runCluster(t, assignments, func(t *testing.T, cluster *memorycluster.Cluster) {
		for range 25 {
			cluster.RestartTerm()
			time.Sleep(4 * time.Second)
		}
		const expectedMessage = "no garbage collection cycle has completed for 1m40s"
		require.Contains(t, formatAlerts(t, cluster), expectedMessage)

		cluster.StopLeader()
		time.Sleep(time.Minute)
		cluster.RestartTerm()
		require.Contains(t, formatAlerts(t, cluster), expectedMessage, "time without a leader ended an epoch")
	})
}
