package namespace

import (
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// GetNextCycle returns the garbage collection cycle whose dirty rows are being written. It starts at 1.
func GetNextCycle(reader state.Reader) uint64 { return lastFrozenCycle.Get(reader) + 1 }

// FreezeDirty ends the writing of the next cycle's dirty rows and returns that cycle.
func FreezeDirty(tx *state.Tx) (cycle uint64) { return lastFrozenCycle.Increment(tx) }

// DirtyCause is why a cycle must mark a family. It is the last byte of a dirty row's key, unless it is 0.
type DirtyCause uint8

// The causes. Below feature level 3, each is stored as RequiresWholeMark.
const (
	// RequiresWholeMark makes the cycle mark every version of the family.
	RequiresWholeMark DirtyCause = iota
	// HasNewBlocks makes it mark at least the new versions.
	HasNewBlocks
	// HasPurgedVersions is RequiresWholeMark, except that the cycle may defer it.
	HasPurgedVersions
)

// DirtyRow is one cause of one family.
type DirtyRow struct {
	Family block.FamilyID
	Cause  DirtyCause
}

// MarkDirty records that the next cycle must mark every version of family.
func MarkDirty(tx *state.Tx, family block.FamilyID) { putDirtyRow(tx, family, RequiresWholeMark) }

func putDirtyRow(tx *state.Tx, family block.FamilyID, cause DirtyCause) {
	// The last number makes room for cause, so that key stays on the stack.
	key := state.NewKey(GetNextCycle(tx), uint64(family), 0)[:16]
	if cause != RequiresWholeMark && state.GetLevel(tx) >= feature.Level3 {
		key = append(key, byte(cause))
	}
	dirtyQueue.tasks.Put(tx, key, &catalogpb.Task{})
}

// ScanDirty yields the rows of a cycle that has not been trimmed, in ascending order, starting at the family from.
func ScanDirty(reader state.Reader, cycle uint64, from block.FamilyID) iter.Seq[DirtyRow] {
	return func(yield func(DirtyRow) bool) {
		for key := range dirtyQueue.tasks.Scan(reader, state.NewKey(cycle, uint64(from)), state.NewKey(cycle+1)) {
			row := DirtyRow{Family: block.FamilyID(key.Uint64(1))}
			if suffix := key.Text(2); suffix != "" {
				row.Cause = DirtyCause(suffix[0])
			}
			if !yield(row) {
				return
			}
		}
	}
}

// GetLastVersion returns a number that no version exceeds, and that every later one does.
func GetLastVersion(reader state.Reader) uint64 { return lastID.Get(reader) }

// TrimDirty lets the leader delete the dirty rows of the frozen cycles below beforeCycle.
func TrimDirty(tx *state.Tx, beforeCycle uint64) {
	dirtyTrimmedBefore.Set(tx, max(dirtyTrimmedBefore.Get(tx), min(beforeCycle, GetNextCycle(tx))))
}
