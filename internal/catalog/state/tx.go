package state

import (
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// Tx is the view of a command that is being applied. It reads its own writes.
type Tx struct {
	*view
	revision uint64
	// level is the feature level at the start of the command.
	level  feature.Level
	output *writeBuffer
	// undoLog has the command's changes.
	undoLog []undoRecord
	// references has the ReferenceIndex counts that are in use, by table prefix.
	references map[byte]referenceCounts
	// encoded is reused for the value of each write.
	encoded       []byte
	hasCostlyRows atomic.Bool
	recentEvents  recentEvents
}

// undoRecord has either a write, or the change of one reference count.
type undoRecord struct {
	added, replaced position
	counts          referenceCounts
	number          uint64
	difference      int32
}

func (t *Tx) beginCommand(revision uint64) {
	clear(t.undoLog)
	t.revision, t.level, t.undoLog = revision, readLevel(t), t.undoLog[:0]
}

// Revision returns the log index of the command.
func (t *Tx) Revision() uint64 { return t.revision }

// Try runs change and rolls its writes back if it returns an error. Calls may nest.
func (t *Tx) Try(change func() error) error {
	recordCount := len(t.undoLog)
	err := change()
	if err != nil {
		t.rollBack(recordCount)
	}
	return err
}

// rollBack undoes the changes after the first recordCount of the command.
func (t *Tx) rollBack(recordCount int) {
	for _, undone := range slices.Backward(t.undoLog[recordCount:]) {
		if undone.added != 0 {
			t.singletons.forgetRow(t.output.removeWrite(undone.added, undone.replaced))
		} else {
			undone.counts.add(undone.number, -undone.difference)
		}
	}
	t.undoLog = slices.Delete(t.undoLog, recordCount, len(t.undoLog))
}

// writeRow copies key and next.
func (t *Tx) writeRow(key []byte, next row) {
	added, replaced := t.output.addWrite(key, next)
	t.singletons.forgetRow(key)
	t.undoLog = append(t.undoLog, undoRecord{added: added, replaced: replaced})
}
