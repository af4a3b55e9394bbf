package harddisk_test

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// The defaults keep the tests short. docs/internals/performance.md has the flags of the measurements.
var (
	rate        = flag.Float64("rate", 6, "offered publishes per second")
	farmRate    = flag.Float64("farm-rate", 15, "publishes per second of the user who overloads the cluster")
	duration    = flag.Duration("duration", 2*time.Second, "virtual duration of the load")
	fileMiB     = flag.Int64("file-mib", 32, "size of each file")
	repairDelay = flag.Duration("repair-delay", time.Second, "repair_delay after the loss of a server")
	seed        = flag.Uint64("seed", 1, "seed of the access pattern")
)

const failureDetectionDelay = 6 * time.Second

// chooseStartTime leaves time to create the files.
func chooseStartTime() time.Time { return time.Now().Add(time.Duration(8+*fileMiB/16) * time.Second) }

func requireWithinLimits(t *testing.T, report load.Report) {
	require.Zero(t, report.ErrorCount)
	require.Less(t, report.PublishP99Milliseconds, 3000.0)
	require.Less(t, report.ReadP99Milliseconds, 500.0)
}

// measureStudio runs studio beside tasks, which receive the time at which the load begins.
func (c *cluster) measureStudio(tasks ...func(startTime time.Time)) load.Report {
	startTime := chooseStartTime()
	var group sync.WaitGroup
	defer group.Wait()
	for _, task := range append(tasks, c.logUtilization) {
		group.Go(func() { task(startTime) })
	}
	return c.runStudio("artist", *rate, startTime)
}

func TestStudioStaysWithinLimits(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) { requireWithinLimits(t, c.measureStudio()) })
}

func TestOneUsersOverloadSparesAnotherUser(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		startTime := chooseStartTime()
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { c.logUtilization(startTime) })
		group.Go(func() { c.runStudio("farm", *farmRate, startTime, cowstore.WithTimeout(3*time.Second)) })
		time.Sleep(time.Until(startTime) / 2)
		require.Zero(t, c.runStudio("artist", 1, startTime).ErrorCount)
	})
}

func TestRepairProceedsUnderLoad(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.duration = max(c.duration, 6*time.Second)
		var copiedBytes int64
		report := c.measureStudio(func(startTime time.Time) {
			time.Sleep(time.Until(startTime) - failureDetectionDelay)
			c.Servers[0].Stop()
			time.Sleep(failureDetectionDelay)
			_, err := catalogclient.Call(t.Context(), c.NewCatalogClient(c.Caller, time.Minute), protocol.SetSettings,
				&protocol.SetSettingsRequest{Assignments: []string{"repair_delay=" + repairDelay.String()}})
			assert.NoError(t, err)
			before := c.sumCopiedBytes()
			time.Sleep(c.duration)
			copiedBytes = c.sumCopiedBytes() - before
			t.Logf("repair_mb/s=%.0f", float64(copiedBytes)/1e6/c.duration.Seconds())
		})
		require.Zero(t, report.ErrorCount)
		require.Positive(t, copiedBytes)
	})
}

// deliverUntilCancelled returns when ctx ends, as a call over a socket does, even if the handler cannot.
func deliverUntilCancelled(
	ctx context.Context, _ blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	var response rpc.Message
	var err error
	finished := make(chan struct{})
	go func() {
		response, err = deliver()
		close(finished)
	}()
	// The second wait advances the virtual clock, so deliver has copied the payload when it times out.
	if sched.System.Wait(ctx, finished, sched.NoTimeout) || sched.System.Wait(context.Background(), finished, 1) {
		return response, err
	}
	return rpc.Message{}, ctx.Err()
}

func TestHungDiskFailsNoOperation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		require.Zero(t, c.measureStudioWithHungDisk(deliverUntilCancelled).ErrorCount)
	})
}

func (c *cluster) sumCopiedBytes() (total int64) {
	for _, server := range c.Servers[1:] {
		total += server.Services.Repair.Statistics().CopiedBytes
	}
	return total
}
