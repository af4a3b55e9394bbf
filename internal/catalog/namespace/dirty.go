package namespace

import (
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// GetNextCycle returns the garbage collection cycle whose dirty rows are being written. It starts at 1.
func GetNextCycle(reader state.Reader) uint64 { return lastFrozenCycle.Get(reader) + 1 }

// FreezeDirty ends the writing of the next cycle's dirty rows and returns that cycle.
func FreezeDirty(tx *state.Tx) (cycle uint64) { return lastFrozenCycle.Increment(tx) }

// MarkDirty records that the next cycle must mark family.
func MarkDirty(tx *state.Tx, family block.FamilyID) {
	dirtyQueue.push(tx, GetNextCycle(tx), uint64(family), &catalogpb.Task{})
}

// ScanDirty yields the dirty families of a cycle that has not been trimmed, in ascending order, starting at from.
func ScanDirty(reader state.Reader, cycle uint64, from block.FamilyID) iter.Seq[block.FamilyID] {
	return func(yield func(block.FamilyID) bool) {
		for key := range dirtyQueue.tasks.Scan(reader, state.NewKey(cycle, uint64(from)), state.NewKey(cycle+1)) {
			if !yield(block.FamilyID(key.Uint64(1))) {
				return
			}
		}
	}
}

// TrimDirty lets the leader delete the dirty rows of the frozen cycles below beforeCycle.
func TrimDirty(tx *state.Tx, beforeCycle uint64) {
	dirtyTrimmedBefore.Set(tx, max(dirtyTrimmedBefore.Get(tx), min(beforeCycle, GetNextCycle(tx))))
}
