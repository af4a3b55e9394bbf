package mark

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	benchmarkCacheSize = 48 << 20
	benchmarkPageSize  = 8192
)

// newEncodingEnvironment encodes every key once for each replica, and discards the chunks.
func newEncodingEnvironment(b *testing.B) *testEnvironment {
	environment := newTestEnvironment(b)
	encoder := shardresult.Encoder{MaxChunkSize: 1 << 20, Send: func(context.Context, []byte) error { return nil }}
	environment.sendKeys = func(keys []block.Key) {
		for range block.ReplicaCount {
			require.NoError(b, encoder.WriteKeys(b.Context(), keys, nil))
		}
	}
	return environment
}

// BenchmarkDistinctFiles marks 64 unrelated files of 65,536 blocks on 150,000 partitions, with an empty cache.
func BenchmarkDistinctFiles(b *testing.B) {
	environment := newEncodingEnvironment(b)
	environment.partitionCount = 150_000
	var roots []tree.Root
	for range 64 {
		roots = append(roots, environment.createTree(tree.DefaultFanout, 1<<16))
	}
	versions := encodeVersions(roots)
	for b.Loop() {
		require.Empty(b, environment.runPass(NewMarker(benchmarkCacheSize, largeLimit), versions, benchmarkPageSize))
	}
	b.ReportMetric(float64(environment.blockCount)*float64(b.N)/b.Elapsed().Seconds(), "references/s")
}

// BenchmarkPatchedClones marks 10,000 clones of a file of 32,768 blocks, each with 4 patched blocks.
func BenchmarkPatchedClones(b *testing.B) {
	const blockCount = 1 << 15
	environment, random := newEncodingEnvironment(b), rand.New(rand.NewPCG(1, 1))
	roots := []tree.Root{environment.createTree(tree.DefaultFanout, blockCount)}
	for range 10_000 {
		roots = append(roots, environment.patchTree(roots[0], blockCount,
			random.Uint64N(blockCount), random.Uint64N(blockCount), random.Uint64N(blockCount), random.Uint64N(blockCount)))
	}
	versions := encodeVersions(roots)
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			environment.runPass(NewMarker(benchmarkCacheSize, largeLimit), versions, benchmarkPageSize)
		}
	})
	b.Run("cached", func(b *testing.B) {
		marker := NewMarker(benchmarkCacheSize, largeLimit)
		environment.runPass(marker, versions, benchmarkPageSize)
		environment.fetchCount = 0
		for b.Loop() {
			environment.runPass(marker, versions, benchmarkPageSize)
		}
		b.ReportMetric(float64(environment.fetchCount)/float64(b.N), "fetches/op")
		b.ReportMetric(float64(marker.cache.size)/float64(len(marker.cache.summaries)), "bytes/node")
	})
}
