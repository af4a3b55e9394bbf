package diskqueue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

func TestQueuedPutIsRefusedASecondAfterTheDiskHangs(t *testing.T) {
	for _, hungClass := range []diskqueue.Class{diskqueue.Read, diskqueue.Put} {
		runDevice(t, 1, time.Hour, func(t *testing.T, d *device) {
			startTime, cost := time.Now(), diskqueue.Cost{Seeks: 1}
			queued, err := d.Admit(diskqueue.Request{Class: diskqueue.Put, Cost: cost})
			require.NoError(t, err)
			defer queued.Release()
			if hungClass == diskqueue.Read {
				d.startWorkers(400, diskqueue.Read, "farm", cost)
			} else {
				hung, err := d.Admit(diskqueue.Request{Class: diskqueue.Put, Cost: cost})
				require.NoError(t, err)
				defer hung.Release()
				_, err = hung.WaitToWrite(d.ctx, "hung")
				require.NoError(t, err)
			}
			time.Sleep(300 * time.Millisecond)
			_, err = queued.WaitToWrite(d.ctx, "queued")
			require.ErrorIs(t, err, errcode.Overloaded)
			require.Equal(t, time.Second, time.Since(startTime))
		})
	}
}
