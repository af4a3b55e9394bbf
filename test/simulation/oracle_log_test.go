package simulation

import (
	"bytes"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// logOracle checks that all replicas apply one sequence of entries. An entry counts as committed and acknowledged once
// any replica has applied it.
type logOracle struct {
	*oracle
	// entries is keyed by index. It has gaps between eras.
	entries   map[uint64]logEntry
	lastIndex uint64
	// leaders is keyed by term.
	leaders     map[uint64]string
	highestTerm uint64
	// electionTime is when the leader of highestTerm took office.
	electionTime time.Duration
	membership   *consensuspb.Membership
	// witnessedIndex is that of the previous membership, which a majority of the witnesses has stored.
	witnessedIndex uint64
	// firstWitnessIndex is that of the first membership with a witness. Most of R14 applies only from then on.
	firstWitnessIndex uint64
	// irrevocableIndex is that of the last change of the term or membership, or by the operator. The oracle cannot follow
	// a rollback past it.
	irrevocableIndex uint64
}

type logEntry struct {
	command   []byte
	applyTime time.Duration
}

// checkBatch is called before the named replica applies commands.
func (l *logOracle) checkBatch(name string, firstIndex uint64, commands [][]byte, metadata []byte) {
	for offset, command := range commands {
		index := firstIndex + uint64(offset)
		if index != l.lastIndex+1 {
			if entry, exists := l.entries[index]; exists && !bytes.Equal(entry.command, command) || index > l.lastIndex {
				l.Failf("R14: %s applies another entry at index=%d, and the log ends at index=%d", name, index, l.lastIndex)
			}
			continue
		}
		l.entries[index], l.lastIndex = logEntry{command, l.Now()}, index
		if offset < len(commands)-1 || metadata == nil {
			l.applyEntry(index, command, nil)
		} else {
			l.applyEntry(index, command, metadata)
			l.recordMetadata(metadata)
		}
	}
}

func (l *logOracle) recordMetadata(encoded []byte) {
	l.irrevocableIndex = l.lastIndex
	membership := mustSucceed(consensuspb.DecodeMetadata(encoded)).Membership
	if membership.Index > l.membership.GetIndex() {
		l.logf("membership %v", membership)
		l.witnessedIndex, l.membership = l.membership.GetIndex(), membership
		if len(membership.Witnesses) > 0 {
			l.firstWitnessIndex = min(l.firstWitnessIndex, membership.Index)
		}
	}
}

// checkElection is called when the named replica has applied the first entry of its term.
func (l *logOracle) checkElection(name string, term uint64) {
	if other, exists := l.leaders[term]; exists {
		l.Failf("R14: %s leads term=%d, which %s has already led", name, term, other)
	}
	if term > l.highestTerm {
		l.electionTime = l.Now()
	}
	l.leaders[term], l.highestTerm = name, max(l.highestTerm, term)
	l.countEventIf(l.isMarking, eventElectionDuringMark)
}

// compareState compares machine with the reference, if it has applied every entry.
func (l *logOracle) compareState(name string, machine *state.Machine) {
	if index, _ := machine.GetApplied(); index != l.lastIndex {
		return
	}
	_, digest := machine.ComputeHash()
	if _, expected := l.reference.machine.ComputeHash(); !bytes.Equal(digest, expected) {
		l.Failf("%s has state hash=%x at index=%d, expected %x", name, digest, l.lastIndex, expected)
	}
}

// beginEra adopts the state of machine, which trust-disk has derived from the entries up to retainedIndex.
func (l *logOracle) beginEra(machine *state.Machine, retainedIndex uint64) {
	l.protection.refresh()
	index, metadata, snapshot := machine.OpenSnapshot()
	reference := l.reference.machine
	panicOnError(errors.Join(reference.StageSnapshot(snapshot), snapshot.Close(), reference.InstallSnapshot()))
	if block.GetEra(index) <= block.GetEra(l.lastIndex) {
		l.Failf("R14: trust-disk continues at index=%d, which is in no era after index=%d", index, l.lastIndex)
	}
	l.countEvent(eventEraBegun)
	l.countEventIf(retainedIndex < l.lastIndex, eventEntriesLost)
	for lostIndex := retainedIndex + 1; l.entries[lostIndex].applyTime > 0; lostIndex++ {
		if bytes.HasPrefix(l.entries[lostIndex].command, []byte{commandOpenLease}) {
			l.protection.leaseCount--
		}
	}
	l.entries[index], l.lastIndex = logEntry{applyTime: l.Now()}, index
	l.recordMetadata(metadata)
	l.namespace.rollBackHistory(retainedIndex)
	l.snapshots.dropLostSnapshots(retainedIndex)
	l.protection.skipEras(block.GetEra(index) - block.GetEra(retainedIndex))
	l.isMarking = false
}
