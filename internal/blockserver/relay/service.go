// Package relay spreads the reads of a hot block over the links of many servers.
//
// A member that already has several responses for a block in progress redirects further readers to relays. The relays
// of a block form a binary tree under the member. Each fetches the block once from its parent, and keeps it in a memory
// cache that no store, listing or repair uses.
package relay

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// DefaultCacheSizePerStore scales the cache with the size of the machine.
const DefaultCacheSizePerStore = 32 << 20

// fetchTimeout bounds the wait for an ancestor that still answers pings.
const fetchTimeout = 15 * time.Second

// Options are the inputs of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	Address   string
	// TicketKey is a secret that all servers share.
	TicketKey []byte
	// CacheSize bounds the cached blocks, and separately those that a relay is fetching or sending. 0 disables relays.
	CacheSize int64
	// ListRelays returns the addresses of other block servers that are up.
	ListRelays func() []string
	// ReadStored reads the whole block from the request's store, if the request may read a part of it.
	ReadStored func(context.Context, *protocol.GetBlockRequest) (block.Pointer, *buffer.Buffer, error)
}

// Statistics counts a Service's work since it was created.
type Statistics struct{ RedirectCount, RelayedBytes int64 }

// Service is both sides of relaying on one block server: that of a member and that of a relay.
type Service struct {
	options Options
	link    sendQueue

	mutex   sync.Mutex
	demands map[block.Key]*demand
	// responseCount and pinnedBytes are the sums of those fields in demands.
	responseCount uint32
	pinnedBytes   int64
	loads         map[loadKey]*load
	cache         *lru.Cache[block.Key, *cachedBlock]
	// latestExpiry is the time from which every entry of cache has expired.
	latestExpiry time.Duration
	statistics   Statistics
}

// NewService returns a Service with an empty cache.
func NewService(options Options) *Service {
	return &Service{
		options: options, demands: map[block.Key]*demand{}, loads: map[loadKey]*load{},
		cache: lru.New[block.Key, *cachedBlock](options.CacheSize, nil),
		link:  sendQueue{scheduler: options.Scheduler, window: minWindow},
	}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.HandleWithPayload(mux, protocol.GetRelayedBlock, s.getRelayedBlock)
	rpc.HandleWithPayload(mux, protocol.CopyRelayedBlock, s.copyRelayedBlock)
}

// IsEnabled reports whether the server uses relays and acts as one.
func (s *Service) IsEnabled() bool { return s.options.CacheSize > 0 }

// GetStatistics returns the current counters.
func (s *Service) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics
}

func (s *Service) getRelayedBlock(
	ctx context.Context, request *protocol.RelayRequest, _ []byte,
) (*protocol.GetBlockResponse, *buffer.Buffer, error) {
	if length := s.countResponses(); request.MaxQueueLength > 0 && length > request.MaxQueueLength {
		return &protocol.GetBlockResponse{QueueLength: length}, nil, nil
	}
	selection, cached, err := s.prepareResponse(ctx, request, false)
	if err == nil && len(selection.Spans) > 1 {
		err = rpc.ReserveResponse(ctx, selection.GetLength())
	}
	if err != nil {
		return nil, nil, err
	}
	s.mutex.Lock()
	s.statistics.RelayedBytes += int64(selection.GetLength())
	s.mutex.Unlock()
	content := cached.extractSpans(selection.Spans)
	return protocol.NewGetBlockResponse(selection, content), content, nil
}

func (s *Service) copyRelayedBlock(
	ctx context.Context, request *protocol.RelayRequest, _ []byte,
) (*protocol.CopyRelayedBlockResponse, *buffer.Buffer, error) {
	_, cached, err := s.prepareResponse(ctx, request, true)
	if err != nil {
		return nil, nil, err
	}
	return &protocol.CopyRelayedBlockResponse{
		Pointer: cached.pointer.Encode(), Lifetime: int64(cached.expiresAt - s.options.Scheduler.Now()),
	}, buffer.Wrap(cached.content), nil
}

// prepareResponse returns the requested block once it may be sent. Its memory and its share of the link stay reserved
// until it has been. isCopy marks a request from another relay.
func (s *Service) prepareResponse(
	ctx context.Context, request *protocol.RelayRequest, isCopy bool,
) (block.Selection, *cachedBlock, error) {
	selection, unpinBlock, err := s.admitRequest(request)
	if err != nil {
		return selection, nil, err
	}
	var sending *transmission
	defer rpc.RunAfterResponse(ctx, func() {
		s.link.finishTransmission(sending)
		unpinBlock()
	})
	cached, err := s.loadRelayedBlock(ctx, request, selection)
	if err == nil && (isCopy || selection.GetLength() > maxUnqueuedLength) {
		sending, err = s.link.startTransmission(ctx, isCopy)
	}
	return selection, cached, err
}

// admitRequest verifies the ticket of request, and reserves the block's memory until finish is called.
func (s *Service) admitRequest(request *protocol.RelayRequest) (selection block.Selection, finish func(), err error) {
	if request.Block == nil || int(request.Depth) >= len(request.Ticket.GetPath()) {
		return selection, nil, errcode.InvalidArgument.Errorf(
			"relay request has no block, or its depth=%d is outside the ticket's path", request.Depth)
	}
	if selection, err = request.Block.DecodeSelection(); err != nil {
		return selection, nil, err
	}
	if err = s.verifyTicket(selection.GetKey(), request.Ticket); err != nil {
		return selection, nil, err
	}
	finish, err = s.pinBlock(selection.GetKey(), int64(selection.Ranges[0].BlockLength))
	return selection, finish, err
}

// loadRelayedBlock returns the block from the cache, or else from the nearest ancestor that serves it.
func (s *Service) loadRelayedBlock(
	ctx context.Context, request *protocol.RelayRequest, selection block.Selection,
) (*cachedBlock, error) {
	cached, started, err := s.findOrStartLoad(ctx, selection, request.Depth)
	if started == nil {
		return cached, err
	}
	if request.Depth == 0 {
		cached, _, err = s.readStoredBlock(ctx, request.Block)
	}
	for depth := int(request.Depth) - 1; depth >= 0 && cached == nil; depth-- {
		cached, err = s.fetchBlock(ctx,
			&protocol.RelayRequest{Block: request.Block, Ticket: request.Ticket, Depth: uint32(depth)})
	}
	s.finishLoad(started, cached, true)
	return cached, err
}

func (s *Service) fetchBlock(ctx context.Context, request *protocol.RelayRequest) (*cachedBlock, error) {
	scheduler, caller, address := s.options.Scheduler, s.options.Caller, request.Ticket.Path[request.Depth]
	ctx, cancel := protocol.WithLivenessCheck(ctx, scheduler, caller, address, fetchTimeout)
	defer cancel()
	sentAt := scheduler.Now()
	response, content, err := protocol.CopyRelayedBlock.CallWithPayload(ctx, caller, address, request, nil)
	if err != nil {
		return nil, err
	}
	pointer, err := block.DecodePointer(response.Pointer)
	if err != nil || content == nil || pointer.Verify(content.Bytes) != nil {
		content.Release()
		return nil, errcode.Corrupt.Errorf("server %s sent a damaged copy of block %s", address, pointer.ID)
	}
	return &cachedBlock{pointer, content.Bytes, sentAt + time.Duration(response.Lifetime)}, nil
}
