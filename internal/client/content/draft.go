package content

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// These bound the nodes of one put, and so their memory, however scattered the changes are.
const (
	maxLeavesPerBatch    = 128
	maxLeafBytesPerBatch = 10 << 20
)

// draftState is a stored tree plus the slot changes whose nodes have not been written. Every block in it is durable.
type draftState struct {
	stored tree.Tree
	// keepCount is the number of leading slots of stored that have not been truncated away.
	keepCount uint64
	changes   map[uint64]tree.Slot
	// hasSlices is false only if no change has slices.
	hasSlices bool
}

func (s *draftState) setSlot(index uint64, slot tree.Slot) {
	s.changes[index], s.hasSlices = slot, s.hasSlices || slot.IsSliced()
}

func (s *draftState) truncate(slotCount uint64) {
	s.keepCount = min(s.keepCount, slotCount)
	maps.DeleteFunc(s.changes, func(index uint64, _ tree.Slot) bool { return index >= slotCount })
}

func (s *draftState) listChanges() []tree.Entry {
	changes := make([]tree.Entry, 0, len(s.changes))
	for index, slot := range s.changes {
		changes = append(changes, tree.Entry{Index: index, Slot: slot})
	}
	slices.SortFunc(changes, func(a, b tree.Entry) int { return cmp.Compare(a.Index, b.Index) })
	return changes
}

// draft is the uploaded part of a file's next version.
//
// Lookups, setSlot and putEdits may run concurrently with anything, provided that each slot has one edit at a time. The
// owner runs the other methods one at a time.
type draft struct {
	client *Client
	upload *blockio.Upload
	// geometry supplies the family, the block size and the fanout.
	geometry tree.Root
	// uploadedBytes is the length of the data blocks and nodes that have been put.
	uploadedBytes atomic.Int64
	// headroom is set by Writer.KeepHeadroom, in bytes.
	headroom int

	mutex sync.Mutex
	state draftState
	// compactedIndexes lists the slots that were changed only to keep a leaf within its bounds.
	compactedIndexes []uint64
}

func (c *Client) newDraft(upload *blockio.Upload, base tree.Tree) *draft {
	return &draft{
		client: c, upload: upload, geometry: base.Root,
		state: draftState{stored: base, keepCount: tree.KeepAll, changes: map[uint64]tree.Slot{}},
	}
}

func (d *draft) lookupSlot(ctx context.Context, index uint64) (tree.Slot, error) {
	d.mutex.Lock()
	slot, isChanged := d.state.changes[index]
	stored, keepCount := d.state.stored, d.state.keepCount
	d.mutex.Unlock()
	if isChanged || index >= keepCount {
		return slot, nil
	}
	return stored.Lookup(ctx, index)
}

// prefetchLeaves loads the stored leaves of the sealed blocks' slots with one request, if a proxy is in use.
func (d *draft) prefetchLeaves(ctx context.Context, sealed []*dirtyBlock) error {
	d.mutex.Lock()
	stored, keepCount := d.state.stored.Root, d.state.keepCount
	d.mutex.Unlock()
	indexes := make([]uint64, 0, len(sealed))
	for _, dirty := range sealed {
		if dirty.index < keepCount {
			indexes = append(indexes, dirty.index)
		}
	}
	return d.upload.PrefetchLeaves(ctx, stored, indexes)
}

func (d *draft) setSlot(index uint64, slot tree.Slot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.setSlot(index, slot)
}

// recordEdits sets the slots of uploaded edits. A compaction yields to a change that was made in the meantime.
func (d *draft) recordEdits(edits []*slotEdit) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, edit := range edits {
		d.uploadedBytes.Add(int64(len(edit.pending)))
		if edit.compacted != nil {
			if current, isChanged := d.state.changes[edit.index]; isChanged && !current.Equal(*edit.compacted) {
				continue
			}
			d.compactedIndexes = append(d.compactedIndexes, edit.index)
		}
		d.state.setSlot(edit.index, edit.result)
	}
}

// truncate turns the slots from slotCount on into holes.
func (d *draft) truncate(slotCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.truncate(slotCount)
	d.compactedIndexes = slices.DeleteFunc(d.compactedIndexes, func(index uint64) bool { return index >= slotCount })
}

func (d *draft) countChanges() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.state.changes)
}

func (d *draft) listCompactedIndexes() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.compactedIndexes)
}

func (d *draft) copyState() draftState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.state
	state.changes = maps.Clone(state.changes)
	return state
}

// putPatch is putEdits for a merge, whose leaves the combiner writes. It also brings those within their bounds.
func (d *draft) putPatch(ctx context.Context, edits []*slotEdit) error {
	edits, err := d.limitLeaves(ctx, new(d.copyState()), edits)
	if err != nil {
		return err
	}
	return d.putBatches(ctx, edits, nil)
}

// writeNodes stores the tree of the draft with the given size and with edits applied. Their blocks are uploaded in the
// same batch as the nodes, so a small commit is one round trip.
func (d *draft) writeNodes(ctx context.Context, size int64, edits []*slotEdit) (tree.Root, error) {
	state := d.copyState()
	edits, err := d.limitLeaves(ctx, &state, edits)
	for err == nil {
		var root tree.Root
		var nodeBytes int
		edit := tree.Edit{KeepCount: state.keepCount, Size: size, IsNodeLost: func(pointer block.Pointer) bool {
			return !d.upload.HasIntactCopy(ctx, d.geometry.Family, pointer)
		}}
		err = d.putBatches(ctx, edits, func(batch *blockio.Batch) (err error) {
			for _, uploaded := range edits {
				state.setSlot(uploaded.index, uploaded.result)
			}
			edit.Changes = d.takeBatchChanges(state.listChanges())
			nodeBytes = 0
			root, err = state.stored.Apply(ctx, edit, func(node tree.Node) block.Pointer {
				nodeBytes += len(node.Bytes())
				return batch.AddNode(node)
			})
			return err
		})
		if err != nil {
			break
		}
		d.uploadedBytes.Add(int64(nodeBytes))
		d.mutex.Lock()
		d.state.advanceStored(root, edit.Changes)
		d.mutex.Unlock()
		if state.advanceStored(root, edit.Changes); len(state.changes) == 0 {
			return root, nil
		}
		edits = nil
	}
	return tree.Root{}, err
}

// takeBatchChanges returns those of the sorted changes whose leaves fit in the next put.
func (d *draft) takeBatchChanges(changes []tree.Entry) []tree.Entry {
	leafCount, maxLeafLength := 1, d.geometry.Fanout*block.PointerSize+d.getMaxLeafSlices()*tree.SliceSize
	for i := 1; i < len(changes); i++ {
		if d.getLeafStart(changes[i].Index) != d.getLeafStart(changes[i-1].Index) {
			leafCount++
		}
		if leafCount > maxLeavesPerBatch || leafCount*maxLeafLength > maxLeafBytesPerBatch {
			return changes[:i]
		}
	}
	return changes
}

// advanceStored replaces the stored tree with one that includes applied. A change made in the meantime stays.
func (s *draftState) advanceStored(root tree.Root, applied []tree.Entry) {
	s.stored.Root, s.keepCount = root, tree.KeepAll
	for _, change := range applied {
		if s.changes[change.Index].Equal(change.Slot) {
			delete(s.changes, change.Index)
		}
	}
}
