//go:build measurements

package harddisk_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/bench"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var (
	writerCount = flag.Int("writers", 1, "number of clients that put files")
	gigabits    = flag.Float64("gigabits", 10, "speed of each host's uplink in Gbit/s")
)

// limitUplinks sends the request payloads of each host one at a time.
func (c *cluster) limitUplinks() {
	var links sync.Map
	c.SetInterceptor(func(
		_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
	) (rpc.Message, error) {
		time.Sleep(rand.N(time.Millisecond)) // Servers receive concurrent requests in different orders.
		if len(request.Payload) > 0 {
			link, _ := links.LoadOrStore(request.Source, make(chan struct{}, 1))
			link.(chan struct{}) <- struct{}{}
			for _, part := range request.Payload {
				time.Sleep(time.Duration(float64(8*len(part)) / *gigabits))
			}
			<-link.(chan struct{})
		}
		return deliver()
	})
}

func TestPutRate(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.limitUplinks()
		report := c.runBench("artist", bench.Options{
			Options:  load.Options{Duration: c.duration, Concurrency: *writerCount},
			Workload: "put", ClientCount: *writerCount,
		})
		t.Logf("MB/s=%.0f", report.BytesPerSecond/1e6)
		require.Zero(t, report.ErrorCount)
	})
}
