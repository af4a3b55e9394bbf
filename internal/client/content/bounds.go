package content

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// A writer bounds the cost of reading and keeping each leaf that it stores, so no version is ever compacted later.
// docs/internals/formats/tree.md states the bounds, and journal/slices.md has the alternatives.
const (
	maxSlotBlocks = 4
	// Once the smallest blocks of a slot are being coalesced, one of up to coalesceRatio times their sum joins them.
	coalesceRatio = 8
	// The overhead of a leaf is at most 1/overheadDivisor of its bytes.
	overheadDivisor = 20
	// Writer.KeepHeadroom leaves a part of that unused, by rewriting slots that are over 1/headroomDeadDivisor dead. Each
	// edit adds a step, which makes 3 blocks at protocol.MaxEditCount.
	initialHeadroomSteps, headroomStepsPerBlock, headroomDeadDivisor = 6, 8, 8
	// A leaf has at most one slice for this many bytes of block size, so that it stays cheaper to write than a block.
	blockBytesPerSlice = 128
	// ancestorOverhead exceeds a leaf's header and its share of the nodes above it.
	ancestorOverhead = 4 * block.PointerSize
)

func (d *draft) getMaxLeafSlices() int {
	return min(tree.MaxLeafSlices, max(d.geometry.BlockSize/blockBytesPerSlice, maxSlotBlocks*d.geometry.Fanout))
}

// blockUsage describes the pieces of one stored block that some slots keep.
type blockUsage struct {
	id                   block.ID
	length, visibleBytes int
	// onlyUser is nil if several slots show the block.
	onlyUser *slotEdit
}

func (u blockUsage) countDeadBytes() int { return u.length - u.visibleBytes }

func listUsages(edits ...*slotEdit) (usages []blockUsage) {
	indexes := map[block.ID]int{}
	for _, edit := range edits {
		for i := range edit.pieces {
			p := &edit.pieces[i]
			if p.isPending {
				continue
			}
			index, ok := indexes[p.source.ID]
			if !ok {
				index, indexes[p.source.ID] = len(usages), len(usages)
				usages = append(usages, blockUsage{id: p.source.ID, length: int(p.source.BlockLength), onlyUser: edit})
			}
			usages[index].visibleBytes += int(p.span.Length)
			if usages[index].onlyUser != edit {
				usages[index].onlyUser = nil
			}
		}
	}
	return usages
}

// limitSlots bounds the slices and the blocks of each edit.
func (d *draft) limitSlots(edits []*slotEdit) {
	for _, edit := range edits {
		if count := edit.countSlices(); count > min(tree.MaxSlotSlices, d.getMaxLeafSlices()/2) {
			edit.flatten()
		} else if count > maxSlotBlocks {
			edit.coalesceBlocks()
		}
	}
}

func (e *slotEdit) coalesceBlocks() {
	usages, pendingBytes := listUsages(e), e.countPendingBytes()
	if len(usages)+min(pendingBytes, 1) <= maxSlotBlocks {
		return
	}
	slices.SortStableFunc(usages, func(a, b blockUsage) int { return cmp.Compare(a.visibleBytes, b.visibleBytes) })
	for i, usage := range usages {
		if len(usages)-i < maxSlotBlocks && usage.visibleBytes > coalesceRatio*pendingBytes {
			return
		}
		e.copyBlock(usage.id)
		pendingBytes += usage.visibleBytes
	}
}

// leafPlan is the next content of one leaf.
type leafPlan struct {
	draft *draft
	// changes has the slots that were written earlier, and are not in a stored leaf yet.
	changes map[uint64]tree.Slot
	// edits has the slots that are being written or have slices, and pointerBytes the length of the others.
	edits                   []*slotEdit
	pointerBytes, slotCount int
}

// planLeaf returns the leaf of state that starts at index first, with edits, which are sorted and start in that leaf.
func (d *draft) planLeaf(ctx context.Context, state *draftState, first uint64, edits []*slotEdit) (leafPlan, error) {
	plan := leafPlan{draft: d, changes: state.changes}
	var leaf tree.Node
	var err error
	if first < state.keepCount {
		leaf, err = state.stored.LoadLeaf(ctx, first)
	}
	if err != nil || !leaf.HasSlices() && !state.hasSlices {
		return plan, err
	}
	for position := range d.geometry.Fanout {
		index := first + uint64(position)
		slot, isChanged := state.changes[index]
		if !isChanged && index < state.keepCount {
			slot = leaf.Slot(position)
		}
		switch {
		case len(edits) > 0 && edits[0].index == index:
			plan.edits, edits = append(plan.edits, edits[0]), edits[1:]
		case slot.IsHole():
			continue
		case slot.IsSliced():
			unchanged := newSlotEdit(index, slot)
			unchanged.compacted = new(slot)
			plan.edits = append(plan.edits, unchanged)
		default:
			plan.pointerBytes += int(slot.Pointer.Length)
		}
		plan.slotCount = position + 1
	}
	return plan, nil
}

// findExcess reports whether the leaf has too many slices, or too much overhead: its dead bytes and its own length. The
// limit of the latter is lowered by headroom, but not below one block.
func (p *leafPlan) findExcess(headroom int) (hasExcessSlices, hasExcessOverhead bool) {
	geometry := p.draft.geometry
	sliceCount, visibleBytes, overhead := 0, p.pointerBytes, ancestorOverhead+p.slotCount*block.PointerSize
	for _, edit := range p.edits {
		if visibleBytes += edit.countPendingBytes(); edit.isSliced() {
			sliceCount += edit.countSlices()
		}
	}
	if sliceCount == 0 {
		return false, false
	}
	for _, usage := range listUsages(p.edits...) {
		visibleBytes, overhead = visibleBytes+usage.visibleBytes, overhead+usage.countDeadBytes()
	}
	limit := min(visibleBytes/overheadDivisor+geometry.BlockSize, geometry.Fanout*geometry.BlockSize/overheadDivisor)
	limit = max(limit-headroom, min(limit, geometry.BlockSize))
	return sliceCount > p.draft.getMaxLeafSlices(), overhead+sliceCount*tree.SliceSize > limit
}

// compact marks pieces for copying until the leaf is within its bounds, and returns the edits that it adds.
func (p *leafPlan) compact() []*slotEdit {
	blockSize := p.draft.geometry.BlockSize
	for p.draft.headroom > 0 {
		_, lacksHeadroom := p.findExcess(p.draft.headroom)
		if !lacksHeadroom || !p.flattenWrittenSlot(blockSize/headroomDeadDivisor) {
			break
		}
	}
	for {
		hasExcessSlices, hasExcessOverhead := p.findExcess(0)
		if !hasExcessSlices && !hasExcessOverhead {
			return slices.DeleteFunc(p.edits, func(e *slotEdit) bool { return e.compacted == nil || e.countPendingBytes() == 0 })
		}
		if hasExcessSlices || !p.flattenWrittenSlot(blockSize/overheadDivisor) && !p.copySparsestBlock() {
			sliced := slices.DeleteFunc(slices.Clone(p.edits), func(e *slotEdit) bool { return !e.isSliced() })
			slices.MaxFunc(sliced, func(a, b *slotEdit) int { return cmp.Compare(a.countSlices(), b.countSlices()) }).flatten()
		}
	}
}

// flattenWrittenSlot rewrites the written slot with the most dead bytes, if any has over minDeadBytes. It is
// preferred to copySparsestBlock, because a change to any other slot can make a concurrent merge stale.
func (p *leafPlan) flattenWrittenSlot(minDeadBytes int) bool {
	var written blockUsage
	for _, usage := range listUsages(p.edits...) {
		if usage.countDeadBytes() > max(written.countDeadBytes(), minDeadBytes) && p.isWritten(usage.onlyUser) {
			written = usage
		}
	}
	if written.onlyUser != nil {
		written.onlyUser.flatten()
	}
	return written.onlyUser != nil
}

// copySparsestBlock makes the leaf independent of one block with dead bytes, if it has any.
func (p *leafPlan) copySparsestBlock() bool {
	var sparsest blockUsage
	for _, usage := range listUsages(p.edits...) {
		if usage.countDeadBytes()*max(sparsest.length, 1) > sparsest.countDeadBytes()*usage.length {
			sparsest = usage
		}
	}
	for _, edit := range p.edits {
		edit.copyBlock(sparsest.id)
	}
	return sparsest.length > 0
}

func (p *leafPlan) isWritten(edit *slotEdit) bool {
	return edit != nil && (edit.compacted == nil || p.changes[edit.index].IsSliced())
}

// limitLeaves returns edits, sorted, with the copies that keep each changed leaf of state within its bounds.
func (d *draft) limitLeaves(ctx context.Context, state *draftState, edits []*slotEdit) ([]*slotEdit, error) {
	d.limitSlots(edits)
	slices.SortFunc(edits, compareEdits)
	state.hasSlices = state.hasSlices || slices.ContainsFunc(edits, (*slotEdit).isSliced)
	limited := slices.Clip(edits)
	for _, first := range d.listChangedLeaves(state.keepCount, state.changes, edits) {
		position, _ := slices.BinarySearchFunc(edits, &slotEdit{index: first}, compareEdits)
		plan, err := d.planLeaf(ctx, state, first, edits[position:])
		if err != nil {
			return nil, err
		}
		plan.reduceSeeks()
		limited = append(limited, plan.compact()...)
	}
	slices.SortFunc(limited, compareEdits)
	return limited, nil
}

func compareEdits(a, b *slotEdit) int { return cmp.Compare(a.index, b.index) }

// listChangedLeaves returns the first index of each leaf that is truncated, or has one of changes or edits.
func (d *draft) listChangedLeaves(keepCount uint64, changes map[uint64]tree.Slot, edits []*slotEdit) []uint64 {
	indexes := slices.Collect(maps.Keys(changes))
	for _, edit := range edits {
		indexes = append(indexes, edit.index)
	}
	if keepCount != tree.KeepAll {
		indexes = append(indexes, keepCount)
	}
	for i, index := range indexes {
		indexes[i] = d.getLeafStart(index)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (d *draft) getLeafStart(index uint64) uint64 { return index - index%uint64(d.geometry.Fanout) }

// isWithinBounds reports whether a truncation to keepCount slots and then changes would leave nothing to copy.
func (d *draft) isWithinBounds(ctx context.Context, keepCount uint64, changes map[uint64]tree.Slot) (bool, error) {
	leafStarts := d.listChangedLeaves(keepCount, changes, nil)
	state := d.copyLeaves(leafStarts)
	state.truncate(keepCount)
	for index, slot := range changes {
		if state.setSlot(index, slot); len(tree.GroupByBlock(slot.Slices)) > maxSlotBlocks {
			return false, nil
		}
	}
	for _, first := range leafStarts {
		plan, err := d.planLeaf(ctx, &state, first, nil)
		if hasExcessSlices, hasExcessOverhead := plan.findExcess(0); hasExcessSlices || hasExcessOverhead || err != nil {
			return false, err
		}
	}
	return true, nil
}

// copyLeaves is copyState with only the changes in some leaves.
func (d *draft) copyLeaves(leafStarts []uint64) draftState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.state
	state.changes = map[uint64]tree.Slot{}
	for _, first := range leafStarts {
		for index := first; index < first+uint64(d.geometry.Fanout); index++ {
			if slot, isChanged := d.state.changes[index]; isChanged {
				state.changes[index] = slot
			}
		}
	}
	return state
}
