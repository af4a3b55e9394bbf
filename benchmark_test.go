package cowstore_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/internal/blockio/blockiotest"
	"github.com/timbrel-animation/cowstore/internal/clienttest"
)

// BenchmarkHotFile measures writers that each patch their own block of one file. An upload takes 2 ms, and the catalog's
// log takes no time.
func BenchmarkHotFile(b *testing.B) {
	for _, modeName := range []string{"merge", "rebase"} {
		for _, writerCount := range []int{1, 200} {
			b.Run(fmt.Sprintf("mode=%s/writers=%d", modeName, writerCount), func(b *testing.B) {
				cluster := clienttest.NewCluster()
				b.Cleanup(cluster.Close)
				cluster.Dial(b).PutFile("/a", clienttest.GenerateBlocks(0, 200))
				for _, server := range cluster.Blocks.Servers {
					server.SetFault(blockiotest.Fault{Delay: 2 * time.Millisecond})
				}
				var commitCount atomic.Uint64
				var group sync.WaitGroup
				b.ResetTimer()
				for index := range writerCount {
					client, content := cluster.Dial(b), slices.Clone(patchA)
					group.Go(func() {
						for number := commitCount.Add(1); number <= uint64(b.N); number = commitCount.Add(1) {
							binary.BigEndian.PutUint64(content, number)
							client.CommitEdit("/a", index, content, contentionModes[modeName])
						}
					})
				}
				group.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
			})
		}
	}
}
