package store

import (
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// CountSlackBytes returns the part of Usage.AllocatedBytes that no block uses: padding and unreclaimed space.
func (t *tables) CountSlackBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.totals.segmentBytes-t.totals.usedBytes, 0)
}

// VisitBlocks calls visit for each block that a snapshot of the replica holds. It reads only the index.
func (m *replicaMaintainer) VisitBlocks(partition block.PartitionID, visit func(key block.Key, length int64)) error {
	return m.disk.runOperation(func() error {
		return m.tables.readSnapshot(partition, func(_ Replica, cursor *index.Cursor) {
			for cursor.Seek(block.Key{}); cursor.IsValid; cursor.Next() {
				if cursor.Row.Status == index.Present {
					visit(cursor.Key, int64(cursor.Row.Pointer.Length))
				}
			}
		})
	})
}
