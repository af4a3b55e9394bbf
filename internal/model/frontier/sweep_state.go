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

// Advance returns the state after sweeping cycle.
func (s SweepState) Advance(cycle uint64, closed Set, skipped []block.FamilyID) SweepState {
	next := SweepState{Cycle: cycle, Closed: closed}
	for _, family := range skipped {
		next.addSkipped(family, s.getFrontier(family))
	}
	return next
}

func (s *SweepState) addSkipped(family block.FamilyID, earlier Set) {
	if s.Skipped == nil {
		s.Skipped = map[block.FamilyID]Set{}
	}
	s.Skipped[family] = earlier
}

// Encode returns the cycle, the frontier, the count of skipped families and each (family, frontier) in ascending
// order. Equal states have equal encodings.
func (s SweepState) Encode() []byte {
	output := s.Closed.appendEncoding(binary.AppendUvarint(nil, s.Cycle))
	output = binary.AppendUvarint(output, uint64(len(s.Skipped)))
	for _, family := range slices.Sorted(maps.Keys(s.Skipped)) {
		output = s.Skipped[family].appendEncoding(binary.AppendUvarint(output, uint64(family)))
	}
	return output
}

// DecodeSweepState is the inverse of SweepState.Encode. Empty input is the zero state.
func DecodeSweepState(input []byte) (SweepState, error) {
	if len(input) == 0 {
		return SweepState{}, nil
	}
	reader := decoder{input: input}
	state := SweepState{Cycle: reader.readNumber(), Closed: reader.readSet()}
	for count := reader.readNumber(); count > 0 && !reader.malformed; count-- {
		state.addSkipped(block.FamilyID(reader.readNumber()), reader.readSet())
	}
	return state, reader.finish()
}
