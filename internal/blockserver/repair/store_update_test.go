package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

func TestHeartbeatsContinueWhileHungDiskRecordsLevel(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		disk, resumed := storetest.NewDisk(), make(chan struct{})
		hung := storetest.Open(t, disk, 99)
		defer close(resumed)
		disk.SetFault(func(storetest.Operation) error {
			<-resumed
			return nil
		})
		server := c.Servers[0]
		server.Stop()
		server.Start(hung)
		time.Sleep(time.Minute)
		require.Less(t, hung.GetLevel(), server.Store.GetLevel())
		require.NotContains(t, c.listAlertNames(), "block_server_down")
	})
}
