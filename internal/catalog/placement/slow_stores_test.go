package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowStoreIsComparedWithItsPeers(t *testing.T) {
	const hardDisk, flash = 52 * time.Millisecond, time.Millisecond
	for name, test := range map[string]struct {
		peerServiceTime, serviceTime, minPutLatency time.Duration
		expectedAlertCount                          int
	}{
		"hard disk without uploads":  {hardDisk, 3 * hardDisk, 0, 1},
		"busy hard disk":             {hardDisk, 2 * hardDisk, 8 * hardDisk, 0},
		"hard disks that are alike":  {5 * hardDisk, 5 * hardDisk, 0, 0},
		"flash that is still fast":   {flash, 20 * flash, 20 * flash, 0},
		"flash whose syncs are slow": {flash, 20 * flash, 500 * time.Millisecond, 1},
	} {
		h := newHarness(t, 4, 1)
		for _, request := range h.requests {
			request.Usage[0].ServiceTime = int64(test.peerServiceTime)
		}
		usage := h.requests[2].Usage[0]
		usage.ServiceTime, usage.MinPutLatency, usage.Directory = int64(test.serviceTime), int64(test.minPutLatency), "/disk"
		h.sendHeartbeats()
		status := h.getStatus()
		require.True(t, status.Healthy, name)
		require.Len(t, status.Alerts, test.expectedAlertCount, name)
		for _, alert := range status.Alerts {
			require.Equal(t, "store_slow", alert.Name, name)
			require.Contains(t, alert.Message, `in "/disk" on block server "server-2"`, name)
		}
	}
}
