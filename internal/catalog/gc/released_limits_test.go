package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// These constants decide the effect of log entries in states that the recorded logs need not reach.
func TestLimitsOfLogEntriesHaveTheirReleasedValues(t *testing.T) {
	const message = "replicas of two releases would diverge: put the new value behind a new feature level"
	assert.Equal(t, 24*time.Hour, fullPassInterval, message)
	assert.Equal(t, 16, maxPendingCycles, message)
	assert.Equal(t, 32, retainedCycleCount, message)
}
