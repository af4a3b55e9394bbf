package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestServerIsNotReadyBeforeItHasJoinedItsPartitions(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		allow := c.refuseCalls(protocol.ListPartition.Descriptor, nil)
		added := c.addServer(1 << 30)
		time.Sleep(time.Second)
		c.drainServer(c.Servers[0])
		time.Sleep(quiescenceDelay)
		require.ErrorContains(t, added.Services.Repair.CheckReadiness(), "has not been synced")
		allow()
		c.waitUntil("the server is ready", func() bool { return added.Services.Repair.CheckReadiness() == nil })
	})
}
