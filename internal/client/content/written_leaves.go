package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// ListWrittenLeaves returns the index of one written block in each of the first tree.MaxCopiedPathCount leaves that w
// changes, or nil if w has failed.
func (w *Writer) ListWrittenLeaves(ctx context.Context) (indexes []uint64) {
	if w.acquireLock(ctx) != nil {
		return nil
	}
	defer w.lock.Release()
	base := w.buffer.base
	for offset := int64(0); len(indexes) < tree.MaxCopiedPathCount; {
		next := w.written.findExtent(offset + 1)
		if next == len(w.written) {
			break
		}
		index, _ := base.SplitOffset(max(offset, w.written[next].Offset))
		indexes = append(indexes, index)
		offset = base.GetOffset(w.buffer.draft.getLeafStart(index) + uint64(base.Fanout))
	}
	return indexes
}
