package state

import (
	"encoding/binary"
	"slices"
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
	// The view has the writes of active that are below activeEnd.
	active    *writeBuffer
	activeEnd position
	// frozen is ordered from the newest buffer to the oldest.
	frozen []*writeBuffer
	base   *baseSnapshot
	// singletons is nil outside the applier.
	singletons *singletonCache
	// isPrefetch is true if nothing waits for the view's reads.
	isPrefetch bool
	// meter is nil outside RunMetered.
	meter RowMeter
	// reads is nil outside a preparation, which must record each of its reads there.
	reads *readSet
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

// visitBuffers yields each write buffer, from the newest, and the end of the writes that the view has.
func (v *view) visitBuffers(yield func(*writeBuffer, position) bool) {
	if v.private != nil && !yield(v.private, allWrites) || !yield(v.active, v.activeEnd) {
		return
	}
	for _, buffer := range v.frozen {
		if !yield(buffer, allWrites) {
			return
		}
	}
}

// publishOwnKeys is publishRange for the buffers that the view's own goroutine writes.
func (v *view) publishOwnKeys(lower, upper []byte) (keyCount int) {
	if v.activeEnd == allWrites {
		keyCount = v.active.publishRange(lower, upper)
	}
	if v.private != nil {
		keyCount += v.private.publishRange(lower, upper)
	}
	return keyCount
}

// get returns a value that the caller must not modify.
func (v *view) get(key []byte) (value []byte, exists bool) {
	if v.reads != nil {
		return v.reads.readRow(key, true)
	}
	var found row
	if len(key) == 1 && v.singletons != nil && v.singletons.owner == v {
		found = v.singletons.getRow(key)
	} else {
		found = v.findRow(key)
	}
	return found.value, found.exists
}

func (v *view) findRow(key []byte) row {
	hash := hashKey(key)
	found, isWritten := v.findWrite(hash, key)
	if !isWritten {
		found = v.base.cache.getRow(v.base.files, v.active.generation, hash, key, v.isPrefetch)
	}
	return found
}

// has is get for a caller that does not depend on the value.
func (v *view) has(key []byte) (exists bool) {
	if v.reads != nil {
		_, exists = v.reads.readRow(key, false)
	} else {
		_, exists = v.get(key)
	}
	return exists
}

func (v *view) findWrite(hash uint64, key []byte) (found row, isFound bool) {
	for buffer, end := range v.visitBuffers {
		if found, isFound = buffer.findWrite(hash, key, end); isFound {
			break
		}
	}
	return found, isFound
}
