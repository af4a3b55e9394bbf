// Package harddisk_test loads the hard disk cluster in virtual time: six block servers with one modelled disk each, on
// a network without delay.
package harddisk_test

import (
	"context"
	"flag"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/cli/bench"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var (
	serverCount      = flag.Int("servers", 6, "number of block servers")
	cycleInterval    = flag.Duration("cycle-interval", 2*time.Second, "time between garbage collection cycles")
	diskTiB          = flag.Int64("disk-tib", 1, "capacity of each disk, from which the size of its segments follows")
	replicasPerStore = flag.Int("replicas-per-store", 0, "mean number of partitions on a disk, if not the default")
)

type cluster struct {
	*memorycluster.Cluster
	t *testing.T
	// duration is that of the load.
	duration time.Duration
}

// runCluster calls test with a cluster that reclaims garbage within 30 seconds.
func runCluster(t *testing.T, test func(*testing.T, *cluster)) {
	runSizedCluster(t, *serverCount, test)
}

func runSizedCluster(t *testing.T, serverCount int, test func(*testing.T, *cluster)) {
	initial, err := settings.New([]string{
		"epoch_interval=500ms", "lease_ttl=5s", "retention=2s", "grace_period=2s",
		"cycle_interval=" + cycleInterval.String(),
	})
	require.NoError(t, err)
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, duration: *duration, Cluster: memorycluster.New(memorycluster.Options{
			Settings: initial, UsesPlacement: true,
			ConfigureCatalog: func(options *catalogserver.Options) { options.ReplicasPerStore = *replicasPerStore },
			Blocks: blocklayer.Options{
				HasHardDisks: true, Directory: directory,
				RunServer: func(ctx context.Context, server *blockserver.Server) { server.Run(ctx) },
			},
		})}
		defer c.Close()
		for range serverCount {
			c.AddServer(nil, *diskTiB<<40).Start()
		}
		time.Sleep(15 * time.Second) // Placement creates the partitions.
		test(t, c)
	})
}

// runStudio offers rate publishes per second, and the proportional reads, from startTime.
func (c *cluster) runStudio(user string, rate float64, startTime time.Time, options ...cowstore.Option) load.Report {
	return c.runBench(user, newStudioOptions(rate, startTime, c.duration), options...)
}

func newStudioOptions(rate float64, startTime time.Time, duration time.Duration) bench.Options {
	return bench.Options{
		Options:  load.Options{Duration: duration, Rate: rate, Concurrency: 1},
		Workload: "studio", ClientCount: 32, StartTime: startTime,
	}
}

func (c *cluster) runBench(user string, workload bench.Options, options ...cowstore.Option) load.Report {
	peer, err := accesstest.AddWriter(c.Leader.Database, user)
	assert.NoError(c.t, err)
	options = append(options, cowstore.WithRuntime(c.Scheduler, c.NewCaller(peer)), cowstore.WithCacheSize(0))
	workload.Seed, workload.FileSize, workload.OnLoadStarted = *seed, *fileMiB<<20, func() {}
	workload.Dial = func(ctx context.Context) (*cowstore.Client, error) {
		return cowstore.Dial(ctx, cowstore.Config{Catalogs: []string{blocklayer.CatalogAddress}}, options...)
	}
	report, err := bench.Run(c.t.Context(), workload)
	assert.NoError(c.t, err)
	assert.Zero(c.t, report.MismatchCount)
	c.t.Logf("%s: publishes/s=%.2f p50/p99_ms=%.0f/%.0f reads/s=%.1f p50/p99_ms=%.0f/%.0f errors=%d %q", user,
		report.PublishesPerSecond, report.PublishP50Milliseconds, report.PublishP99Milliseconds, report.ReadsPerSecond,
		report.ReadP50Milliseconds, report.ReadP99Milliseconds, report.ErrorCount,
		report.ErrorSamples[:min(1, len(report.ErrorSamples))])
	return report
}

// sumDiskSeconds returns the time that the disks have spent on each activity.
func (c *cluster) sumDiskSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for _, server := range c.Servers {
		disk, work := server.HardDisk.GetStatistics(), server.Store.Statistics()
		seconds["busy"] += disk.BusyTime.Seconds()
		for cause, count := range map[string]int64{
			"seeks": disk.SeekCount, "seeks_read": disk.ReadSeekCount, "seeks_write": disk.WriteSeekCount,
			"seeks_journal": disk.JournalSeekCount, "seeks_hole": disk.HoleCount,
		} {
			seconds[cause] += float64(count) * diskmodel.SeekTime.Seconds()
		}
		seconds["read_transfer"] += float64(work.ReadBytes) / diskmodel.BytesPerSecond
		seconds["put_transfer"] += float64(work.PutBytes) / diskmodel.BytesPerSecond
		seconds["compaction_transfer"] += 2 * float64(work.CompactedBytes) / diskmodel.BytesPerSecond
		for class, statistics := range server.Store.GetQueue().GetStatistics() {
			seconds["class_"+diskqueue.Class(class).String()] += statistics.BusyTime.Seconds()
		}
	}
	return seconds
}

// logUtilization logs the use of the disks during the load that begins at startTime.
func (c *cluster) logUtilization(startTime time.Time) {
	time.Sleep(time.Until(startTime))
	before := c.sumDiskSeconds()
	time.Sleep(c.duration)
	percentages := map[string]float64{}
	for activity, seconds := range c.sumDiskSeconds() {
		secondsPerDisk := (seconds - before[activity]) / float64(len(c.Servers))
		percentages[activity] = math.Round(1000*secondsPerDisk/c.duration.Seconds()) / 10
	}
	c.t.Log("percent of disk time:", percentages)
}
