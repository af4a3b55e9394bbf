package bench

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

const (
	minRenderRangeLength = 4 << 10
	maxRenderRangeLength = 256 << 10
	scatteredRangeCount  = 8
)

// prepareRender counts as one read: open a file, read its header, its trailer and scattered ranges, and close it.
func prepareRender(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	return load.Workload{Read: func(ctx context.Context, worker *load.Worker) (byteCount int64, err error) {
		source := files[worker.PickPopular(len(files))]
		reader, err := r.getClient(worker).Open(ctx, source.path)
		if err != nil {
			return 0, err
		}
		defer reader.Close()
		for _, next := range pickRenderRanges(worker.Random, r.FileSize) {
			count, err := verifyBlock(reader, source.content, next.Offset, next.Length)
			if byteCount += count; err != nil {
				return byteCount, err
			}
		}
		return byteCount, nil
	}}, err
}

// pickRenderRanges draws the lengths of the scattered ranges from a log-uniform distribution.
func pickRenderRanges(random *rand.Rand, fileSize int64) []cowstore.Range {
	ranges := []cowstore.Range{
		{Offset: 0, Length: minRenderRangeLength},
		{Offset: max(0, fileSize-minRenderRangeLength), Length: minRenderRangeLength},
	}
	for range scatteredRangeCount {
		length := minRenderRangeLength * math.Pow(maxRenderRangeLength/minRenderRangeLength, random.Float64())
		ranges = append(ranges, cowstore.Range{Offset: random.Int64N(fileSize), Length: int64(length)})
	}
	return ranges
}
