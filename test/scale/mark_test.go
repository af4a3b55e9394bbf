package scale_test

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/mark"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	targetReferenceCount = 1_000_000_000
	markerCount          = 4
	// A generated file is a full tree of two levels: 256 GiB in blocks of 4 MiB.
	fanout            = 256
	blockSize         = 4 << 20
	referencesPerFile = 1 + fanout + fanout*fanout
)

// BenchmarkMark marks unrelated files as 4 concurrent shards, with a worker's limits, and encodes each key for three
// replicas. Its time includes generating the tree nodes, and no disk or network.
func BenchmarkMark(b *testing.B) {
	roots := make([]*protocol.VersionRoot, scaleCount(targetReferenceCount)/referencesPerFile+1)
	for index := range roots {
		number := uint64(index + 1)
		root := tree.Root{
			Family: block.FamilyID(number), Pointer: newPointer(block.TransactionID(number), 0),
			Size: fanout * fanout * blockSize, BlockSize: blockSize, Fanout: fanout,
		}
		roots[index] = &protocol.VersionRoot{Version: number, Root: root.Encode()}
	}
	cpuTime := measureStep(b, "mark", func() {
		var group sync.WaitGroup
		for shard := range slices.Chunk(roots, len(roots)/markerCount+1) {
			group.Go(func() { markShard(b, shard) })
		}
		group.Wait()
	})
	reportMetric(b, float64(len(roots)*referencesPerFile)/cpuTime.Seconds(), "references/cpu-s")
	reportPeakMemory(b, "mark", os.Getpid())
}

func markShard(b *testing.B, roots []*protocol.VersionRoot) {
	trees := &generatedTrees{encoder: shardresult.Encoder{MaxChunkSize: 1 << 20, Send: func(
		context.Context, []byte,
	) error {
		return nil
	}}}
	pass := mark.NewMarker(48<<20, 1<<20).StartPass(1, trees)
	assert.NoError(b, pass.MarkRoots(b.Context(), roots))
	assert.NoError(b, trees.SendKeys(b.Context(), pass.TakeKeys()))
	assert.Equal(b, len(roots)*referencesPerFile, trees.keyCount)
}

// newPointer changes the partition every 4 blocks, as a client does.
func newPointer(transaction block.TransactionID, sequence uint32) block.Pointer {
	partition := scatterPartition((uint64(transaction)*referencesPerFile + uint64(sequence)) / 4)
	return block.Pointer{ID: block.ID{Transaction: transaction, Sequence: sequence, Partition: partition}, Length: 1}
}

// generatedTrees is a mark.Environment that derives each node from its block ID.
type generatedTrees struct {
	encoder  shardresult.Encoder
	keyCount int
}

func (*generatedTrees) FetchNodes(_ context.Context, references []mark.Reference) ([]mark.Content, error) {
	contents := make([]mark.Content, len(references))
	for index, reference := range references {
		id := reference.Pointer.ID
		contents[index].Bytes = appendNode(nil, reference.Level, fanout, func(slot int) block.Pointer {
			return newPointer(id.Transaction, id.Sequence*fanout+uint32(slot)+1)
		})
	}
	return contents, nil
}

func (g *generatedTrees) SendKeys(ctx context.Context, keys []block.Key) error {
	g.keyCount += len(keys)
	for range block.ReplicaCount {
		if err := g.encoder.WriteKeys(ctx, keys, nil); err != nil {
			return err
		}
	}
	return nil
}

func (*generatedTrees) LimitRate(context.Context, int) error { return nil }
