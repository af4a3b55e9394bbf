package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// writeFullBlocks puts blockCount blocks of almost block_size into each partition.
func (c *cluster) writeFullBlocks(blockCount int) {
	for _, route := range c.listRoutes() {
		for range blockCount {
			require.NoError(c.t, c.putBlocks(route, c.newBlock(route.Partition, 63<<10)))
		}
	}
	time.Sleep(quiescenceDelay)
}

func (c *cluster) configureRepair(control *protocol.RepairControl) {
	_, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.ConfigureRepair, control)
	require.NoError(c.t, err)
	time.Sleep(2 * time.Second) // The next keepalive makes each server call the leader.
}

func (c *cluster) getRepairStatus() *protocol.RepairStatus {
	status, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.GetRepairStatus, &protocol.Empty{})
	require.NoError(c.t, err)
	return status
}

func (c *cluster) countCopiedBytes() (count int64) {
	for _, s := range c.listRunningServers() {
		count += s.Services.Repair.Statistics().CopiedBytes
	}
	return count
}

func TestRepairFollowsThePauseAndTheLimitOfTheCluster(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.writeFullBlocks(8)
		lostBytes := c.Servers[0].Store.Usage().LiveBytes
		c.configureRepair(&protocol.RepairControl{Paused: new(true)})
		c.stop(c.Servers[0])
		time.Sleep(quiescenceDelay)
		require.Equal(t, lostBytes, c.getRepairStatus().PostponedBytes)

		time.Sleep(repairDelay)
		c.RestartTerm()
		time.Sleep(quiescenceDelay)
		require.Zero(t, c.countCopiedBytes())
		require.Equal(t, lostBytes, c.getRepairStatus().Repair.RemainingBytes)
		require.Contains(t, c.listAlertNames(), "repair_paused")

		const limit, period = 512 << 10, 10 * time.Second
		c.configureRepair(&protocol.RepairControl{Paused: new(false), BytesPerSecond: new(int64(limit))})
		copiedBytes := c.countCopiedBytes()
		time.Sleep(period)
		require.InEpsilon(t, limit*period.Seconds(), c.countCopiedBytes()-copiedBytes, 0.1)
		progress := c.getRepairStatus().Repair
		require.InEpsilon(t, limit, progress.BytesPerSecond, 0.2)
		require.InEpsilon(t, lostBytes-c.countCopiedBytes(), progress.RemainingBytes, 0.1)

		c.configureRepair(&protocol.RepairControl{BytesPerSecond: new(int64(0))})
		require.Zero(t, c.getRepairStatus().Repair.RemainingBytes)
		c.requireThreeCopies()
	})
}

func TestPauseExemptsALastCopy(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.configureRepair(&protocol.RepairControl{Paused: new(true)})
		c.stop(c.listHolders(c.blocks[0])[:2]...)
		time.Sleep(repairDelay + quiescenceDelay)
		var copyCounts []int
		for _, written := range c.blocks {
			copyCounts = append(copyCounts, len(c.listHolders(written)))
		}
		require.Equal(t, 2, slices.Min(copyCounts))
	})
}

func TestDrainsAndRebalancingReportTheirRemainingBytes(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeFullBlocks(4)
		c.configureRepair(&protocol.RepairControl{Paused: new(true)})
		added := c.addServer(1 << 30)
		time.Sleep(quiescenceDelay)
		estimate := c.getRepairStatus().Rebalance.RemainingBytes
		require.Zero(t, c.countCopiedBytes())
		c.configureRepair(&protocol.RepairControl{Paused: new(false)})
		c.waitUntilStable()
		require.InEpsilon(t, c.countCopiedBytes(), estimate, 0.2)
		require.Zero(t, c.getRepairStatus().Rebalance.RemainingBytes)

		c.configureRepair(&protocol.RepairControl{BytesPerSecond: new(int64(256 << 10))})
		drainedBytes, copiedBytes := added.Store.Usage().LiveBytes, c.countCopiedBytes()
		c.drainServer(added)
		time.Sleep(quiescenceDelay)
		status := c.getRepairStatus()
		require.InEpsilon(t, drainedBytes-(c.countCopiedBytes()-copiedBytes), status.Drain.RemainingBytes, 0.1)
		require.Positive(t, status.Drain.BytesPerSecond)
		require.Zero(t, status.Repair.RemainingBytes+status.Repair.BytesPerSecond)
	})
}

func TestRepairBeginsWhenTheMaintenanceExpires(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		_, err := catalogclient.Call(t.Context(), c.catalog, protocol.SetMaintenance,
			&protocol.SetMaintenanceRequest{Name: c.Servers[0].Address, Duration: int64(3 * repairDelay)})
		require.NoError(t, err)
		c.stop(c.Servers[0])
		c.RestartTerm()
		time.Sleep(3 * repairDelay)
		require.Zero(t, c.countCopiedBytes())
		time.Sleep(repairDelay / 2)
		c.requireThreeCopies()
	})
}
