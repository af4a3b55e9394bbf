package blockserver

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (s *Server) putBlocks(
	ctx context.Context, request *protocol.PutBlocksRequest, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	target, err := s.findStore(request.Store)
	if err != nil {
		return nil, nil, err
	}
	blocks, err := splitPayload(request, payload)
	if err != nil {
		return nil, nil, err
	}
	if err := s.checkOwnership(rpc.GetPeer(ctx), blocks, request.LeaseToken); err != nil {
		return nil, nil, err
	}
	ticket, err := target.ReservePut(rpc.GetPeer(ctx).GetPrincipal(), int64(len(payload)))
	if err != nil {
		return nil, nil, err
	}
	defer ticket.Release()
	start := s.scheduler.Now()
	err = target.PutReserved(ctx, ticket, block.PartitionID(request.Partition), request.Generation, blocks)
	s.Repair.RecordPutLatency(target.ID(), s.scheduler.Now()-start)
	if errors.Is(err, errcode.StaleRoute) || errors.Is(err, errcode.Unavailable) {
		s.Repair.RequestMapUpdate()
	}
	return nil, nil, err
}

func splitPayload(request *protocol.PutBlocksRequest, payload []byte) ([]store.Block, error) {
	blocks := make([]store.Block, len(request.Blocks))
	end := 0
	for index, header := range request.Blocks {
		pointer, err := decodeBlockPointer(header.Pointer)
		if err != nil {
			return nil, err
		}
		start := end
		end += int(pointer.Length)
		if end <= len(payload) {
			blocks[index] = store.Block{
				Family:       block.FamilyID(header.Family),
				Pointer:      pointer,
				Data:         payload[start:end],
				ExpectsReads: request.ExpectsReads,
			}
		}
	}
	if end != len(payload) {
		return nil, errcode.InvalidArgument.Errorf("payload has %d bytes, and its block headers describe %d",
			len(payload), end)
	}
	return blocks, nil
}

// checkOwnership verifies that every block belongs to a transaction of the caller.
func (s *Server) checkOwnership(caller rpc.Peer, blocks []store.Block, token []byte) error {
	var verified block.LeaseID
	for index, uploaded := range blocks {
		if lease := uploaded.Pointer.ID.Transaction.Lease(); index == 0 || lease != verified {
			if err := s.tokenKey.Verify(caller.GetPrincipal(), lease, token); err != nil {
				return err
			}
			verified = lease
		}
	}
	return nil
}

func (s *Server) findStore(id uint64) (*store.Store, error) {
	found, ok := s.stores[block.StoreID(id)]
	if !ok {
		return nil, errcode.StaleRoute.Errorf("this server has no store with id=%016x", id)
	}
	return found, nil
}

func decodeBlockPointer(field []byte) (block.Pointer, error) {
	if len(field) == 0 {
		return block.Pointer{}, errcode.InvalidArgument.Errorf("the request has an empty block pointer")
	}
	return block.DecodePointer(field)
}
