package state

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"
)

// row is a value or its absence.
type row struct {
	value  []byte
	exists bool
}

// pendingRows holds the writes of one batch. Pebble's indexed batches cannot roll back.
type pendingRows struct {
	rows map[string]row
	// undoLog has a record for each write.
	undoLog []undoRecord
	// sortedKeys has the keys of undoLog[:sortedCount]. Few commands scan, so it is filled on demand.
	sortedKeys  btree.Set[string]
	sortedCount int
}

type undoRecord struct {
	key        string
	previous   row
	wasPending bool
}

func (p *pendingRows) writeRow(key string, next row) {
	previous, wasPending := p.rows[key]
	p.undoLog = append(p.undoLog, undoRecord{key, previous, wasPending})
	p.rows[key] = next
}

// rollBack undoes all but the first writeCount writes.
func (p *pendingRows) rollBack(writeCount int) {
	for _, record := range slices.Backward(p.undoLog[writeCount:]) {
		if record.wasPending {
			p.rows[record.key] = record.previous
		} else {
			delete(p.rows, record.key)
			p.sortedKeys.Delete(record.key)
		}
	}
	p.undoLog, p.sortedCount = slices.Delete(p.undoLog, writeCount, len(p.undoLog)), min(p.sortedCount, writeCount)
}

// findFirstKey returns the lowest key that is not below lower.
func (p *pendingRows) findFirstKey(lower string) (key string, ok bool) {
	for _, record := range p.undoLog[p.sortedCount:] {
		if !record.wasPending {
			p.sortedKeys.Insert(record.key)
		}
	}
	p.sortedCount = len(p.undoLog)
	p.sortedKeys.Ascend(lower, func(nextKey string) bool {
		key, ok = nextKey, true
		return false
	})
	return key, ok
}

// takeRows returns the writes and begins an empty batch.
func (p *pendingRows) takeRows() map[string]row {
	const typicalRowCount = 100
	rows := p.rows
	clear(p.undoLog)
	*p = pendingRows{rows: make(map[string]row, min(len(rows), typicalRowCount)), undoLog: p.undoLog[:0]}
	return rows
}

func (p *pendingRows) clone() pendingRows {
	return pendingRows{rows: maps.Clone(p.rows), undoLog: slices.Clone(p.undoLog)}
}
