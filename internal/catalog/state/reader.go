package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Reader is a consistent view of the state. It is accessed through a Table or Counter.
type Reader interface {
	// Revision returns the log index of the view, or of the command that is being applied.
	Revision() uint64

	getView() *view
}

// view is a snapshot of the state. Its layers, from the newest, are private, active, frozen and base.
type view struct {
	// private has the writes of a simulated command. It is usually nil.
	private *writeBuffer
	// The view has the first writeCount writes of active.
	active     *writeBuffer
	writeCount int
	// frozen is ordered from the newest buffer to the oldest.
	frozen []*writeBuffer
	base   *baseSnapshot
	// changeCount counts the writes and rollbacks of the Tx that has this view.
	changeCount int
}

func (v *view) getView() *view { return v }

func (v *view) release() { v.base.release() }

func (v *view) Revision() uint64 {
	index, _ := v.getApplied()
	return index
}

func (v *view) getApplied() (index uint64, metadata []byte) {
	header, exists := v.get([]byte(headerKey))
	if !exists {
		return 0, nil
	}
	return binary.BigEndian.Uint64(header[1:]), slices.Clip(header[9:])
}

// visitBuffers yields each write buffer, from the newest, and the number of its writes that the view has.
func (v *view) visitBuffers(yield func(*writeBuffer, int) bool) {
	if v.private != nil && !yield(v.private, allWrites) || !yield(v.active, v.writeCount) {
		return
	}
	for _, buffer := range v.frozen {
		if !yield(buffer, allWrites) {
			return
		}
	}
}

// get returns a value that the caller must not modify.
func (v *view) get(key []byte) (value []byte, exists bool) {
	hash := hashKey(key)
	for buffer, writeCount := range v.visitBuffers {
		if found := buffer.findWrite(hash, key, writeCount); found != nil {
			return found.getRow().value, found.exists
		}
	}
	found := v.base.cache.getRow(v.base.snapshot, v.active.generation, hash, key)
	return found.value, found.exists
}

func getValue(source pebble.Reader, key string) ([]byte, bool) {
	value, closer, err := source.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	checkStorage(err)
	value = bytes.Clone(value)
	checkStorage(closer.Close())
	return value, true
}
