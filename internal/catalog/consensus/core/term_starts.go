package core

import (
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxTermStartCount bounds what a witness stores.
const maxTermStartCount = 64

// extendTermStarts returns the latest of known and of the changes of term among the applied entries in the log.
func (s *storage) extendTermStarts(known []*protocol.TermStart) []*protocol.TermStart {
	getTerm := func(index uint64) uint64 {
		term, err := s.Term(index)
		assertNoError(err)
		return term
	}
	starts := slices.Clone(known)
	for index := s.getBaseIndex(); index < s.applied.index && getTerm(index) < s.applied.term; {
		previousTerm := getTerm(index)
		index += uint64(sort.Search(int(s.applied.index-index), func(offset int) bool {
			return getTerm(index+uint64(offset)) > previousTerm
		}))
		starts = append(starts, &protocol.TermStart{Term: getTerm(index), Index: index, PreviousTerm: previousTerm})
	}
	slices.SortFunc(starts, func(left, right *protocol.TermStart) int { return cmp.Compare(left.Term, right.Term) })
	starts = slices.CompactFunc(starts, func(left, right *protocol.TermStart) bool { return left.Term == right.Term })
	return starts[max(0, len(starts)-maxTermStartCount):]
}

// dropOverwrittenEntries returns the prefix of entries that starts do not contradict. The others were never committed,
// and their transactions may have been resolved as aborted.
func dropOverwrittenEntries(entries []*raftpb.Entry, starts []*protocol.TermStart) []*raftpb.Entry {
	for _, start := range starts {
		if offset := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
			term, index := entry.GetTerm(), entry.GetIndex()
			return term < start.Term && (index >= start.Index || term > start.PreviousTerm) &&
				block.GetEra(index) == block.GetEra(start.Index)
		}); offset >= 0 {
			entries = entries[:offset]
		}
	}
	return entries
}
