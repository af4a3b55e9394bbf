package node

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// downloadMethods return the content of a block, or a capability for it.
var downloadMethods = []*rpc.Descriptor{
	protocol.GetBlock.Descriptor, protocol.GetRelayedBlock.Descriptor, protocol.DeriveRanges.Descriptor,
	protocol.ProxyGet.Descriptor, protocol.WalkTree.Descriptor,
}

// installGrantFilter refuses the downloadMethods of mux to a user who has no grant at all. The catalog confirms each
// refusal, because the user may have received a grant since the result of getIdentities was fetched.
func installGrantFilter(mux *rpc.Mux, catalog *catalogclient.Client, getIdentities func() *protocol.IdentityList) {
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if !slices.Contains(downloadMethods, method) {
			return next
		}
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if err := checkAnyGrant(ctx, catalog, getIdentities().GetCredentialsWithoutGrants()); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
}

func checkAnyGrant(ctx context.Context, catalog *catalogclient.Client, credentialsWithoutGrants []uint64) error {
	peer := rpc.GetPeer(ctx)
	if _, isListed := slices.BinarySearch(credentialsWithoutGrants, peer.CredentialID); !isListed {
		return nil
	}
	if rpc.IsInline(ctx) {
		return rpc.ErrWouldBlock
	}
	user := &protocol.User{Name: peer.Name, CredentialId: peer.CredentialID}
	_, err := catalogclient.Call(ctx, catalog, protocol.AuthorizeDownload, user)
	if err == nil || errors.Is(err, errcode.PermissionDenied) {
		return err
	}
	return errcode.Unavailable.Errorf("the catalog has not confirmed a grant of user %q: %s", peer.Name, err.Error())
}
