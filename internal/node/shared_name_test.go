package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestCertificateWithoutAKindHasEveryKindOfItsName(t *testing.T) {
	names := []string{"host"}
	filter := installRevocationFilter(&rpc.Mux{},
		func(context.Context, *protocol.ListRevocationsRequest) (*protocol.RevocationList, error) {
			return &protocol.RevocationList{Identities: &protocol.IdentityList{Catalogs: names, BlockServers: names}}, nil
		})
	require.NoError(t, filter.fetchRevocations(t.Context(), &protocol.ListRevocationsRequest{}))
	peer := rpc.Peer{Name: "host", Role: rpc.RoleServer}
	require.NoError(t, filter.checkPeer(peer, protocol.SendServerHeartbeat.Descriptor))
	require.NoError(t, filter.checkPeer(peer, protocol.CopyBlocks.Descriptor))
	require.NoError(t, filter.checkPeer(peer, protocol.CheckNode.Descriptor))
	require.ErrorIs(t, filter.checkPeer(peer, protocol.Commit.Descriptor), errcode.PermissionDenied)
	peer.Kind = rpc.KindCatalog
	require.ErrorIs(t, filter.checkPeer(peer, protocol.CopyBlocks.Descriptor), errcode.PermissionDenied)
}
