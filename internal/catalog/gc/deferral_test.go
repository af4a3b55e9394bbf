package gc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferralsEndOnceTheStoresHaveGrownByAnEighthOfTheirFreeSpace(t *testing.T) {
	var growth spaceGrowth
	for _, step := range []struct {
		completeCycle uint64
		usedBytes     int64
		expected      bool
	}{
		{1, 200, false}, {1, 100, false}, {1, 200, false}, {1, 201, true},
		// The growth during the complete cycle's mark counts.
		{5, 300, true},
		{6, 110, false}, {6, 200, false},
	} {
		space := Space{UsedBytes: step.usedBytes, CapacityBytes: 1000}
		require.Equal(t, step.expected, growth.isSpaceLow(space, step.completeCycle), "step=%+v", step)
	}
}
