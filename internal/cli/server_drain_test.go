package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestDrainOfStoppedServerWaitsForIncompleteMoves(t *testing.T) {
	server := &protocol.ServerInfo{FormerMemberCount: 4, IncompleteMoveCount: 3}
	require.EqualValues(t, 3, describeDrain(server, "stopped").remainingCount)
}

func TestDrainFailsOnceOnlyUnreadableBlocksRemain(t *testing.T) {
	server := &protocol.ServerInfo{Up: true, FormerMemberCount: 3, UnreadableMoveCount: 2}
	require.NoError(t, describeDrain(server, "damaged").obstacle)
	server.FormerMemberCount = 2
	require.ErrorContains(t, describeDrain(server, "damaged").obstacle, "no copy is readable")
}

func TestDrainOutlastsABriefStall(t *testing.T) {
	var stall drainStall
	cause := errors.New("stalled")
	for _, last := range []error{nil, cause} {
		for range drainStallTimeout/drainPollInterval - 1 {
			require.NoError(t, stall.recordPoll(cause))
		}
		require.Equal(t, last, stall.recordPoll(last))
	}
}
