package consensus_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/cputime"
)

// benchmarkLeader runs operation from closed-loop clients against three replicas in this process, over TCP.
func benchmarkLeader(b *testing.B, operation func(b *testing.B, leader *testReplica) error) {
	for _, clientCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			leader := startGroup(b, nil, 3, 0).waitForLeader()
			var startedCount, failureCount atomic.Int64
			var clients sync.WaitGroup
			startCPUTime := cputime.Read()
			b.ResetTimer()
			for range clientCount {
				clients.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if operation(b, leader) != nil {
							failureCount.Add(1)
						}
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			require.Zero(b, failureCount.Load())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
			b.ReportMetric(float64((cputime.Read()-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(leader.Statistics().SyncCount)/float64(b.N), "fsyncs/op")
		})
	}
}

func BenchmarkPropose(b *testing.B) {
	value := make([]byte, 200)
	benchmarkLeader(b, func(b *testing.B, leader *testReplica) error {
		_, err := leader.proposeValue(b.Context(), value)
		return err
	})
}

func BenchmarkReadBarrier(b *testing.B) {
	benchmarkLeader(b, func(b *testing.B, leader *testReplica) error { return leader.ReadBarrier(b.Context()) })
}

// BenchmarkFailover times the interval from a fault of the leader to the first commit of another replica.
func BenchmarkFailover(b *testing.B) {
	for _, syncDelay := range []time.Duration{0, 10 * time.Millisecond, 50 * time.Millisecond, 3 * time.Second} {
		name := "stopped"
		if syncDelay > 0 {
			name = "sync_delay=" + syncDelay.String()
		}
		b.Run(name, func(b *testing.B) {
			b.StopTimer()
			for range b.N {
				g := startGroup(b, nil, 3, 0)
				g.commitValues(100, 10)
				faulty := g.waitForLeader()
				b.StartTimer()
				if faulty.syncDelay.Store(int64(syncDelay)); syncDelay == 0 {
					faulty.stop()
				}
				for g.waitForLeader() == faulty {
					g.commitValues(1, 10)
				}
				g.commitValues(1, 10)
				b.StopTimer()
				faulty.syncDelay.Store(0)
			}
		})
	}
}
