package content

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// countingPool is a TransactionPool that measures what its transactions protect.
type countingPool struct {
	*harness
	// startBytes has the client's uploaded bytes at the start of each transaction that is not abandoned.
	startBytes     []uint64
	abandonedBytes uint64
}

func (p *countingPool) AddTransaction() (*blockio.Upload, error) {
	p.startBytes = append(p.startBytes, p.blocks.Statistics().UploadedBytes)
	return p.beginUpload(), nil
}

func (p *countingPool) AbandonTransaction(block.TransactionID) {
	p.abandonedBytes, p.startBytes = p.abandonedBytes+p.startBytes[1]-p.startBytes[0], p.startBytes[1:]
}

// The write buffer holds half of the file, so each generation ends with a large flush.
func TestBufferedRandomWritesProtectAtMostThreeTimesTheSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, size = 16 << 10, 50 * 16 << 10
		limits := defaultMemoryLimits
		limits.write = size / 2
		for _, maxLength := range []int{blockSize / 2, 3 * blockSize / 2, 4 * blockSize} {
			h := newHarness(t, limits)
			writer, pool := h.openWriter(h.newEmptyRoot(blockSize, tree.DefaultFanout)), &countingPool{harness: h}
			writer.LimitGarbage(pool)
			require.NoError(t, writer.Truncate(ctx, size))
			expected, random := make([]byte, size), rand.New(h.random)
			var peakBytes uint64
			for range 24 * size / maxLength {
				content, offset := h.generateBytes(1+random.IntN(maxLength)), random.IntN(size-maxLength)
				copy(expected[offset:], content)
				h.writeAt(writer, content, int64(offset))
				peakBytes = max(peakBytes, h.blocks.Statistics().UploadedBytes-pool.abandonedBytes)
			}
			assert.LessOrEqual(t, int(peakBytes), 3*size, "maxLength=%d", maxLength)
			root, err := writer.Flush(ctx)
			require.NoError(t, err)
			h.requireContent(expected, root)
		}
	})
}
