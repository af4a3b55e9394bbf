package gc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/protocol"
)

// Servers are cut off by the rack, so one timeout must make the worker look for the others at once.
func TestOneTimeoutMakesTheWorkerProbeEveryServer(t *testing.T) {
	const serverCount = 8
	gctest.Run(t, gctest.Options{ServerCount: serverCount}, func(t *testing.T, cluster *gctest.Cluster) {
		file := cluster.CreateFile("/file", 2)
		createGarbage(cluster)
		var readCount, probeCount atomic.Int64
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			switch {
			case request.Method != protocol.ReadNodes.Descriptor:
			case len(request.Body) == 0:
				probeCount.Add(1)
			case readCount.Add(1) == 1:
				time.Sleep(2 * time.Second)
				return errcode.Unreachable.Errorf("injected connection timeout")
			}
			return nil
		})
		cycle := cluster.RequestCycle()
		cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle >= cycle })
		require.EqualValues(t, serverCount-1, probeCount.Load())

		cluster.RunCycle()
		require.EqualValues(t, serverCount-1, probeCount.Load())
		cluster.RequireBlocks(file)
	})
}
