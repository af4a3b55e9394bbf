package blockserver

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxInlineLength bounds the cached blocks that are served inline, which delays the connection's next request. Longer
// ones go from the page cache to the socket without a buffer.
const maxInlineLength = 256 << 10

// requestedBlock is a decoded GetBlockRequest.
type requestedBlock struct {
	store *store.Store
	store.ReadRequest
}

func (s *Server) decodeGetRequest(request *protocol.GetBlockRequest) (requestedBlock, error) {
	source, err := s.findStore(request.Store)
	if err != nil {
		return requestedBlock{}, err
	}
	selection, err := request.DecodeSelection()
	maxDelay := time.Duration(request.MaxDelayMicroseconds) * time.Microsecond
	return requestedBlock{source, store.ReadRequest{Selection: selection, MaxDelay: maxDelay}}, err
}

func (s *Server) getBlock(
	ctx context.Context, request *protocol.GetBlockRequest, _ []byte,
) (*protocol.GetBlockResponse, *buffer.Buffer, error) {
	requested, err := s.decodeGetRequest(request)
	if err != nil {
		return nil, nil, err
	}
	content, err := s.findContent(ctx, requested, request.IsNode && requested.IsWhole())
	if refusal, ok := errors.AsType[*diskqueue.Refusal](err); ok && requested.MaxDelay > 0 {
		return &protocol.GetBlockResponse{DelayMicroseconds: uint32(min(refusal.Delay, time.Hour).Microseconds())}, nil, nil
	}
	if err != nil || requested.IsWhole() {
		return nil, content, err
	}
	crc := block.ComputeCRC(content.Bytes)
	return &protocol.GetBlockResponse{SpanCrc: &crc}, content, nil
}

// findContent takes the requested bytes from the cheapest source. It returns nil if it has attached them as a file.
func (s *Server) findContent(ctx context.Context, requested requestedBlock, isNode bool) (*buffer.Buffer, error) {
	if isNode {
		if node := requested.store.GetCachedNode(requested.Selection); node != nil {
			return buffer.Wrap(node), nil
		}
	}
	isLong := requested.GetLength() > maxInlineLength
	if rpc.IsInline(ctx) {
		if !isLong {
			if content := requested.store.GetCached(requested.Selection); content != nil {
				return content, nil
			}
		}
		return nil, rpc.ErrWouldBlock
	}
	if isLong && requested.IsWhole() && attachCachedBlock(ctx, requested) {
		return nil, nil
	}
	content, err := s.readBlock(ctx, requested)
	if err == nil && isNode {
		requested.store.CacheBlock(
			store.Block{Family: requested.Family, Pointer: requested.getPointer(), Data: content.Bytes})
	}
	return content, err
}

func (r requestedBlock) getPointer() block.Pointer { return r.Ranges[0].GetPointer() }

// attachCachedBlock reports whether it has made the block the payload of the response.
func attachCachedBlock(ctx context.Context, requested requestedBlock) bool {
	responder, ok := rpc.GetResponder(ctx)
	if !ok {
		return false
	}
	content := requested.store.OpenCached(requested.Family, requested.getPointer())
	if content != nil {
		responder.AttachFile(content)
	}
	return content != nil
}

func (s *Server) readBlock(ctx context.Context, requested requestedBlock) (*buffer.Buffer, error) {
	requested.ReserveMemory = func(size int) error { return rpc.ReserveResponse(ctx, size) }
	requested.User = rpc.GetPeer(ctx).GetPrincipal()
	content, err := requested.store.Read(ctx, requested.ReadRequest)
	if errors.Is(err, errcode.Corrupt) {
		s.Repair.RequestRepair(requested.store.ID(), requested.GetKey().Partition)
	}
	if errors.Is(err, errcode.Unavailable) && requested.store.Err() == nil &&
		s.Repair.IsLossConfirmed(requested.GetKey().Partition) {
		return nil, errcode.NotFound.Errorf("block %s is lost: no store of the cluster has a copy", requested.GetKey().ID)
	}
	return content, err
}

func (s *Server) checkBlock(ctx context.Context, request *protocol.GetBlockRequest) (*protocol.Empty, error) {
	requested, err := s.decodeGetRequest(request)
	if err != nil {
		return nil, err
	}
	requested.IsCheck = true
	content, err := s.readBlock(ctx, requested)
	content.Release()
	return nil, err
}

func (s *Server) deriveRanges(
	_ context.Context, request *protocol.GetBlockRequest,
) (*protocol.DeriveRangesResponse, error) {
	requested, err := s.decodeGetRequest(request)
	if err != nil {
		return nil, err
	}
	ranges, err := requested.store.DeriveRanges(requested.Selection)
	return &protocol.DeriveRangesResponse{Ranges: protocol.EncodeRanges(ranges)}, err
}
