package blockserver

import (
	"cmp"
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
	encoded *protocol.GetBlockRequest
}

func (s *Server) decodeGetRequest(request *protocol.GetBlockRequest) (requestedBlock, error) {
	source, err := s.findStore(request.Store)
	if err != nil {
		return requestedBlock{}, err
	}
	selection, err := request.DecodeSelection()
	return requestedBlock{source, store.ReadRequest{
		Selection: selection, MaxDelay: time.Duration(request.MaxDelayMicroseconds) * time.Microsecond,
		RefusalDelay: time.Duration(request.RefusalDelayMicroseconds) * time.Microsecond,
	}, request}, err
}

func (s *Server) getBlock(
	ctx context.Context, request *protocol.GetBlockRequest, _ []byte,
) (*protocol.GetBlockResponse, *buffer.Buffer, error) {
	requested, err := s.decodeGetRequest(request)
	if err != nil {
		return nil, nil, err
	}
	if s.acceptsRelay(request) && !rpc.IsInline(ctx) {
		ticket, finish := s.Relay.AdmitReader(requested.GetKey(), request.AvoidedRelay)
		if ticket != nil {
			return &protocol.GetBlockResponse{Relay: ticket}, nil, nil
		}
		defer rpc.RunAfterResponse(ctx, finish)
	}
	start := s.scheduler.Now()
	content, err := s.findContent(ctx, requested, request.IsNode && requested.IsWhole())
	if refusal, ok := errors.AsType[*diskqueue.Refusal](err); ok && requested.MaxDelay > 0 {
		return &protocol.GetBlockResponse{DelayMicroseconds: uint32(min(refusal.Delay, time.Hour).Microseconds())}, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	response := protocol.NewGetBlockResponse(requested.Selection, content)
	if _, isForwarded := rpc.GetProxy(ctx); isForwarded && !rpc.IsInline(ctx) {
		response = cmp.Or(response, &protocol.GetBlockResponse{})
		response.DiskMicroseconds = uint32(min(s.scheduler.Now()-start, time.Hour).Microseconds())
	}
	if request.Descent != nil && content != nil && requested.IsWhole() {
		response = cmp.Or(response, &protocol.GetBlockResponse{})
		response.Descendants = requested.findDescendants(content.Bytes)
	}
	return response, content, nil
}

func (s *Server) acceptsRelay(request *protocol.GetBlockRequest) bool {
	return request.AcceptsRelay && s.Relay.IsEnabled()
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
	content, err := s.readOrShareBlock(ctx, requested)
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

func (s *Server) readOrShareBlock(ctx context.Context, requested requestedBlock) (*buffer.Buffer, error) {
	if !requested.IsWhole() || !s.acceptsRelay(requested.encoded) {
		return s.readBlock(ctx, requested)
	}
	// The reservation precedes the shared read, so that no other reader waits for this one's connection.
	if err := rpc.ReserveResponse(ctx, requested.GetLength()); err != nil {
		return nil, err
	}
	return s.Relay.ReadShared(ctx, requested.encoded, requested.Selection)
}

// readWholeBlock implements relay.Options.ReadStored.
func (s *Server) readWholeBlock(
	ctx context.Context, request *protocol.GetBlockRequest,
) (block.Pointer, *buffer.Buffer, error) {
	requested, err := s.decodeGetRequest(request)
	if err != nil {
		return block.Pointer{}, nil, err
	}
	requested.User = rpc.GetPeer(ctx).GetPrincipal()
	if node, err := requested.readNodeRun(ctx); node != nil || err != nil {
		return requested.getPointer(), node, err
	}
	pointer, content, err := requested.store.ReadWhole(ctx, requested.ReadRequest)
	return pointer, content, s.handleReadError(requested, err)
}

func (s *Server) readBlock(ctx context.Context, requested requestedBlock) (*buffer.Buffer, error) {
	requested.ReserveMemory = func(size int) error { return rpc.ReserveResponse(ctx, size) }
	requested.User = rpc.GetPeer(ctx).GetPrincipal()
	if node, err := requested.readNodeRun(ctx); node != nil || err != nil {
		return node, err
	}
	content, err := requested.store.Read(ctx, requested.ReadRequest)
	return content, s.handleReadError(requested, err)
}

// readNodeRun returns neither content nor an error unless the block is a tree node that shares its seek with others.
func (r requestedBlock) readNodeRun(ctx context.Context) (*buffer.Buffer, error) {
	if !r.encoded.IsNode || !r.IsWhole() || r.IsCheck {
		return nil, nil
	}
	node, err := r.store.ReadNodeRun(ctx, r.ReadRequest)
	if node == nil {
		return nil, err
	}
	return buffer.Wrap(node), nil
}

// handleReadError requests the repair of a damaged block, and returns the error for the client. err may be nil.
func (s *Server) handleReadError(requested requestedBlock, err error) error {
	if errors.Is(err, errcode.Corrupt) {
		s.Repair.RequestRepair(requested.store.ID(), requested.GetKey().Partition)
	}
	if errors.Is(err, errcode.Unavailable) && requested.store.Err() == nil &&
		s.Repair.IsLossConfirmed(requested.GetKey().Partition) {
		return errcode.NotFound.Errorf("block %s is lost: no store of the cluster has a copy", requested.GetKey().ID)
	}
	return err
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
