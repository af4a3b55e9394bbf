package store

import (
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// A suspect is a present row whose record failed its last read. The cause may be transient, even for a checksum
// mismatch, so the record stays allocated until a replacement is durable or the block is dead. Outside of this package
// a suspect counts as a missing row, which makes repair replace it.

// isSuspect reports whether the row of key is a suspect. It takes tables.mutex only if the store has any.
func (t *tables) isSuspect(key block.Key) bool {
	if t.suspectCount.Load() == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.replicas[key.Partition]
	return r != nil && r.suspects[key]
}

// recordRead records whether a read of row has failed. It reports whether row is still the row of key.
func (t *tables) recordRead(key block.Key, row index.Row, readErr error) (isCurrent bool, err error) {
	rows, err := t.watchRows([]block.Key{key})
	if err != nil {
		return false, err
	}
	defer rows.stopWatching()
	hasChanged := false
	err = t.applyEdit(func(e *edit) {
		isCurrent = rows.getRow(key) == row
		if hasChanged = isCurrent && e.setSuspect(key, row, readErr != nil); hasChanged {
			t.lastSuspectEdit = t.editCount
		}
	})
	if hasChanged && readErr != nil {
		t.disk.counters.corruptBlocks.Add(1)
		t.disk.options.Logger.Warn("block is unreadable; its record is kept until it is replaced", "error", readErr)
	} else if hasChanged {
		t.disk.counters.recoveredBlocks.Add(1)
	}
	return isCurrent, err
}

// setSuspect marks or unmarks row, the present row of key, and reports whether that changed anything.
func (e *edit) setSuspect(key block.Key, row index.Row, isSuspect bool) bool {
	r := e.tables.replicas[key.Partition]
	if r.suspects[key] == isSuspect {
		return false
	}
	state, sign := e.tables.segments[row.Segment], int64(1)
	if isSuspect {
		r.suspects[key] = true
		e.batch.SetSuspect(key, row)
	} else {
		sign = -1
		delete(r.suspects, key)
		e.batch.DeleteSuspect(key)
		e.tables.enqueueForReclaim(state)
	}
	r.suspectBytes += sign * int64(row.Pointer.Length)
	state.suspectCount.Add(sign)
	e.tables.suspectCount.Add(sign)
	return true
}

func (c recovery) loadSuspects() error {
	s := c.store
	suspects, err := s.index.LoadSuspects()
	if err != nil {
		return err
	}
	return s.applyEdit(func(e *edit) {
		for key, row := range suspects {
			// A failed lookup makes the edit fail.
			if current, _ := s.index.GetRow(key); current == row {
				e.setSuspect(key, row, true)
			} else {
				e.batch.DeleteSuspect(key)
			}
		}
	})
}

// flushSuspects makes the edits of recordRead durable. Recovery cannot replay them from the segments, so after a crash
// a damaged copy would count as intact until its next read.
func (t *tables) flushSuspects() {
	t.mutex.Lock()
	isDurable := t.lastSuspectEdit <= t.durableEditCount
	t.mutex.Unlock()
	if !isDurable {
		// A failure takes the store offline or, on a full file system, makes Reclaim repeat the flush.
		_ = t.flushIndex()
	}
}
