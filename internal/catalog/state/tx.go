package state

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// Tx is the view of a command that is being applied. It reads its own writes.
type Tx struct {
	*view
	revision uint64
	// level is the feature level at the start of the command.
	level  feature.Level
	output *writeBuffer
	// undoLog has the command's writes.
	undoLog []*write
	// encoded is reused for the value of each write.
	encoded []byte
}

func (t *Tx) beginCommand(revision uint64) {
	clear(t.undoLog)
	t.revision, t.level, t.undoLog = revision, readLevel(t), t.undoLog[:0]
}

// Revision returns the log index of the command.
func (t *Tx) Revision() uint64 { return t.revision }

// Try runs change and rolls its writes back if it returns an error. Calls may nest.
func (t *Tx) Try(change func() error) error {
	writeCount := len(t.undoLog)
	err := change()
	if err != nil {
		for _, undone := range slices.Backward(t.undoLog[writeCount:]) {
			t.output.removeWrite(undone)
		}
		t.changeCount++
		t.undoLog = slices.Delete(t.undoLog, writeCount, len(t.undoLog))
	}
	return err
}

// writeRow copies key and next.
func (t *Tx) writeRow(key []byte, next row) {
	t.changeCount++
	t.undoLog = append(t.undoLog, t.output.addWrite(key, next))
}
