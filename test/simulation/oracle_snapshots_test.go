package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// snapshotOracle keeps a copy of each snapshot's files, from the model of the namespace.
type snapshotOracle struct {
	*oracle
	// records is keyed by ID, and includes the removed snapshots.
	records map[uint64]*snapshotRecord
}

type snapshotRecord struct {
	logIndex uint64
	// files has relative paths.
	files fileTable
	// retainUntil is the end of the lifetime in true time, or 0 once the snapshot is removed or lost.
	retainUntil time.Duration
}

// findChangedSnapshot returns the ID in the result of a committed attempt, or 0.
func (s *snapshotOracle) findChangedSnapshot(user string, attempt *protocol.Attempt) uint64 {
	result := readReference(s.reference, func(reader state.Reader) *protocol.CommitResult {
		return namespace.GetOutcome(reader, user, attempt).Result
	})
	if len(result.GetFiles()) == 0 {
		return 0
	}
	return result.Files[0].Version
}

func (s *snapshotOracle) observeCreation(logIndex uint64, command *catalogpb.CreateSnapshot) {
	request := command.Request
	if id := s.findChangedSnapshot(command.Caller.User, request.Attempt); id != 0 && s.records[id] == nil {
		s.records[id] = &snapshotRecord{
			logIndex: logIndex, files: s.namespace.getCurrent().selectDirectory(request.Path),
			retainUntil: s.Now() + time.Duration(request.Lifetime),
		}
	}
}

func (s *snapshotOracle) observeRemoval(command *catalogpb.RemoveSnapshot) {
	if id := s.findChangedSnapshot(command.Caller.User, command.Request.Attempt); id != 0 {
		s.records[id].retainUntil = 0
	}
}

// observeRetirement ends the retention of the versions that the purge command names, unless they are current.
func (s *snapshotOracle) observeRetirement(command *catalogpb.RetireVersions) {
	s.protection.refresh()
	for _, item := range command.Items {
		if !s.namespace.getCurrent().hasVersion(item.Version) {
			s.protection.versions[item.Version].retainUntil = 0
			s.countEventIf(s.findHolder(item.Version) != 0, eventHeldVersionErased)
		}
	}
}

// dropLostSnapshots follows a rollback of the log to retainedIndex.
func (s *snapshotOracle) dropLostSnapshots(retainedIndex uint64) {
	for _, record := range s.records {
		if record.logIndex > retainedIndex {
			record.retainUntil = 0
		}
	}
}

// findHolder returns the ID of a snapshot that must still exist and has version, or 0.
func (s *snapshotOracle) findHolder(version uint64) uint64 {
	for _, id := range slices.Sorted(maps.Keys(s.records)) {
		if record := s.records[id]; s.Now() < record.retainUntil && record.files.hasVersion(version) {
			return id
		}
	}
	return 0
}

func (n fileTable) hasVersion(version uint64) bool {
	for _, file := range n {
		if file.version == version {
			return true
		}
	}
	return false
}

// findState returns the files after the log entry at logIndex.
func (n *namespaceOracle) findState(logIndex uint64) fileTable {
	for _, record := range n.undoLog {
		if record.logIndex > logIndex {
			return record.files
		}
	}
	return n.getCurrent()
}
