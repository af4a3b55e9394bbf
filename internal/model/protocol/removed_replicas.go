package protocol

import (
	"bytes"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// CheckRemovedReplicas refuses a removed catalog replica, and each unrecorded certificate that one has signed.
func (l *IdentityList) CheckRemovedReplicas(peer rpc.Peer) error {
	removed := l.GetRemovedCatalogIds()
	if len(removed) == 0 {
		return nil
	}
	// A certificate of v0.1.0 states no kind, and a block server may have the name of a replica.
	isReplica := peer.Kind == rpc.KindCatalog || peer.Role == rpc.RoleServer && peer.Kind == "" &&
		!slices.Contains(l.BlockServers, peer.Name) && !slices.Contains(l.RemovedBlockServers, peer.Name)
	if isReplica && slices.Contains(removed, uint32(rpc.ComputeReplicaID(peer.Name))) {
		return errcode.PermissionDenied.Errorf("catalog replica %q was removed: `cowstore catalog add` readmits it",
			peer.Name)
	}
	if !slices.Contains(removed, uint32(peer.Delegation.Issuer)) {
		return nil
	}
	if _, isRecorded := slices.BinarySearchFunc(l.RecordedDigests, peer.Delegation.Digest,
		func(recorded []byte, digest [rpc.DelegationDigestSize]byte) int {
			return bytes.Compare(recorded, digest[:])
		},
	); !isRecorded {
		return errcode.PermissionDenied.Errorf(
			"a removed catalog replica signed the certificate of %q, and the catalog has no record of it", peer.Name)
	}
	return nil
}
