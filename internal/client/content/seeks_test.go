package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

func TestSmallPatchesLeaveAboutTwoBlocksInEachSlot(t *testing.T) {
	const blockSize, slotCount, patchLength = 128 << 10, 32, 100
	h := newHarness(t, defaultMemoryLimits)
	model := h.generateBytes(slotCount * blockSize)
	root := h.patchFile(h.newEmptyRoot(blockSize, tree.DefaultFanout), model, 0)
	for index := range (maxSlotBlocks - 1) * slotCount {
		offset := index%slotCount*blockSize + (1+index/slotCount)*2*patchLength
		copy(model[offset:], h.generateBytes(patchLength))
		root = h.patchFile(root, model[offset:][:patchLength], int64(offset))
	}
	h.requireContent(model, root)
	// One reference is the leaf's.
	require.Len(t, h.listReferences(root), 1+targetSlotBlocks*slotCount+maxExcessBlocks)
}
