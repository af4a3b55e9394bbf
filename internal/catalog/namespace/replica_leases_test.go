package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestLeaseLimitDoesNotStopARestartedReplica(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.setSettings("user_lease_limit=1")
	_, err := alice.OpenLease(alice.ctx, &protocol.ClientInfo{Host: "host"})
	require.ErrorIs(t, err, errcode.LimitExceeded)
	ctx := rpc.WithPeer(t.Context(), rpc.Peer{Name: "catalog-1", Role: rpc.RoleServer})
	for range 3 {
		_, err := alice.OpenLease(ctx, &protocol.ClientInfo{Host: "host"})
		require.NoError(t, err)
	}
}
