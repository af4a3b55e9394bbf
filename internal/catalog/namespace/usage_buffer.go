package namespace

import "github.com/timbrel-animation/cowstore/internal/catalog/state"

// usageBuffer holds the usage rows of the last operation's ancestors, so that consecutive operations in one directory
// write each row once. Its user flushes it before any other access to those rows.
type usageBuffer struct {
	// rows is ordered from the root down.
	rows []directoryRow
}

// loadAncestors returns the rows of ancestors, which begin at the root.
func (b *usageBuffer) loadAncestors(tx *state.Tx, ancestors []uint64) []directoryRow {
	sharedCount := 0
	for sharedCount < min(len(ancestors), len(b.rows)) && b.rows[sharedCount].inode == ancestors[sharedCount] {
		sharedCount++
	}
	b.flushRows(tx, sharedCount)
	if b.rows == nil {
		b.rows = make([]directoryRow, 0, len(ancestors))
	}
	for _, inode := range ancestors[sharedCount:] {
		b.rows = append(b.rows, loadDirectoryRow(tx, inode))
	}
	return b.rows
}

// flushRows stores and drops the rows after the first keptCount.
func (b *usageBuffer) flushRows(tx *state.Tx, keptCount int) {
	for index := keptCount; index < len(b.rows); index++ {
		b.rows[index].store(tx)
	}
	b.rows = b.rows[:keptCount]
}
