package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandIsAppendedAtItsReservedIndexUnlessThatHasPassed(t *testing.T) {
	w, a, _, _ := startThree(t)
	w.reservationInterval = 1
	reservedIndex := a.getStatistics().AppliedIndex + reservationDistance
	first, second := w.propose(a, nil), w.propose(a, nil)
	w.runFor(100 * time.Millisecond)
	require.True(t, first.isAcknowledged() && second.isAcknowledged())
	require.Equal(t, []uint64{reservedIndex, reservedIndex + 1}, []uint64{first.index, second.index})
}
