package cowstore_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// BenchmarkHotFile measures writers that each patch their own block of one file. An upload takes 2 ms, and the
// catalog's log takes no time.
func BenchmarkHotFile(b *testing.B) {
	for _, modeName := range []string{"merge", "rebase"} {
		for _, writerCount := range []int{1, 200} {
			b.Run(fmt.Sprintf("mode=%s/writers=%d", modeName, writerCount), func(b *testing.B) {
				cluster := clienttest.NewCluster()
				b.Cleanup(cluster.Close)
				cluster.Dial(b).PutFile("/a", clienttest.GenerateBlocks(0, 200))
				for _, server := range cluster.Servers {
					server.SetFault(blocklayer.Fault{Delay: 2 * time.Millisecond})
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

// BenchmarkPatchedClone clones the end of a chain of patched clones and patches it, without any delay.
func BenchmarkPatchedClone(b *testing.B) {
	for _, shape := range []struct{ blockCount, depth int }{{300, 1}, {300, 1000}, {3000, 1}} {
		b.Run(fmt.Sprintf("blocks=%d/depth=%d", shape.blockCount, shape.depth), func(b *testing.B) {
			cluster := clienttest.NewCluster()
			b.Cleanup(cluster.Close)
			client, content := cluster.Dial(b), slices.Clone(patchA)
			client.PutFile("/0", clienttest.GenerateBlocks(0, shape.blockCount))
			publishClone := func(source, number int) {
				_, err := client.Update(b.Context(), func(transaction *cowstore.Transaction) error {
					return transaction.Copy(fmt.Sprint("/", source), fmt.Sprint("/", number))
				})
				require.NoError(b, err)
				binary.BigEndian.PutUint64(content, uint64(number))
				client.CommitEdit(fmt.Sprint("/", number), number%shape.blockCount, content)
			}
			for source := range shape.depth {
				publishClone(source, source+1)
			}
			for number := shape.depth + 1; b.Loop(); number++ {
				publishClone(shape.depth, number)
			}
		})
	}
}
