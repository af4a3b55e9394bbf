package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// An open transaction protects all its blocks (R10), also the overwritten ones. A Writer that overwrites its uploads
// therefore continues in a series of generations, each with a transaction of its own, and abandons the oldest.

// The limits are percentages of the largest number of bytes that the Writer's blocks have had at once.
const (
	// maxInitialPercent bounds the uploads before the first generation, which stay until the commit.
	maxInitialPercent    = 110
	generationPercent    = 25
	maxGenerationPercent = 150
	// minLiveBytes is the lowest base of these percentages.
	minLiveBytes = 256 << 10
	// sequentialDirtyCount allows for the header and the last block of a file that is written in order.
	sequentialDirtyCount = 2
)

// TransactionPool supplies the additional transactions of a commit.
type TransactionPool interface {
	AddTransaction() (*blockio.Upload, error)
	AbandonTransaction(block.TransactionID)
}

// generation is a transaction of a TransactionPool.
type generation struct {
	transaction block.TransactionID
	// startBytes is draft.uploadedBytes before its first upload.
	startBytes int64
}

// garbageState is guarded by the Writer's lock.
type garbageState struct {
	pool TransactionPool
	// generations is ordered from oldest to current.
	generations   []generation
	peakLiveBytes int64
	// hasHiddenOverlap means that a write can supersede an upload although it overlaps no written extent: truncated
	// bytes, or the nodes of a flush.
	hasHiddenOverlap bool
}

// LimitGarbage keeps w's protected uploads below three times its written blocks. It must precede the first write.
func (w *Writer) LimitGarbage(pool TransactionPool) { w.garbage.pool = pool }

// limitGarbage precedes a write of extent. It advances the generations if that overwrites something, and they are due.
func (w *Writer) limitGarbage(ctx context.Context, extent Extent) error {
	g, next := &w.garbage, w.written.findExtent(extent.Offset+1)
	overlaps := next < len(w.written) && w.written[next].Offset < extent.End()
	if g.pool == nil || !overlaps && !w.isFragmented && !g.hasHiddenOverlap || !w.isGenerationDue(extent.Length) {
		return nil
	}
	if w.updatePeakLiveBytes(); !w.isGenerationDue(extent.Length) {
		return nil
	}
	d := w.buffer.draft
	// Afterwards no upload is in progress, and no dirty block refers to a slot.
	if err := w.buffer.flush(ctx, d.putEdits); err != nil {
		return err
	}
	upload, err := g.pool.AddTransaction()
	if err != nil {
		return err
	}
	endBytes := d.uploadedBytes.Load()
	d.upload, g.generations = upload, append(g.generations, generation{upload.Transaction(), endBytes})
	for endBytes-g.generations[0].startBytes >= g.computeLimit(maxGenerationPercent) {
		if err := d.evacuateTransaction(ctx, g.generations[0].transaction, w.buffer.base, w.truncatedSize); err != nil {
			return err
		}
		g.pool.AbandonTransaction(g.generations[0].transaction)
		g.generations = g.generations[1:]
	}
	return nil
}

func (g *garbageState) computeLimit(percent int64) int64 {
	return max(g.peakLiveBytes, minLiveBytes) / 100 * percent
}

// isGenerationDue counts an upload in progress as a whole block. Once uploads have begun, it also counts the dirty
// blocks that the first generation flushes, because those too stay until the commit.
func (w *Writer) isGenerationDue(writeLength int64) bool {
	b, g := w.buffer, &w.garbage
	b.mutex.Lock()
	byteCount := b.draft.uploadedBytes.Load() + int64(b.sealedCount*b.base.BlockSize)
	if byteCount > 0 && len(g.generations) == 0 {
		byteCount += int64(max(0, len(b.blocks)+len(b.swapped)-b.sealedCount-sequentialDirtyCount) * b.base.BlockSize)
	}
	b.mutex.Unlock()
	if len(g.generations) == 0 {
		return byteCount+writeLength > g.computeLimit(maxInitialPercent)
	}
	return byteCount-g.generations[len(g.generations)-1].startBytes >= g.computeLimit(generationPercent)
}

// updatePeakLiveBytes counts whole blocks, because a write of one byte can upload its block.
func (w *Writer) updatePeakLiveBytes() {
	geometry, liveBytes := w.buffer.base.Root, w.Size()
	if !w.isFragmented {
		var count, next uint64
		for _, extent := range w.written {
			first, _ := geometry.SplitOffset(extent.Offset)
			end := geometry.CountBlocks(extent.End())
			count, next = count+end-max(first, next), end
		}
		liveBytes = min(liveBytes, geometry.GetOffset(count))
	}
	w.garbage.peakLiveBytes = max(w.garbage.peakLiveBytes, liveBytes)
}

// evacuateTransaction uploads again the bytes that d shows of transaction's blocks. No edit may be in progress.
func (d *draft) evacuateTransaction(
	ctx context.Context, transaction block.TransactionID, base tree.Tree, truncatedSize int64,
) error {
	if err := d.discardNodes(ctx, base, truncatedSize); err != nil {
		return err
	}
	var edits []*slotEdit
	for _, change := range new(d.copyState()).listChanges() {
		edit := newSlotEdit(change.Index, change.Slot)
		for _, slice := range change.Slot.ListSlices() {
			if slice.ID.Transaction == transaction {
				edit.copyBlock(slice.ID)
			}
		}
		if edit.countPendingBytes() > 0 {
			edits = append(edits, edit)
		}
	}
	return d.putEdits(ctx, edits)
}

// discardNodes expresses d as changes of base, truncated to truncatedSize, so that it needs no node of its own.
func (d *draft) discardNodes(ctx context.Context, base tree.Tree, truncatedSize int64) error {
	state := d.copyState()
	stored, end := state.stored, min(state.keepCount, state.stored.CountBlocks(state.stored.Size))
	if stored.Pointer == base.Pointer {
		return nil
	}
	state.stored, state.keepCount = base, min(end, base.CountBlocks(min(base.Size, truncatedSize)))
	addChange := func(index uint64, slot tree.Slot) {
		if _, isChanged := state.changes[index]; !isChanged && index < end {
			state.setSlot(index, slot)
		}
	}
	for entry, err := range stored.Entries(ctx, state.keepCount) {
		if err != nil {
			return err
		}
		addChange(entry.Index, entry.Slot)
	}
	// A base that was replaced as a whole may have lost nodes.
	if state.keepCount > 0 {
		for difference, err := range tree.Diff(ctx, base, stored, 0) {
			if err != nil {
				return err
			}
			addChange(difference.Index, difference.New)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = state
	return nil
}
