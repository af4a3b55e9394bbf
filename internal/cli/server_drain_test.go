package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainOfStoppedServerWaitsForIncompleteMoves(t *testing.T) {
	servers := []serverReport{{Name: "stopped", FormerReplicaCount: 4, incompleteMoveCount: 3}}
	require.EqualValues(t, 3, countUndrainedReplicas(servers, "stopped"))
}
