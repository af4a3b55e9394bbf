package namespace

import (
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const leasePageSize = 4096

// ListLeases returns one page of the live leases.
func (s *Service) ListLeases(ctx context.Context, request *protocol.ListLeasesRequest) (*protocol.LeasePage, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.LeasePage, error) {
		page := &protocol.LeasePage{}
		for key, row := range liveLeases.Scan(reader, state.NewKey(request.FirstLease), nil) {
			page.Leases = append(page.Leases, &protocol.LeaseInfo{
				Lease: key.Uint64(0), User: row.User, Client: leaseClients.Get(reader, key),
				PinnedVersionCount: uint64(len(pins.Get(reader, key).GetVersions())),
			})
			if len(page.Leases) == leasePageSize {
				break
			}
		}
		return page, nil
	})
}

// EndLease releases a lease in the name of its user. It is idempotent.
func (s *Service) EndLease(ctx context.Context, request *protocol.ReleaseLeaseRequest) (*protocol.Empty, error) {
	ended, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*lease, error) {
		if found := loadLease(reader, block.LeaseID(request.Lease)); found != nil {
			return found, nil
		}
		return nil, errcode.NotFound.Errorf("lease %d does not exist: `cowstore lease ls` lists them", request.Lease)
	})
	if err != nil {
		return nil, err
	}
	return releaseLeaseCommand.Propose(ctx, s.options.Database, &catalogpb.ReleaseLease{
		Caller: &catalogpb.Caller{User: ended.User}, Lease: request.Lease, Administrator: rpc.GetPeer(ctx).Name,
	})
}

// ScanLeaseUsers yields each live lease and its user.
func ScanLeaseUsers(reader state.Reader) iter.Seq2[block.LeaseID, string] {
	return func(yield func(block.LeaseID, string) bool) {
		for key, row := range liveLeases.Scan(reader, nil, nil) {
			if !yield(block.LeaseID(key.Uint64(0)), row.User) {
				return
			}
		}
	}
}
