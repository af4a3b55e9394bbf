package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

func TestSpaceTrendIsNotDominatedBySweeps(t *testing.T) {
	const terabyte = 1e12
	var history []*placementpb.SpaceSample
	// Each day adds 24 TB. Between the sweeps, garbage adds 40 TB an hour.
	for hour := range int64(73) {
		history = append(history,
			&placementpb.SpaceSample{Time: hour * int64(time.Hour), StoredBytes: (hour + hour%2*40) * terabyte})
	}
	trend := fitSpaceTrend(history[:71], history[71])
	require.InEpsilon(t, 24*terabyte, trend.BytesPerDay, 0.05)
	require.EqualValues(t, 71*time.Hour, trend.Period)
}

func TestSpaceAlertFollowsTheDaysThatRemain(t *testing.T) {
	for _, test := range []struct {
		usedBytes, bytesPerDay int64
		period                 time.Duration
		isExpected             bool
	}{
		{950, 0, 72 * time.Hour, false},
		{950, 1, 72 * time.Hour, false},
		{950, 2, 72 * time.Hour, true},
		{980, 0, 72 * time.Hour, true},
		{500, 20, 72 * time.Hour, true},
		{500, 20, time.Hour, false},
		{950, 0, time.Hour, true},
	} {
		freeBytes := 1000 - test.usedBytes
		result := &summary{
			freeBytes: freeBytes,
			trend: &protocol.SpaceTrend{
				BytesPerDay: float64(test.bytesPerDay), Period: int64(test.period), FreeBytes: freeBytes,
			},
			servers: []*protocol.ServerInfo{
				{Registration: &protocol.ServerRegistration{}, Up: true, UsedBytes: test.usedBytes, CapacityBytes: 1000},
			},
		}
		alerts := result.listAlerts(settings.Default(), repairControl{})
		require.Equal(t, test.isExpected, alerts[0].Name == "cluster_nearly_full", "%+v", test)
	}
}
