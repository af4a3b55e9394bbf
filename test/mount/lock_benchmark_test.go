package mount_test

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

// BenchmarkCommitBesideSharedLocks measures the latency of a small publish while 16 clients open one other file up to
// 1,600 times a second, without and with a shared lock. Each iteration alternates the two, so both see the same noise.
func BenchmarkCommitBesideSharedLocks(b *testing.B) {
	m := newMount(b, startCluster(b, "epoch_interval=10s", "lease_ttl=15m", "grace_period=1h", "cycle_interval=1h"))
	m.putContent("cache", "content")
	ctx, cancel := context.WithCancel(b.Context())
	var usesLocks atomic.Bool
	var lockCount atomic.Int64
	var readers errgroup.Group
	for range 16 {
		client := m.cluster.Dial(b)
		readers.Go(func() error {
			for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
				file, err := client.Stat(b.Context(), m.root+"/cache")
				if err == nil && usesLocks.Load() {
					lock := client.NewLock(file, cowstore.LockOptions{})
					_, err = lock.TryAcquire(b.Context(), cowstore.LockShared, cowstore.Range{})
					err = cmp.Or(err, lock.Close())
					lockCount.Add(1)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	latencies, lockedDuration := map[bool][]time.Duration{}, time.Duration(0)
	for b.Loop() {
		for index := range 40 {
			isLocked, start := index >= 20, time.Now()
			usesLocks.Store(isLocked)
			m.putContent("scene", "content")
			latencies[isLocked] = append(latencies[isLocked], time.Since(start))
			if isLocked {
				lockedDuration += time.Since(start)
			}
		}
	}
	cancel()
	require.NoError(b, readers.Wait())
	for isLocked, name := range map[bool]string{false: "unlocked", true: "locked"} {
		sorted := slices.Sorted(slices.Values(latencies[isLocked]))
		b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), name+"-p50-us")
		b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), name+"-p99-us")
	}
	b.ReportMetric(float64(lockCount.Load())/lockedDuration.Seconds(), "locks/s")
}
