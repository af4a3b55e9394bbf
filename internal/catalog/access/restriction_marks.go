package access

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// GetClusterRestrictionMark returns the value of protocol.RestrictionTopic in this replica's state.
func (s *Service) GetClusterRestrictionMark(context.Context) (*protocol.RestrictionMark, error) {
	mark := &protocol.RestrictionMark{}
	return mark, s.database.ReadLocal(func(reader state.Reader) error {
		list := sharedRevocations.Get(reader, revocationsKey)
		mark.RevokedCount = uint64(len(list.GetCredentialIds()))
		for _, restriction := range list.GetRestrictions() {
			mark.Revision = max(mark.Revision, restriction.Revision&^level2RestoreMarker)
		}
		return nil
	})
}

func (s *Service) getRestrictionMark(ctx context.Context, _ *protocol.Empty) (*protocol.RestrictionMark, error) {
	mark, peer := &protocol.RestrictionMark{}, rpc.GetPeer(ctx)
	return mark, s.database.Read(ctx, func(reader state.Reader) error {
		for _, restriction := range sharedRevocations.Get(reader, revocationsKey).GetRestrictions() {
			if restriction.CredentialId == peer.CredentialID {
				mark.Revision = restriction.Revision
			}
		}
		return CheckCredentials(reader, peer)
	})
}
