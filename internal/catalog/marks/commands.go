// Package marks keeps the copies in the caches of mounts coherent. A cache key that may have a subscriber has a mark in
// the replicated state. Apply declines a command that would change a marked key, and the leader then revokes the key,
// removes the mark and proposes the command again. docs/internals/mount-cache.md describes the protocol.
package marks

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	markTable = state.NewTable[protocol.CacheMark](225) // key
	// markIndex saves the applier a read of an absent row for each key that a command changes.
	markIndex = state.NewReferenceIndex(markTable, func(mark *protocol.CacheMark) []uint64 { return []uint64{mark.Key} })
	// currentTerm is the revision of the last BeginCacheTerm.
	currentTerm = state.NewCounter(226)

	beginTermCommand   = state.NewCommand[protocol.Empty, uint64](225, "BeginCacheTerm")
	updateMarksCommand = state.NewCommand[protocol.MarkUpdate, protocol.Empty](226, "UpdateMarks")
)

var errTermEnded = errcode.Unavailable.Errorf("this replica's service for the caches of mounts is starting or stopping")

// RegisterCommands adds the package's commands and its guard to machine.
func RegisterCommands(machine *state.Machine) {
	beginTermCommand.Register(machine, applyBeginTerm)
	updateMarksCommand.Register(machine, applyUpdateMarks)
	machine.SetGuard(declineMarkedChanges)
}

func applyBeginTerm(tx *state.Tx, _ *protocol.Empty) (*uint64, error) {
	currentTerm.Set(tx, tx.Revision())
	return new(tx.Revision()), state.GetLevel(tx).Require(feature.Level3, "the cache of a mount")
}

// applyUpdateMarks refuses an update from an earlier term, whose revocations did not reach the current subscribers.
func applyUpdateMarks(tx *state.Tx, update *protocol.MarkUpdate) (*protocol.Empty, error) {
	if update.Term != currentTerm.Get(tx) {
		return nil, errTermEnded
	}
	for _, added := range update.AddedMarks {
		if markIndex.Get(tx, added.Key) == 0 {
			markIndex.Add(tx, added.Key, 1)
			markTable.Put(tx, state.NewKey(added.Key), added)
		}
	}
	for _, key := range update.RemovedKeys {
		if markIndex.Get(tx, key) != 0 {
			markIndex.Add(tx, key, -1)
			markTable.Delete(tx, state.NewKey(key))
		}
	}
	return &protocol.Empty{}, nil
}

func listMarks(reader state.Reader) (marks []*protocol.CacheMark) {
	for _, mark := range markTable.Scan(reader, nil, nil) {
		marks = append(marks, mark)
	}
	return marks
}

func hasMarks(reader state.Reader) bool {
	for range markTable.Scan(reader, nil, nil) {
		return true
	}
	return false
}
