package blockserver

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// requestedPut is a decoded and authorized PutBlocksRequest.
type requestedPut struct {
	*protocol.PutBlocksRequest
	putDemand
	pointers []block.Pointer
}

// putDemand is what a disk admits.
type putDemand struct {
	store *store.Store
	user  string
	size  int
}

func (s *Server) decodePutRequest(ctx context.Context, request *protocol.PutBlocksRequest) (requestedPut, error) {
	target, err := s.findStore(request.Store)
	if err != nil {
		return requestedPut{}, err
	}
	pointers, size, err := request.DecodePointers()
	if err != nil {
		return requestedPut{}, err
	}
	put := requestedPut{request, putDemand{target, rpc.GetPeer(ctx).GetPrincipal(), size}, pointers}
	return put, s.checkOwnership(put)
}

func (s *Server) putBlocks(
	ctx context.Context, request *protocol.PutBlocksRequest, payload []byte,
) (*protocol.PutBlocksResponse, *buffer.Buffer, error) {
	if err := s.executePut(ctx, request, payload); err != nil {
		return nil, nil, err
	}
	return &protocol.PutBlocksResponse{LacksCatalogContact: s.Repair.MayCountAsDown()}, nil, nil
}

func (s *Server) executePut(ctx context.Context, request *protocol.PutBlocksRequest, payload []byte) error {
	s.reservations.expireReservations()
	put, err := s.decodePutRequest(ctx, request)
	if err != nil {
		return err
	}
	if request.Reservation != 0 {
		return s.putReserved(ctx, put, payload)
	}
	ticket, err := put.store.ReservePut(put.user, int64(put.size))
	if err != nil {
		return err
	}
	defer ticket.Release()
	return s.storePayload(ctx, put, ticket, payload)
}

func (s *Server) storePayload(ctx context.Context, put requestedPut, ticket *diskqueue.Ticket, payload []byte) error {
	if err := put.checkPayloadSize(payload); err != nil {
		return err
	}
	blocks := make([]store.Block, len(put.pointers))
	for index, pointer := range put.pointers {
		blocks[index] = store.Block{
			Family: block.FamilyID(put.Blocks[index].Family), Pointer: pointer,
			Data: payload[:pointer.Length], ExpectsReads: put.ExpectsReads,
		}
		payload = payload[pointer.Length:]
	}
	start := s.scheduler.Now()
	err := put.store.PutReserved(ctx, ticket, block.PartitionID(put.Partition), put.Generation, blocks)
	s.Repair.RecordPutLatency(put.store.ID(), s.scheduler.Now()-start, err)
	if errors.Is(err, errcode.StaleRoute) || errors.Is(err, errcode.Unavailable) {
		s.Repair.RequestMapUpdate()
	}
	return err
}

func (d putDemand) checkPayloadSize(payload []byte) error {
	if len(payload) != d.size {
		return errcode.InvalidArgument.Errorf("payload has %d bytes, and its block headers describe %d", len(payload), d.size)
	}
	return nil
}

// checkOwnership verifies that every block belongs to a transaction of the caller.
func (s *Server) checkOwnership(put requestedPut) error {
	var verified block.LeaseID
	for index, pointer := range put.pointers {
		if lease := pointer.ID.Transaction.Lease(); index == 0 || lease != verified {
			if err := s.tokenKey.Verify(put.user, lease, put.LeaseToken); err != nil {
				return err
			}
			verified = lease
		}
	}
	return nil
}

func (s *Server) findStore(id uint64) (*store.Store, error) {
	return s.Stores.FindStore(block.StoreID(id))
}
