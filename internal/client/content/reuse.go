package content

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// canReuseSlot reports whether slot has content, and the servers have just confirmed its blocks.
func (b *writeBuffer) canReuseSlot(ctx context.Context, slot tree.Slot, content blockio.Block) bool {
	checksum, _ := slot.GetChecksum()
	return content.Matches(block.Pointer{Length: checksum.Length, CRC: checksum.CRC, Digest: checksum.Digest}) &&
		!slices.ContainsFunc(tree.GroupByBlock(slot.ListSlices()), func(group []tree.Slice) bool {
			return !b.canReuseRange(ctx, group[0].Range)
		})
}

// findReusableSlot returns the base's slot at index. Once a node of the base is known to be lost it returns holes, so
// that a damaged file can be overwritten.
func (b *writeBuffer) findReusableSlot(ctx context.Context, index uint64) (tree.Slot, error) {
	if !b.isBaseDamaged.Load() {
		if slot, err := b.base.Lookup(ctx, index); !errors.Is(err, errcode.Corrupt) {
			return slot, err
		}
		b.isBaseDamaged.Store(true)
	}
	return tree.Slot{}, nil
}

// reuseMatches replaces the matched bytes of edit, which has the writes of dirty, with ranges of the base.
func (b *writeBuffer) reuseMatches(ctx context.Context, dirty *dirtyBlock, edit *slotEdit) error {
	var checksum tree.Checksum
	if first := edit.pieces[0]; len(edit.pieces) == 1 && first.isPending && first.position == 0 {
		checksum, _ = tree.Slot{Pointer: block.NewPointer(block.ID{}, trimZeros(first.data))}.GetChecksum()
	}
	for _, found := range dirty.matches {
		if err := b.showMatch(ctx, edit, found); err != nil {
			return err
		}
	}
	var checked []block.ID
	for _, p := range edit.pieces {
		if !p.isPending && dirty.findWrittenBytes(p) != nil && !slices.Contains(checked, p.source.ID) {
			if checked = append(checked, p.source.ID); !b.canReuseRange(ctx, p.source) {
				edit.copyBlock(p.source.ID)
			}
		}
	}
	b.draft.limitSlots([]*slotEdit{edit})
	for i, p := range edit.pieces {
		if data := dirty.findWrittenBytes(p); p.isPending && data != nil {
			edit.pieces[i] = newDataPiece(p.position, data)
		}
	}
	edit.checksum = checksum
	return nil
}

func (b *writeBuffer) showMatch(ctx context.Context, edit *slotEdit, found match) error {
	for index, parts := range (extentSet{{found.Offset - found.shift, found.Length}}).splitByBlock(b.base.Root) {
		source, err := b.findReusableSlot(ctx, index)
		if err != nil || source.IsHole() {
			return err
		}
		b.checkAhead(ctx, index)
		if index < b.firstComparedIndex {
			b.showsKeptBytes.Store(true)
		}
		_, sourcePosition := b.base.SplitOffset(parts[0].Offset)
		_, position := b.base.SplitOffset(parts[0].Offset + found.shift)
		edit.showRange(uint32(position), source, block.Span{Offset: uint32(sourcePosition), Length: uint32(parts[0].Length)})
	}
	return nil
}
