package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// The lost machine has a twelfth of the data, and a twentieth of the space is free. So the repair can finish only in
// the space that garbage collection returns, and must leave enough for the uploads all along.
func TestClusterThatIs95PercentFullLosesAMachineWhileATenthIsDeleted(t *testing.T) {
	t.Parallel()
	const serverCount, capacity, fileCount, fileSize = 12, 64 << 20, 50, 4520 << 10
	// A store of this size keeps a sixteenth from uploads, and a real disk 0.4%.
	const usableBytes = serverCount * capacity / 16 * 15
	options := clustertest.NewOptions("repair_delay=1h", "block_size=16KiB")
	options.CatalogCount, options.BlockServerCount, options.Capacity = 1, serverCount, capacity
	cluster := clustertest.Start(t, options)
	content := clustertest.GenerateContent(fileSize)
	source := writeLocalFile(t, content)
	for index := range fileCount {
		cluster.MustRun(t, "put", source, fmt.Sprintf("/data/%d/%d", index%10, index))
	}
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes >= usableBytes/100*95 })
	finishStudio := cluster.StartStudio(t, "2", "128KiB")

	require.NoError(t, cluster.KillNode(t.Context(), firstServer))
	waitForCondition(t, func() bool { return cluster.Run(t, "server", "remove", firstServer, "--no-wait").ExitCode == 0 })
	cluster.WaitUntil(t, matchAlert("partitions_without_replacement"))
	cluster.MustRun(t, "rm", "-r", "/data/0")
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return status.Healthy && status.CapacityBytes == (serverCount-1)*capacity
	})
	finishStudio()
	cluster.MustRun(t, "verify", "--data", "/data")
	requireContent(t, cluster, content, "/data/1/1")
}
