package state

import (
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// Tx is the view of a command that is being applied. It reads its own writes.
type Tx struct {
	revision uint64
	// level is the feature level at the start of the command.
	level   feature.Level
	pending pendingRows
	cache   *rowCache
}

func (t *Tx) beginCommand(revision uint64) { t.revision, t.level = revision, readLevel(t) }

// Revision returns the log index of the command.
func (t *Tx) Revision() uint64 { return t.revision }

// Try runs change and rolls its writes back if it returns an error. Calls may nest.
func (t *Tx) Try(change func() error) error {
	writeCount := len(t.pending.undoLog)
	err := change()
	if err != nil {
		t.pending.rollBack(writeCount)
	}
	return err
}

func (t *Tx) get(key string) ([]byte, bool) {
	found, ok := t.pending.rows[key]
	if !ok {
		found = t.cache.getRow(key)
	}
	return found.value, found.exists
}

func (t *Tx) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return scanMerged(t.cache.stored, &t.pending, lower, upper)
}

func (t *Tx) commit(db *pebble.DB) {
	batch, rows := db.NewBatch(), t.pending.takeRows()
	// The memtable searches for each key from the position of the previous one.
	keys := slices.AppendSeq(make([]string, 0, len(rows)), maps.Keys(rows))
	slices.Sort(keys)
	for _, key := range keys {
		if next := rows[key]; next.exists {
			checkStorage(batch.Set([]byte(key), next.value, nil))
		} else {
			checkStorage(batch.Delete([]byte(key), nil))
		}
	}
	checkStorage(batch.Commit(pebble.NoSync))
	checkStorage(batch.Close())
	t.cache.addBatch(rows)
}

// scanMerged merges the stored rows with the pending ones. It looks up the next pending row after each yield, so it
// sees the writes that the loop body makes ahead of its position, wherever the batch began.
func scanMerged(stored pebble.Reader, pending *pendingRows, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		position := string(lower)
		yieldPendingBelow := func(limit string) bool {
			for {
				key, ok := pending.findFirstKey(position)
				if !ok || key >= limit {
					return true
				}
				position = key + "\x00"
				if next := pending.rows[key]; next.exists && !yield([]byte(key), next.value) {
					return false
				}
			}
		}
		for key, value := range scanValues(stored, lower, upper) {
			if !yieldPendingBelow(string(key)) {
				return
			}
			current, overwritten := pending.rows[string(key)]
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
