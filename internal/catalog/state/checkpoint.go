package state

import (
	"bytes"
	"crypto/sha256"

	"github.com/cockroachdb/pebble/v2"
)

// Checkpoint is the state at the log index of one command, which may be in the middle of a batch.
type Checkpoint struct {
	index    uint64
	snapshot *pebble.Snapshot
	// pending is a copy of the batch's earlier writes, which snapshot lacks.
	pending pendingRows
}

// SaveCheckpoint keeps the state that tx sees, in place of the previous checkpoint. It copies no stored row.
func (m *Machine) SaveCheckpoint(tx *Tx) {
	snapshot := m.db.NewSnapshot()
	m.checkpoint.Swap(&Checkpoint{tx.revision, snapshot, tx.pending.clone()}).Close()
}

// TakeCheckpoint hands over the checkpoint at index, or returns nil if the machine does not hold it.
// The caller closes it.
func (m *Machine) TakeCheckpoint(index uint64) *Checkpoint {
	if held := m.checkpoint.Load(); held != nil && held.index == index && m.checkpoint.CompareAndSwap(held, nil) {
		return held
	}
	return nil
}

// HashRange returns a digest of the rows from startKey on, until they total sizeLimit bytes, and the key of the first
// row after them, or nil if there is none.
func (c *Checkpoint) HashRange(startKey []byte, sizeLimit int) (digest, nextKey []byte) {
	hash := sha256.New()
	var record []byte
	for key, value := range scanMerged(c.snapshot, &c.pending, startKey, keySpaceEnd) {
		// The header depends on how the replica divided the log into batches.
		if string(key) == headerKey {
			continue
		}
		if sizeLimit <= 0 {
			return hash.Sum(nil), bytes.Clone(key)
		}
		record = appendRow(record[:0], key, value)
		hash.Write(record)
		sizeLimit -= len(record)
	}
	return hash.Sum(nil), nil
}

// Close releases the checkpoint, which may be nil.
func (c *Checkpoint) Close() {
	if c != nil {
		checkStorage(c.snapshot.Close())
	}
}
