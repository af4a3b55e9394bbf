package store_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/cputime"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	benchmarkStoreCount = 6
	benchmarkCapacity   = 1 << 40
)

// runOnStores runs operation b.N times from 8 goroutines per CPU, spread over six stores on one file system.
func runOnStores(b *testing.B, prepare func(*fixture), operation func(f *fixture, number uint64) error) {
	var stores [benchmarkStoreCount]*fixture
	for position := range stores {
		stores[position] = newDiskFixture(b, benchmarkCapacity)
		prepare(stores[position])
	}
	var operationCount atomic.Uint64
	b.SetParallelism(8)
	b.ReportAllocs()
	b.ResetTimer()
	start := cputime.Read()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			number := operationCount.Add(1)
			if err := operation(stores[number%benchmarkStoreCount], number); err != nil {
				b.Error(err)
			}
		}
	})
	b.StopTimer()
	b.ReportMetric(float64(cputime.Read()-start)/float64(b.N), "cpu-ns/op")
}

// newPublishBlocks returns the data blocks and tree nodes of one publish.
func newPublishBlocks() []store.Block {
	return slices.Concat(newBlocks(1, 4, 64<<10), newBlocks(1, 3, 10<<10))
}

func countContentBytes(blocks []store.Block) (size int64) {
	for _, entry := range blocks {
		size += int64(len(entry.Data))
	}
	return size
}

// assignTransaction returns the content of template under the IDs of transaction.
func assignTransaction(template []store.Block, transaction block.TransactionID) []store.Block {
	blocks := slices.Clone(template)
	for sequence := range blocks {
		blocks[sequence].Pointer.ID = newKey(1, 1, transaction, uint32(sequence)).ID
	}
	return blocks
}

func BenchmarkPut(b *testing.B) {
	for name, template := range map[string][]store.Block{
		"publish": newPublishBlocks(),
		"4MiB":    newBlocks(1, 1, 4<<20),
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(countContentBytes(template))
			runOnStores(b, func(*fixture) {}, func(f *fixture, number uint64) error {
				return f.Put(1, generation, assignTransaction(template, block.TransactionID(number)))
			})
		})
	}
}

func BenchmarkCachedGet(b *testing.B) {
	blocks := newBlocks(1, 1024, 64<<10)
	b.SetBytes(64 << 10)
	runOnStores(b, func(f *fixture) {
		f.putBlocks(blocks, 64)
		require.NoError(b, f.Flush())
		f.requireReadable(blocks...)
	}, func(f *fixture, _ uint64) error {
		return f.CheckBlock(1, blocks[rand.IntN(len(blocks))].Pointer)
	})
}

// BenchmarkFullPass sweeps b.N rows, of which half are dead.
func BenchmarkFullPass(b *testing.B) {
	f := newDiskFixture(b, benchmarkCapacity)
	blocks := newBlocks(1, b.N, 1)
	f.putBlocks(blocks, 10000)
	live := selectBlocks(blocks, 2)
	b.ResetTimer()
	f.sweepPartition(newFullPass(1, 2), live)
	require.NoError(b, f.Flush())
	b.StopTimer()
}
