package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestSilentNodeDoesNotEndTheWaitForRenewals(t *testing.T) {
	status := &protocol.UpgradeStatus{Level: 2, SupportedLevel: 3, Nodes: []*protocol.ProgramStatus{{Name: "starting"}}}
	require.False(t, isWaitingForRenewals(status))
	status.Clients = []*protocol.ProgramStatus{{Name: "unknown", Lease: 1}}
	require.True(t, isWaitingForRenewals(status))
	status.Clients = append(status.Clients, &protocol.ProgramStatus{Lease: 2, Release: "v0.3.0", SupportedLevel: 2})
	require.False(t, isWaitingForRenewals(status))
}
