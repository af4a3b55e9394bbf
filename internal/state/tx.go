package state

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"
)

// row is a value or its absence.
type row struct {
	value  []byte
	exists bool
}

// Tx is the view of a command that is being applied. It reads its own writes.
type Tx struct {
	stored   pebble.Reader
	revision uint64
	// pending holds the writes of the current batch. Pebble's indexed batches cannot roll back.
	pending btree.Map[string, row]
	undoLog []undoRecord
	cache   rowCache
}

type undoRecord struct {
	key        string
	previous   row
	wasPending bool
}

// Revision returns the log index of the command.
func (t *Tx) Revision() uint64 { return t.revision }

// Try runs change and rolls its writes back if it returns an error. Calls may nest.
func (t *Tx) Try(change func() error) error {
	savepoint := len(t.undoLog)
	err := change()
	if err == nil {
		return nil
	}
	for index := len(t.undoLog) - 1; index >= savepoint; index-- {
		if record := t.undoLog[index]; record.wasPending {
			t.pending.Set(record.key, record.previous)
		} else {
			t.pending.Delete(record.key)
		}
	}
	t.undoLog = t.undoLog[:savepoint]
	return err
}

func (t *Tx) write(key []byte, next row) {
	record := undoRecord{key: string(key)}
	record.previous, record.wasPending = t.pending.Set(record.key, next)
	t.undoLog = append(t.undoLog, record)
}

func (t *Tx) get(key []byte) ([]byte, bool) {
	found, ok := t.pending.Get(string(key))
	if !ok {
		found, ok = t.cache.get(key)
	}
	if !ok {
		found.value, found.exists = getValue(t.stored, key)
		t.cache.put(string(key), found)
	}
	return found.value, found.exists
}

// scan merges the stored rows with the pending ones. It looks up the next pending row after each yield, so it sees
// the writes that the loop body makes ahead of its position, wherever the batch began.
func (t *Tx) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		position := string(lower)
		yieldPendingBelow := func(limit string) bool {
			for {
				key, next, ok := t.findPending(position)
				if !ok || key >= limit {
					return true
				}
				position = key + "\x00"
				if next.exists && !yield([]byte(key), next.value) {
					return false
				}
			}
		}
		for key, value := range scanValues(t.stored, lower, upper) {
			if !yieldPendingBelow(string(key)) {
				return
			}
			current, overwritten := t.pending.Get(string(key))
			if !overwritten {
				current = row{value, true}
			}
			position = string(key) + "\x00"
			if current.exists && !yield(key, current.value) {
				return
			}
		}
		yieldPendingBelow(string(upper))
	}
}

func (t *Tx) findPending(lower string) (key string, found row, ok bool) {
	t.pending.Ascend(lower, func(nextKey string, next row) bool {
		key, found, ok = nextKey, next, true
		return false
	})
	return key, found, ok
}

func (t *Tx) commit(db *pebble.DB) {
	batch := db.NewBatch()
	for key, next := range t.pending.Scan {
		if next.exists {
			checkStorage(batch.Set([]byte(key), next.value, nil))
		} else {
			checkStorage(batch.Delete([]byte(key), nil))
		}
		t.cache.put(key, next)
	}
	checkStorage(batch.Commit(pebble.NoSync))
	checkStorage(batch.Close())
	t.pending.Clear()
	clear(t.undoLog)
	t.undoLog = t.undoLog[:0]
}
