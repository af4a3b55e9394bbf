package namespace

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// replaceReplicaLeases opens a lease for a catalog replica that has reached user_lease_limit. A replica uses one lease
// at a time, so its others belong to earlier terms or processes, and are ended.
func (s *Service) replaceReplicaLeases(ctx context.Context, caller *catalogpb.Caller) (*protocol.LeaseGrant, error) {
	earlier, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (ids []uint64, _ error) {
		for id, user := range ScanLeaseUsers(reader) {
			if user == caller.User {
				ids = append(ids, uint64(id))
			}
		}
		return ids, nil
	})
	for index := 0; index < len(earlier) && err == nil; index++ {
		command := &catalogpb.ReleaseLease{Caller: caller, Lease: earlier[index]}
		_, err = releaseLeaseCommand.Propose(ctx, s.options.Database, command)
	}
	if err != nil {
		return nil, err
	}
	return openLeaseCommand.Propose(ctx, s.options.Database, caller)
}
