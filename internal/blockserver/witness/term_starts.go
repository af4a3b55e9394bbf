package witness

import (
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/slotfile"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// termFileName is beside the record's file. Each term start stays true, so an old or missing file is only incomplete.
const termFileName = "TERMS"

// openTermFile returns the file in the active directory, and its content if that is readable.
func (w *Witness) openTermFile() (*slotfile.File, []byte) {
	record := w.files[w.activeIndex]
	path := record.FS.PathJoin(record.FS.PathDir(record.Path), termFileName)
	file := &slotfile.File{FS: record.FS, Path: path, SlotSize: 4 << 10}
	encoded, _ := file.Load()
	return file, encoded
}

func (w *Witness) loadTermStarts(name string) []*protocol.TermStart {
	if len(w.files) == 0 {
		return nil
	}
	stored := &protocol.WitnessState{}
	if _, encoded := w.openTermFile(); proto.Unmarshal(encoded, stored) != nil || stored.Name != name {
		return nil
	}
	return stored.TermStarts
}

// saveTermStarts returns the term starts that are stored afterwards. The next request repeats a failed write.
func (w *Witness) saveTermStarts(state *protocol.WitnessState, starts []*protocol.TermStart) []*protocol.TermStart {
	next := &protocol.WitnessState{Name: state.Name, TermStarts: starts}
	if len(starts) == 0 || proto.Equal(next, &protocol.WitnessState{Name: state.Name, TermStarts: state.TermStarts}) {
		return state.TermStarts
	}
	file, _ := w.openTermFile()
	if encoded, err := proto.Marshal(next); err != nil || file.Save(encoded) != nil {
		return state.TermStarts
	}
	return starts
}
