package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestNodeWithoutAKindIsRefusedPermanentlyOnlyOnceItIsListed(t *testing.T) {
	var identities *protocol.IdentityList
	filter := installRevocationFilter(&rpc.Mux{},
		func(context.Context, *protocol.ListRevocationsRequest) (*protocol.RevocationList, error) {
			return &protocol.RevocationList{Identities: identities, SupportsIdentities: true}, nil
		})
	peer, names := rpc.Peer{Name: "node", Role: rpc.RoleServer}, []string{"node"}
	require.ErrorIs(t, filter.checkPeer(peer, protocol.CopyBlocks.Descriptor), errcode.Unavailable)
	checkAfterFetch := func(fetched *protocol.IdentityList) error {
		identities = fetched
		require.NoError(t, filter.fetchRevocations(t.Context(), &protocol.ListRevocationsRequest{}))
		return filter.checkPeer(peer, protocol.CopyBlocks.Descriptor)
	}
	require.ErrorIs(t, checkAfterFetch(nil), errcode.Unavailable)
	require.ErrorIs(t, checkAfterFetch(&protocol.IdentityList{}), errcode.Unavailable)
	require.NoError(t, checkAfterFetch(&protocol.IdentityList{BlockServers: names}))
	require.ErrorIs(t, checkAfterFetch(&protocol.IdentityList{RemovedBlockServers: names}), errcode.PermissionDenied)
	require.ErrorIs(t, checkAfterFetch(nil), errcode.PermissionDenied, "the identities are unchanged")
}
