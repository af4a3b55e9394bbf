package scale_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	followerUserCount   = 100
	followersPerShot    = 5
	followedWriterCount = 256
)

// followerBenchmark has users who may read /show, and an administrator's clients that commit there.
type followerBenchmark struct {
	b                *testing.B
	cluster          *clustertest.Cluster
	writers, readers []*cowstore.Client
	shotCount        int
}

// BenchmarkFollowers commits at 3,000 a second and at the highest rate, alternately without and with 10,000 followers
// of one shot each. No two followers have the same user and shot, so they share no feed.
func BenchmarkFollowers(b *testing.B) {
	options := clustertest.NewOptions("retention=1h", "epoch_interval=10s", "cycle_interval=1h")
	options.BlockServerCount = 3
	f := &followerBenchmark{b: b, cluster: clustertest.Start(b, options), shotCount: scaleCount(2000)}
	for index := range followerUserCount {
		name, path := fmt.Sprint("user-", index), filepath.Join(b.TempDir(), "user.toml")
		f.cluster.MustRun(b, "user", "add", name, "--output", path)
		f.cluster.MustRun(b, "grant", name, "read", "/show")
		configuration, err := cowstore.LoadConfig(path)
		require.NoError(b, err)
		reader, err := cowstore.Dial(b.Context(), configuration)
		require.NoError(b, err)
		defer reader.Close()
		f.readers = append(f.readers, reader)
	}
	for range 8 {
		f.writers = append(f.writers, f.cluster.Dial(b))
	}
	f.runWriters(0)
	for range 3 {
		for _, rate := range []int{3000, 0} {
			f.measureCommits(rate, 0)
			f.measureCommits(rate, f.shotCount*followersPerShot)
		}
	}
}

// runWriters returns the commits of each shot. A rate of 0 is unlimited.
func (f *followerBenchmark) runWriters(rate int) (commitCounts []int, latencies []time.Duration) {
	commitCounts, endTime := make([]int, f.shotCount), time.Now().Add(*loadDuration)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for index := range followedWriterCount {
		group.Go(func() {
			for dueTime := time.Now(); ; {
				if rate > 0 {
					dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * followedWriterCount * 1e9 / float64(rate)))
					time.Sleep(min(time.Until(dueTime), time.Until(endTime)))
				}
				shot, startTime := rand.IntN(f.shotCount), time.Now()
				if !startTime.Before(endTime) {
					return
				}
				_, err := f.writers[index%len(f.writers)].Update(f.b.Context(), func(transaction *cowstore.Transaction) error {
					return transaction.Symlink("target", fmt.Sprintf("/show/shot-%d/%x", shot, rand.Uint64()))
				})
				assert.NoError(f.b, err)
				mutex.Lock()
				commitCounts[shot]++
				latencies = append(latencies, time.Since(startTime))
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return commitCounts, latencies
}

// measureCommits also requires that each follower receives each commit of its shot once.
func (f *followerBenchmark) measureCommits(rate, followerCount int) {
	ctx, cancel := context.WithCancel(f.b.Context())
	cursor, err := f.writers[0].GetCursor(ctx, "/show")
	require.NoError(f.b, err)
	delays := make([][]time.Duration, followerCount)
	var group sync.WaitGroup
	for index := range followerCount {
		group.Go(func() {
			path := fmt.Sprint("/show/shot-", index/followersPerShot)
			options := cowstore.ChangeOptions{After: cursor, Follow: true}
			for change, err := range f.readers[index%followerUserCount].Changes(ctx, path, options) {
				if assert.True(f.b, err == nil || ctx.Err() != nil, err) && change.Type == cowstore.TypeSymlink {
					delays[index] = append(delays[index], time.Since(change.Time))
				}
			}
		})
	}
	time.Sleep(time.Second)
	startSeconds := f.readCPUSeconds()
	commitCounts, latencies := f.runWriters(rate)
	endSeconds := f.readCPUSeconds()
	time.Sleep(time.Second)
	cancel()
	group.Wait()
	for index := range followerCount {
		require.Len(f.b, delays[index], commitCounts[index/followersPerShot])
	}
	getCost := func(role string) float64 {
		return 1e6 * (endSeconds[role] - startSeconds[role]) / float64(len(latencies))
	}
	fmt.Printf("rate=%d followers=%d: %.0f commits/s in %s; CPU µs a commit: leader %.0f, other replicas %.0f, "+
		"proxies %.0f; delay %s\n",
		rate, followerCount, float64(len(latencies))/loadDuration.Seconds(), formatPercentiles(latencies),
		getCost("leader"), getCost("catalog"), getCost("proxy"), formatPercentiles(slices.Concat(delays...)))
}

// readCPUSeconds sums the CPU time by role.
func (f *followerBenchmark) readCPUSeconds() map[string]float64 {
	leader, secondsByRole := f.cluster.WaitUntilHealthy(f.b).Leader, map[string]float64{}
	nodes, err := f.cluster.ListNodes()
	require.NoError(f.b, err)
	for _, node := range nodes {
		if node.Name == leader {
			node.Role = "leader"
		}
		secondsByRole[node.Role] += readCounter(f.b, node, "process_cpu_seconds_total")
	}
	return secondsByRole
}

// formatPercentiles returns the median and the 99th percentile.
func formatPercentiles(durations []time.Duration) string {
	if len(durations) == 0 {
		return "-"
	}
	slices.Sort(durations)
	return fmt.Sprintf("%.1f/%.1f ms",
		durations[len(durations)/2].Seconds()*1e3, durations[len(durations)*99/100].Seconds()*1e3)
}
