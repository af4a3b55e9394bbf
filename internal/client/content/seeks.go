package content

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// A sequential read from hard disks keeps 80% of its rate with about two blocks in each slot (journal/slices.md).
const (
	targetSlotBlocks = 2
	// A leaf tolerates maxExcessBlocks blocks above that, so that a few hot slots copy nothing.
	maxExcessBlocks = 8
	// To save a seek, a writer copies at least 1/minSeekDivisor of a block, and at most 1/maxSeekDivisor.
	minSeekDivisor, maxSeekDivisor = 128, 16
)

// reduceSeeks merges the earlier, small patches of each written slot into its new block, if the leaf is fragmented.
// Unlike the bounds, this is no condition for a merge.
func (p *leafPlan) reduceSeeks() {
	if p.countExcessBlocks() <= maxExcessBlocks {
		return
	}
	blockSize := p.draft.geometry.BlockSize
	for _, edit := range p.edits {
		pendingBytes := edit.countPendingBytes()
		if pendingBytes == 0 || edit.countBlocks() <= targetSlotBlocks {
			continue
		}
		limit := min(max(coalesceRatio*pendingBytes, blockSize/minSeekDivisor), blockSize/maxSeekDivisor)
		for _, usage := range listUsages(edit) {
			if usage.visibleBytes <= limit {
				edit.copyBlock(usage.id)
			}
		}
	}
}

func (p *leafPlan) countExcessBlocks() (count int) {
	for _, edit := range p.edits {
		count += max(0, edit.countBlocks()-targetSlotBlocks)
	}
	return count
}

// countBlocks includes the block of the pending bytes.
func (e *slotEdit) countBlocks() int {
	ids := make([]block.ID, 0, maxSlotBlocks)
	for i := range e.pieces {
		if p := &e.pieces[i]; !p.isPending && !slices.Contains(ids, p.source.ID) {
			ids = append(ids, p.source.ID)
		}
	}
	return len(ids) + min(e.countPendingBytes(), 1)
}
