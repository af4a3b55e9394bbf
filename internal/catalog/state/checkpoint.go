package state

import (
	"bytes"
	"crypto/sha256"
)

// Checkpoint is the state at the log index of one command, which may be in the middle of a batch.
type Checkpoint struct {
	index    uint64
	snapshot view
}

// SaveCheckpoint keeps the state that tx sees, in place of the previous checkpoint. It copies no row, so the
// command must not roll back an earlier write afterwards.
func (m *Machine) SaveCheckpoint(tx *Tx) {
	snapshot := *tx.view
	snapshot.activeEnd, snapshot.singletons = snapshot.active.takeSnapshot(), nil
	snapshot.base.referenceCount.Add(1)
	m.checkpoint.Swap(&Checkpoint{tx.revision, snapshot}).Close()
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
	for key, value := range c.snapshot.scan(startKey, keySpaceEnd) {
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
		c.snapshot.release()
	}
}
