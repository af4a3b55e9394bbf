package workload

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// A file's data lies in a few evenly spaced regions, so that a deep tree costs no more disk space than a shallow one.
const (
	regionCount     = 8
	blocksPerRegion = 4
	maxPatchRanges  = 6
	// One patch in 8 also writes up to maxTinyRanges single bytes.
	maxTinyRanges = 64
	// One in splicePeriod edits that may move bytes does, if the file has at most maxSplicedBlocks.
	splicePeriod     = 4
	maxSplicedBlocks = 2 * regionCount * blocksPerRegion
	maxReadsPerBlock = 4
)

// regionStrides are the distances in blocks between the regions of a new file. They give trees of 1, 2 and 3 levels.
var regionStrides = [...]int64{blocksPerRegion, 1 << 8, 1 << 14}

// The random streams of the workers that package load does not create.
const (
	streamPopulation = iota + 1
	streamLongReader
	streamSlowWriter
	streamProbe
	streamBurst
)

func (w *workload) newWorker(stream uint64, index int) *load.Worker {
	return &load.Worker{Index: index, Random: rand.New(rand.NewPCG(w.Seed, stream<<32|uint64(index)))}
}

// layout draws the offsets and lengths of reads and writes.
type layout struct{ blockSize int64 }

func (l layout) drawNewFile(random *rand.Rand, file history.File) history.Change {
	stride := regionStrides[random.IntN(len(regionStrides))] * l.blockSize
	// The size is midway between two powers of two, so that appends and truncations rarely change drawOffset's stride.
	change := history.Change{File: file, Mode: history.ModeCreate, TruncatedSize: stride * regionCount * 3 / 2}
	for region := range int64(regionCount) {
		change.Writes = append(change.Writes, newWrite(random, region*stride, blocksPerRegion*l.blockSize))
	}
	return change
}

// drawOffset returns an offset in one of the regions of a file.
func (l layout) drawOffset(random *rand.Rand, size int64) int64 {
	stride := int64(1) << (bits.Len64(uint64(size)) - 1) / regionCount
	return (random.Int64N(regionCount)*stride + random.Int64N(blocksPerRegion*l.blockSize)) % size
}

// drawPatch returns unaligned ranges that touch 4 blocks on average.
func (l layout) drawPatch(random *rand.Rand, size int64) synthetic.Content {
	patch := make(synthetic.Content, 1+random.IntN(maxPatchRanges))
	for index := range patch {
		offset := l.drawOffset(random, size)
		patch[index] = newWrite(random, offset, min(1+random.Int64N(2*l.blockSize/7), size-offset))
	}
	// These stay within the blocks that are written anyway, and make slots of many slices.
	for range max(0, random.IntN(8*maxTinyRanges)-7*maxTinyRanges) {
		offset := patch[random.IntN(len(patch))].Offset/l.blockSize*l.blockSize + random.Int64N(l.blockSize)
		patch = append(patch, newWrite(random, min(offset, size-1), 1))
	}
	return patch
}

// drawSplice fills in a splice, and reports whether it has.
func (l layout) drawSplice(random *rand.Rand, change *history.Change, size int64) bool {
	if change.Mode == history.ModeMerge || size > maxSplicedBlocks*l.blockSize || random.IntN(splicePeriod) > 0 {
		return false
	}
	offset := l.drawOffset(random, size)
	change.Splice = &history.Splice{
		Inserted:      newWrite(random, offset, 1+random.Int64N(l.blockSize/4)),
		RemovedLength: min(random.Int64N(l.blockSize/4), size-offset),
	}
	return true
}

// drawReadBounds returns the ascending offsets, from 0 to blockSize, that divide a block among ranged reads. Half of
// the blocks are read whole.
func (l layout) drawReadBounds(random *rand.Rand) []int64 {
	bounds := []int64{0, l.blockSize}
	for range random.IntN(2*(maxReadsPerBlock-1)) - (maxReadsPerBlock - 2) {
		bounds = append(bounds, random.Int64N(l.blockSize))
	}
	slices.Sort(bounds)
	return bounds
}

// drawEdit fills in a patch or, rarely, a splice, an append or a truncation. With AllowsGrowth, half are appends.
func (l layout) drawEdit(random *rand.Rand, change *history.Change, size int64) {
	if l.drawSplice(random, change, size) {
		return
	}
	length := 1 + random.Int64N(blocksPerRegion*l.blockSize)
	switch choice := random.IntN(20); {
	case choice == 0:
		change.Writes = synthetic.Content{newWrite(random, size, length)}
	case choice == 1 && length < size:
		change.TruncatedSize = size - length
	case choice > 10 && change.AllowsGrowth:
		change.Writes = synthetic.Content{newWrite(random, size, 1+random.Int64N(l.blockSize/2))}
	default:
		change.Writes = l.drawPatch(random, size)
	}
}

func newWrite(random *rand.Rand, offset, length int64) synthetic.Write {
	return synthetic.Write{Seed: random.Uint64(), Offset: offset, Length: length}
}
