package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

func TestSettingsAreRefusedIfTheLimitOnPendingCyclesDelaysSpace(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	assignments := []string{"lease_ttl=15m", "cycle_interval=1m", "grace_period=22h"}
	_, err := alice.SetSettings(alice.ctx, &protocol.SetSettingsRequest{Assignments: assignments})
	require.ErrorContains(t, err, "grace_period / 14")
	_, err = settings.New(assignments)
	require.ErrorContains(t, err, "grace_period / 14")
}
