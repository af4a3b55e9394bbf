package frontier

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestSetMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var set Set
		var model [70]bool
		for range 10 {
			first, length := random.IntN(64), random.IntN(6)
			before, beforeEncoding := set, set.Encode()
			set.Add(block.TransactionID(first), block.TransactionID(first+length))
			require.Equal(t, beforeEncoding, before.Encode(), "Add changed a copy")
			for offset := range length {
				model[first+offset] = true
			}
		}
		decoded, err := Decode(set.Encode())
		require.NoError(t, err)
		for id, expected := range model {
			require.Equal(t, expected, decoded.Contains(block.TransactionID(id)))
		}
	}
}

// encodeAtLevel1 returns the encoding that v0.1.0 stored.
func encodeAtLevel1(state SweepState) []byte {
	output := state.Closed.appendEncoding(binary.AppendUvarint(nil, state.Cycle))
	output = binary.AppendUvarint(output, uint64(len(state.Skipped)))
	for _, family := range slices.Sorted(maps.Keys(state.Skipped)) {
		output = state.Skipped[family].appendEncoding(binary.AppendUvarint(output, uint64(family)))
	}
	return output
}

func TestSkippedFamilyKeepsEarlierFrontier(t *testing.T) {
	newKey := func(family block.FamilyID, transaction block.TransactionID) block.Key {
		return block.Key{Family: family, ID: block.ID{Transaction: transaction}}
	}
	state := SweepState{}.Advance(1, NewSet(Range{1, 10}), nil)
	state = state.Advance(2, NewSet(Range{1, 20}), []block.FamilyID{7})
	expected := state.Advance(3, NewSet(Range{1, 30}), []block.FamilyID{7})
	state, err := DecodeSweepState(encodeAtLevel1(expected))
	require.NoError(t, err)
	require.Equal(t, expected.Encode(), state.Encode())
	require.True(t, state.Covers(newKey(7, 9)))
	require.False(t, state.Covers(newKey(7, 10)))
	require.True(t, state.Covers(newKey(8, 29)))
	require.True(t, state.Advance(4, state.Closed, nil).Covers(newKey(7, 29)))
}

func TestSweepStateGrowsWithTheSumOfLeasesAndSkippedFamilies(t *testing.T) {
	const leaseCount, familiesPerCycle, cycleCount = 10_000, 25_000, 4
	var state SweepState
	var skipped []block.FamilyID
	for cycle := range block.TransactionID(cycleCount) {
		var ranges []Range
		for lease := range block.TransactionID(leaseCount) {
			ranges = append(ranges, Range{lease << 24, lease<<24 + cycle + 1})
		}
		for range familiesPerCycle {
			skipped = append(skipped, block.FamilyID(len(skipped)+1))
		}
		state = state.Advance(uint64(cycle+1), NewSet(ranges...), skipped)
	}
	encoded := state.Encode()
	t.Logf("encoded_size=%d frontier_size=%d", len(encoded), len(state.Closed.Encode()))
	require.Less(t, len(encoded), cycleCount*len(state.Closed.Encode())+2*len(skipped))
	decoded, err := DecodeSweepState(encoded)
	require.NoError(t, err)
	for index, family := range skipped {
		firstOpen := block.TransactionID(index / familiesPerCycle)
		require.False(t, decoded.getFrontier(family).Contains(firstOpen))
		require.Equal(t, firstOpen > 0, decoded.getFrontier(family).Contains(firstOpen-1))
	}
}

func FuzzDecodeSweepState(f *testing.F) {
	seed := SweepState{}.Advance(1, NewSet(Range{1, 4}, Range{9, 1 << 40}), []block.FamilyID{3})
	seed = seed.Advance(2, NewSet(Range{1, 1 << 40}), []block.FamilyID{2, 3, 5})
	f.Add(seed.Encode())
	f.Add(encodeAtLevel1(seed))
	f.Fuzz(func(t *testing.T, input []byte) {
		if state, err := DecodeSweepState(input); err == nil {
			for _, encoded := range [][]byte{state.Encode(), encodeAtLevel1(state)} {
				again, err := DecodeSweepState(encoded)
				require.NoError(t, err)
				require.Equal(t, state, again)
			}
			require.Equal(t, state.Closed, NewSet(state.Closed.Ranges()...))
		}
	})
}
