package frontier

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// SweepState is a partition replica's range tombstone for every block that was ever freed (R11). The zero value is
// cycle 0 and covers nothing. A SweepState is immutable.
type SweepState struct {
	Cycle  uint64
	Closed Set
	// Skipped holds, for each family that Cycle skipped, the frontier of the last sweep that covered it.
	Skipped map[block.FamilyID]Set
}

// Covers reports whether the block is dead if the replica has no index row for it.
func (s SweepState) Covers(key block.Key) bool {
	return s.getFrontier(key.Family).Contains(key.Transaction)
}

func (s SweepState) getFrontier(family block.FamilyID) Set {
	if earlier, ok := s.Skipped[family]; ok {
		return earlier
	}
	return s.Closed
}

// GetEra returns the era of s.Cycle.
func (s SweepState) GetEra() uint64 { return block.GetCycleEra(s.Cycle) }

// DiscardBeforeEra returns the zero state if s is of an earlier era than era, and otherwise s. A restored catalog may
// reference blocks that an earlier era has freed.
func (s SweepState) DiscardBeforeEra(era uint64) SweepState {
	if s.GetEra() < era {
		return SweepState{}
	}
	return s
}

// Advance returns the state after sweeping cycle.
func (s SweepState) Advance(cycle uint64, closed Set, skipped []block.FamilyID) SweepState {
	next := SweepState{Cycle: cycle, Closed: closed}
	for _, family := range skipped {
		next.addSkipped(family, s.getFrontier(family))
	}
	return next
}

// maxSkippedRangeCount keeps the frontiers of the skipped families within a quarter of the limit on messages.
const maxSkippedRangeCount = 200_000

// LimitSize returns s with an empty frontier for each skipped family beyond maxSkippedRangeCount encoded ranges.
// Repair may then copy that family's garbage from a stale peer, until a cycle covers the family again.
func (s SweepState) LimitSize() SweepState {
	limited := SweepState{Cycle: s.Cycle, Closed: s.Closed}
	var frontiers setTable
	rangeCount := 0
	for _, family := range slices.Sorted(maps.Keys(s.Skipped)) {
		earlier, knownCount := s.Skipped[family], len(frontiers)
		isShared := frontiers.internSet(earlier) < knownCount
		switch {
		case isShared:
		case rangeCount+len(earlier.ranges) <= maxSkippedRangeCount:
			rangeCount += len(earlier.ranges)
		default:
			earlier, frontiers = Set{}, frontiers[:knownCount]
		}
		limited.addSkipped(family, earlier)
	}
	return limited
}

func (s *SweepState) addSkipped(family block.FamilyID, earlier Set) {
	if s.Skipped == nil {
		s.Skipped = map[block.FamilyID]Set{}
	}
	s.Skipped[family] = earlier
}

// Encode returns the encoding that docs/internals/formats/gc.md describes. Equal states have equal encodings.
func (s SweepState) Encode() []byte {
	output := s.Closed.appendEncoding(binary.AppendUvarint(nil, s.Cycle))
	const ungroupedFamilyCount = 0
	return s.appendGroups(binary.AppendUvarint(output, ungroupedFamilyCount), slices.Sorted(maps.Keys(s.Skipped)))
}

// appendGroups appends each distinct frontier of the ascending families once, followed by the families that have it.
func (s SweepState) appendGroups(output []byte, families []block.FamilyID) []byte {
	var frontiers setTable
	groups := map[int][]block.FamilyID{}
	for _, family := range families {
		index := frontiers.internSet(s.Skipped[family])
		groups[index] = append(groups[index], family)
	}
	for index, earlier := range frontiers {
		output = binary.AppendUvarint(earlier.appendEncoding(output), uint64(len(groups[index])))
		var previous block.FamilyID
		for _, family := range groups[index] {
			output, previous = binary.AppendUvarint(output, uint64(family-previous)), family
		}
	}
	return output
}

// setTable holds distinct sets.
type setTable []Set

// internSet returns the index of the element that equals set, and appends set if there is none.
func (t *setTable) internSet(set Set) int {
	index := slices.IndexFunc(*t, func(known Set) bool {
		return len(known.ranges) == len(set.ranges) &&
			(len(set.ranges) == 0 || &known.ranges[0] == &set.ranges[0] || slices.Equal(known.ranges, set.ranges))
	})
	if index < 0 {
		index, *t = len(*t), append(*t, set)
	}
	return index
}

// DecodeSweepState is the inverse of SweepState.Encode, and also reads the ungrouped families of feature level 1.
// Empty input is the zero state.
func DecodeSweepState(input []byte) (SweepState, error) {
	if len(input) == 0 {
		return SweepState{}, nil
	}
	reader := decoder{input: input}
	state := SweepState{Cycle: reader.readNumber(), Closed: reader.readSet()}
	var frontiers setTable
	for count := reader.readNumber(); count > 0 && !reader.malformed; count-- {
		family, index := block.FamilyID(reader.readNumber()), frontiers.internSet(reader.readSet())
		state.addSkipped(family, frontiers[index])
	}
	for reader.offset < len(input) && !reader.malformed {
		earlier, family := reader.readSet(), block.FamilyID(0)
		for count := reader.readNumber(); count > 0 && !reader.malformed; count-- {
			family += block.FamilyID(reader.readNumber())
			state.addSkipped(family, earlier)
		}
	}
	return state, reader.finish()
}
