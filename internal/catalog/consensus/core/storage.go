package core

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// entryOverhead approximates the memory of an entry without its data.
const entryOverhead = 128

// position identifies a log entry.
type position struct{ term, index uint64 }

func getPosition(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

// isBelow orders the ends of two logs as a Raft election does.
func (p position) isBelow(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func (p position) buildSnapshot(membership *consensuspb.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Term: &p.term, Index: &p.index, ConfState: membership.BuildConfState()},
	}
}

// storage is the in-memory copy of the durable log, and the state machine's position in it. It implements raft.Storage.
type storage struct {
	*raft.MemoryStorage
	state raftlog.State
	// applied is in the log, or directly precedes it.
	applied    position
	membership *consensuspb.Membership
	// changes has the log's membership changes in index order, so that finding a membership reads no entry.
	changes []membershipEntry
	// needsReset is true while the log on disk has entries that loadStorage discarded.
	needsReset bool
}

// membershipEntry is a decoded entry of type EntryConfChange.
type membershipEntry struct {
	index      uint64
	membership *consensuspb.Membership
}

// InitializeStorage prepares an empty log for self, a founding member. membership.Index must follow the index that
// machine has applied. The log begins after it, so a replica that joins later always starts from a snapshot.
func InitializeStorage(
	log *raftlog.Log,
	machine StateMachine,
	membership *consensuspb.Membership,
	self *consensuspb.Member,
	level feature.Level,
	incarnation uint64,
) error {
	state := raftlog.State{
		Incarnation:   incarnation,
		RaftID:        self.RaftId,
		AssignedIndex: self.AssignedIndex,
		Term:          membership.GetFoundingTerm(),
		Commit:        membership.Index,
	}
	machine.Apply(membership.Index, [][]byte{nil}, consensuspb.EncodeMetadata(state.Term, membership))
	if err := machine.Sync(); err != nil {
		return err
	}
	if err := log.Maintain(0); err != nil {
		return err
	}
	if err := log.WriteLocalState(encodeFoundingState(membership, level)); err != nil {
		return err
	}
	return log.Write(raftlog.Batch{State: state, ResetIndex: membership.Index + 1})
}

// encodeFoundingState returns a consensuspb.LocalState whose generations fence the machines of earlier eras.
func encodeFoundingState(membership *consensuspb.Membership, level feature.Level) []byte {
	var generations consensuspb.Generations
	for _, member := range membership.Members {
		founding := &consensuspb.Generation{Address: member.Address, Era: block.GetEra(membership.Index)}
		generations, _ = generations.Merge(founding)
	}
	return consensuspb.MustMarshal(&consensuspb.LocalState{FeatureLevel: level.Encode(), Generations: generations})
}

// loadStorage reconciles the log with the state machine. isComplete is false if entries between them are missing.
func loadStorage(contents raftlog.Contents, machine StateMachine) (s *storage, isComplete bool, err error) {
	appliedIndex, encoded := machine.GetApplied()
	metadata, err := consensuspb.DecodeMetadata(encoded)
	if err != nil {
		return nil, false, err
	}
	s = &storage{
		state: contents.State, applied: position{metadata.AppliedTerm, appliedIndex}, membership: metadata.Membership,
	}
	entries, offset := contents.Entries, appliedIndex-contents.FirstIndex
	switch {
	case contents.FirstIndex == appliedIndex+1:
		s.resetEntries(s.applied)
		s.appendEntries(entries)
	case contents.FirstIndex <= appliedIndex && offset < uint64(len(entries)) && getPosition(entries[offset]) == s.applied:
		s.resetEntries(getPosition(entries[0]))
		s.appendEntries(entries[1:])
	default:
		// Either entries are missing, or the last process ended between installing a snapshot and resetting the log.
		s.resetEntries(s.applied)
		s.needsReset = true
	}
	if s.state.Term < s.applied.term {
		s.state.Term, s.state.Vote = s.applied.term, raft.None
	}
	s.state.Commit = min(max(s.state.Commit, appliedIndex), s.getEnd().index)
	return s, contents.FirstIndex <= appliedIndex+1, nil
}

// isNewlyRestored reports whether the log is as a restore wrote it. Its machine may have the marker of the catalog
// that was lost, so the witnesses decide whether it is current.
func (s *storage) isNewlyRestored() bool {
	index := s.membership.GetIndex()
	return block.GetEra(index) > 0 && s.getEnd().index == index && s.state.AssignedIndex == index &&
		s.state.Term == s.membership.GetFoundingTerm() && s.state.Vote == raft.None
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}
	return state, s.membership.BuildConfState(), nil
}

// Snapshot implements raft.Storage. The result has no data: it only prompts a follower to fetch an image.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return s.applied.buildSnapshot(s.membership), nil
}

func (s *storage) resetEntries(base position) {
	s.MemoryStorage, s.changes, s.needsReset = raft.NewMemoryStorage(), nil, false
	assertNoError(s.ApplySnapshot(base.buildSnapshot(nil)))
}

// appendEntries replaces the log from the index of entries[0] on. It ignores the entries that have been compacted.
func (s *storage) appendEntries(entries []*raftpb.Entry) {
	baseIndex := s.getBaseIndex()
	for len(entries) > 0 && entries[0].GetIndex() <= baseIndex {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	assertNoError(s.Append(entries))
	s.changes = s.changes[:s.countChanges(entries[0].GetIndex()-1)]
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership := decodeMembershipChange(entry)
			s.changes = append(s.changes, membershipEntry{entry.GetIndex(), membership})
		}
	}
}

// compactEntries discards the entries up to and including lastIndex.
func (s *storage) compactEntries(lastIndex uint64) {
	assertNoError(s.Compact(lastIndex))
	s.changes = slices.Delete(s.changes, 0, s.countChanges(lastIndex))
}

// countChanges returns the number of membership changes in the log up to and including lastIndex.
func (s *storage) countChanges(lastIndex uint64) int {
	return sort.Search(len(s.changes), func(offset int) bool { return s.changes[offset].index > lastIndex })
}

// getBaseIndex returns the index that precedes the first entry.
func (s *storage) getBaseIndex() uint64 {
	firstIndex, err := s.FirstIndex()
	assertNoError(err)
	return firstIndex - 1
}

func (s *storage) getEnd() position {
	index, err := s.LastIndex()
	assertNoError(err)
	term, err := s.Term(index)
	assertNoError(err)
	return position{term, index}
}

// contains reports whether target is in the log or directly precedes it.
func (s *storage) contains(target position) bool {
	term, err := s.Term(target.index)
	return err == nil && term == target.term
}

// getEntries returns the entries after baseIndex, up to and including lastIndex.
func (s *storage) getEntries(baseIndex, lastIndex uint64) []*raftpb.Entry {
	if lastIndex <= baseIndex {
		return nil
	}
	entries, err := s.Entries(baseIndex+1, lastIndex+1, math.MaxUint64)
	assertNoError(err)
	return entries
}

// getCommittedMembership includes the changes that are not applied yet, of which a crash can leave any number.
func (s *storage) getCommittedMembership() *consensuspb.Membership {
	return s.findMembership(s.state.Commit)
}

func (s *storage) getLastMembership() *consensuspb.Membership {
	return s.findMembership(math.MaxUint64)
}

// findMembership returns the membership after the entry at lastIndex, or the applied one if that is later. The caller
// must not modify it.
func (s *storage) findMembership(lastIndex uint64) *consensuspb.Membership {
	if count := s.countChanges(lastIndex); count > 0 && s.changes[count-1].index > s.applied.index {
		return s.changes[count-1].membership
	}
	return s.membership
}

// mayHaveMember reports whether the committed membership, or the last one in the log, lists name.
func (s *storage) mayHaveMember(name string) bool {
	return s.getLastMembership().FindByName(name) != nil || s.getCommittedMembership().FindByName(name) != nil
}

func (s *storage) measureAppliedEntries() int {
	return measureEntries(s.getEntries(s.getBaseIndex(), s.applied.index))
}

func measureEntries(entries []*raftpb.Entry) int {
	size := 0
	for _, entry := range entries {
		size += entryOverhead + len(entry.Data)
	}
	return size
}

// assertNoError stops the process after an error that only a violated invariant can cause.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus invariant violated: %v", err))
	}
}
