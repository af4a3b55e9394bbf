package combiner

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullVerificationTableEvictsOnlyAFinishedEntry(t *testing.T) {
	var table verificationTable
	var last *verification
	for index := range maxSharedVerifications {
		last, _ = table.acquireEntry(strconv.Itoa(index))
	}
	refused, _ := table.acquireEntry("added")
	require.Nil(t, refused)

	close(last.done)
	_, isNew := table.acquireEntry("added")
	require.True(t, isNew)
	require.Len(t, last.evicted, 1)
	table.removeEntry(last)
	require.Len(t, table.entries, maxSharedVerifications)
}
