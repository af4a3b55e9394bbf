package core

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

func newEmptyStorage(base position) *storage {
	s := &storage{applied: base, membership: &consensuspb.Membership{Index: base.index}}
	s.state.Commit = base.index
	s.resetEntries(base)
	return s
}

// newEntry stores the term in a change's membership, which tells it from an overwritten change at the same index.
func newEntry(at position, isChange bool) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &at.term, Index: &at.index}
	if isChange {
		membership := &consensuspb.Membership{Index: at.index, Members: []*consensuspb.Member{{RaftId: at.term}}}
		entry.Type = raftpb.EntryConfChange.Enum()
		entry.Data = consensuspb.MustMarshal(&raftpb.ConfChange{Context: consensuspb.MustMarshal(membership)})
	}
	return entry
}

func TestFindingAMembershipReadsNoEntry(t *testing.T) {
	s := newEmptyStorage(position{1, 2})
	for index := uint64(3); index < 1000; index++ {
		s.appendEntries([]*raftpb.Entry{newEntry(position{1, index}, index%400 == 0)})
	}
	s.state.Commit = 500
	s.MemoryStorage = nil // Any read of the log panics.
	require.EqualValues(t, 400, s.getCommittedMembership().Index)
	require.EqualValues(t, 800, s.getLastMembership().Index)
}

func TestMembershipsEqualThoseOfALogScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawIndex := func(minIndex, maxIndex uint64) uint64 { return minIndex + random.Uint64N(maxIndex-minIndex+1) }
	s := newEmptyStorage(position{1, 2})
	scanLog := func(lastIndex uint64) *consensuspb.Membership {
		_, membership := splitEntries(s.getEntries(s.applied.index, lastIndex), s.membership)
		return membership
	}
	for term := uint64(2); term < 5000; term++ {
		switch operation := random.IntN(20); {
		case operation < 10: // An append, which may overwrite the uncommitted entries.
			firstIndex := drawIndex(s.state.Commit, s.getEnd().index) + 1
			var entries []*raftpb.Entry
			for offset := range random.Uint64N(8) {
				entries = append(entries, newEntry(position{term, firstIndex + offset}, random.IntN(4) == 0))
			}
			s.appendEntries(entries)
		case operation < 14:
			s.state.Commit = drawIndex(s.state.Commit, s.getEnd().index)
		case operation < 17:
			index := drawIndex(s.applied.index, s.state.Commit)
			s.membership = scanLog(index)
			s.applied.index = index
		case operation < 19 && s.applied.index > s.getBaseIndex():
			s.compactEntries(drawIndex(s.getBaseIndex()+1, s.applied.index))
			require.Zero(t, s.countChanges(s.getBaseIndex()))
		case operation == 19: // A snapshot, which may precede the end of the log.
			s.state.Commit = drawIndex(s.state.Commit, s.getEnd().index+2)
			s.applied, s.membership = position{term, s.state.Commit}, &consensuspb.Membership{Index: s.state.Commit}
			s.resetEntries(s.applied)
		}
		require.EqualExportedValues(t, scanLog(s.state.Commit), s.getCommittedMembership(), "term=%d", term)
		require.EqualExportedValues(t, scanLog(s.getEnd().index), s.getLastMembership(), "term=%d", term)
	}
}
