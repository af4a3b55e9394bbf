// Package witness lets a block server remember how far the catalog's log was committed, and who its members were. A
// catalog replica that recovers compares the catalog's disks with that (R14).
package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/slotfile"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	fileName = "WITNESS"
	// slotSize holds a membership with the most replicas and witnesses, each with the longest name and address.
	slotSize = 16 << 10
)

// Options are the inputs of a Witness.
type Options struct {
	FS vfs.FS
	// Directories are those of the server's stores. The record is kept in one, and moves on when that one fails.
	Directories []string
	// Name is the block server's.
	Name   string
	Random rand.Source
	Logger *slog.Logger
}

// Witness is safe for concurrent use. It starts no goroutine, and blocks only in disk I/O.
type Witness struct {
	fileSystem vfs.FS
	state      atomic.Pointer[protocol.WitnessState]
	// isSaving guards the fields below. A request never waits for it, so a hung disk holds only one.
	isSaving    atomic.Bool
	files       []*slotfile.File
	activeIndex int
}

// Open loads the highest record. If a file is unreadable, the witness is empty: that file may have had a higher one.
func Open(options Options) *Witness {
	w, isComplete := &Witness{fileSystem: options.FS}, true
	state := &protocol.WitnessState{Name: options.Name, ProcessId: options.Random.Uint64() | 1}
	for index, directory := range options.Directories {
		file := w.newFile(directory)
		w.files = append(w.files, file)
		stored := &protocol.WitnessState{}
		encoded, err := file.Load()
		if err = cmp.Or(err, proto.Unmarshal(encoded, stored)); err != nil {
			options.Logger.Warn("the witness record is unreadable", "path", file.Path, "error", err)
			isComplete = false
		}
		// A disk that was moved from another server says nothing about what this one has acknowledged.
		if stored.Name == options.Name && isBelow(state.Record, stored.Record) {
			state.Record, w.activeIndex = stored.Record, index
		}
	}
	if !isComplete {
		state.Record = nil
	}
	state.TermStarts = w.loadTermStarts(options.Name)
	w.state.Store(state)
	return w
}

func (w *Witness) newFile(directory string) *slotfile.File {
	return &slotfile.File{FS: w.fileSystem, Path: w.fileSystem.PathJoin(directory, fileName), SlotSize: slotSize}
}

// SetDirectories replaces Options.Directories, of which there is at least one. If that drops the directory of the
// record, it first copies the record to another. After an error nothing has changed.
func (w *Witness) SetDirectories(directories []string) error {
	if !w.isSaving.CompareAndSwap(false, true) {
		return errors.New("a write of the witness record is in progress")
	}
	defer w.isSaving.Store(false)
	var files []*slotfile.File
	for _, directory := range directories {
		file := w.newFile(directory)
		index := slices.IndexFunc(w.files, func(known *slotfile.File) bool { return known.Path == file.Path })
		if index >= 0 {
			file = w.files[index]
		} else {
			_, _ = file.Load() // It finds the slot to write first. A write to an unreadable file fails or repairs it.
		}
		files = append(files, file)
	}
	activeIndex := slices.Index(files, w.files[w.activeIndex])
	if activeIndex >= 0 {
		w.files, w.activeIndex = files, activeIndex
		return nil
	}
	state := w.state.Load()
	moved := &protocol.WitnessState{Name: state.Name, Record: state.Record, ProcessId: state.ProcessId}
	encoded, err := proto.Marshal(moved)
	if err == nil && state.Record != nil {
		err = files[0].Save(encoded)
	}
	if err != nil {
		return fmt.Errorf("move the witness record: %w", err)
	}
	w.files, w.activeIndex = files, 0
	moved.TermStarts = w.saveTermStarts(moved, state.TermStarts)
	w.state.Store(moved)
	return nil
}

func isBelow(record, other *protocol.WitnessRecord) bool {
	return cmp.Or(cmp.Compare(record.GetTerm(), other.GetTerm()), cmp.Compare(record.GetIndex(), other.GetIndex())) < 0
}

// Sync serves protocol.SyncWitness.
func (w *Witness) Sync(_ context.Context, request *protocol.SyncWitnessRequest) (*protocol.WitnessState, error) {
	if request.Record == nil || !w.isSaving.CompareAndSwap(false, true) {
		return w.state.Load(), nil
	}
	defer w.isSaving.Store(false)
	state := w.state.Load()
	isEraUsed := request.IsNewEra && block.GetEra(request.Record.Index) <= block.GetEra(state.Record.GetIndex())
	if request.ProcessId != state.ProcessId || isEraUsed || !isBelow(state.Record, request.Record) {
		return state, nil
	}
	starts := w.saveTermStarts(state, request.TermStarts)
	state = &protocol.WitnessState{Name: state.Name, Record: request.Record, ProcessId: state.ProcessId}
	encoded, err := proto.Marshal(state)
	if err != nil {
		return nil, err
	}
	if err := w.files[w.activeIndex].Save(encoded); err != nil {
		w.activeIndex = (w.activeIndex + 1) % len(w.files)
		return nil, fmt.Errorf("store the witness record: %w", err)
	}
	state.TermStarts = starts
	w.state.Store(state)
	return state, nil
}
