package space_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestFirstRequestGetsTheHourlyEstimateWithinItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		initial, err := settings.New(nil)
		require.NoError(t, err)
		cluster := memorycluster.New(memorycluster.Options{Settings: initial, UsesPlacement: true, Blocks: blocklayer.Options{
			RunServer: func(ctx context.Context, server *blockserver.Server) { server.Run(ctx) },
		}})
		defer cluster.Close()
		for range 3 {
			cluster.AddServer(storetest.NewDisk(), 1<<30).Start()
		}
		time.Sleep(61 * time.Minute)
		cluster.SetInterceptor(func(
			ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if request.Method == protocol.SampleBlocks.Descriptor {
				_ = sched.Sleep(ctx, sched.System, 3*time.Second)
			}
			return deliver()
		})
		startTime := time.Now()
		shares, err := protocol.GetSpaceShares.Call(t.Context(), cluster, blocklayer.CatalogAddress,
			&protocol.GetSpaceSharesRequest{Path: "/", MaxWait: int64(500 * time.Millisecond)})
		require.NoError(t, err)
		require.Equal(t, 500*time.Millisecond, time.Since(startTime))
		require.True(t, shares.IsMeasuring)
		require.Zero(t, shares.Margin)
		require.InDelta(t, time.Minute, shares.Age, float64(time.Second))
	})
}
