package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedEventLimitsCompleteness(t *testing.T) {
	database := NewDatabase(&Machine{}, nil)
	tx := &database.machine.tx
	for tx.revision = 1; tx.revision <= maxRecentEventCount+2; tx.revision++ {
		tx.RecordEvent(tx.revision, 7)
	}
	for key, expected := range map[uint64]Event{2: {}, 3: {Revision: 3, Value: 7}} {
		event, completeAfter := database.FindEvent(key)
		require.Equal(t, expected, event)
		require.EqualValues(t, 2, completeAfter)
	}
}
