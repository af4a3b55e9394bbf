package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainOfStoppedServerWaitsForIncompleteMoves(t *testing.T) {
	servers := []serverReport{{Name: "stopped", FormerReplicaCount: 4, incompleteMoveCount: 3}}
	require.EqualValues(t, 3, countUndrainedReplicas(servers, "stopped"))
}

func TestDrainFailsOnceOnlyUnreadableBlocksRemain(t *testing.T) {
	servers := []serverReport{{Name: "damaged", Up: true, FormerReplicaCount: 3, unreadableMoveCount: 2}}
	require.NoError(t, checkDrainCanEnd(servers, "damaged"))
	servers[0].FormerReplicaCount = 2
	require.ErrorContains(t, checkDrainCanEnd(servers, "damaged"), "no copy is readable")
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
