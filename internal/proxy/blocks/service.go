// Package blocks is the part of a proxy that calls block servers. It gives quiet clients its warm connections, its
// knowledge of the servers' health and its cache of tree nodes. The block servers still authorize each request for the
// client, and the client still verifies what it reads and counts the copies of what it writes (R5).
package blocks

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Costs are in bytes. Each block that a request names counts blockCost more than its length.
const blockCost = 32 << 10

// The backlog of a stalled host drains without a refusal, which would hold back new operations. Nearly every put
// follows an admitted walk, and waits for disks. So their queue only bounds memory.
var (
	readQueueOptions = flow.Options{
		Name: "the proxy", Capacity: 128 << 20, MaxWaitingCost: 256 << 20,
		TargetDelay: 5 * time.Millisecond, MaxDelay: time.Second, OverloadDelay: 30 * time.Millisecond,
	}
	putQueueOptions = flow.Options{
		Name: "the proxy", Capacity: 256 << 20, MaxWaitingCost: 128 << 20,
		TargetDelay: 100 * time.Millisecond, MaxDelay: 500 * time.Millisecond,
	}
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	// Caller and Catalog have the proxy's identity.
	Caller  rpc.Caller
	Catalog *catalogclient.Client
}

// Service serves protocol.ProxyGet, WalkTree and ProxyPut.
type Service struct {
	scheduler sched.Scheduler
	forwarder *blockio.Forwarder
	nodes     *nodeCache
	reads     *flow.Queue
	puts      *flow.Queue
}

// New returns a Service. It makes no request.
func New(options Options) *Service {
	window := &readWindow{queue: flow.New(options.Scheduler, readQueueOptions)}
	return &Service{
		scheduler: options.Scheduler,
		forwarder: blockio.NewForwarder(options.Scheduler, options.Caller, options.Catalog, window.recordTransitTime),
		nodes:     newNodeCache(options.Scheduler),
		reads:     window.queue,
		puts:      flow.New(options.Scheduler, putQueueOptions),
	}
}

// RegisterHandlers adds the service's methods.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.HandleWithPayload(mux, protocol.ProxyGet, s.getBlock)
	rpc.HandleWithPayload(mux, protocol.WalkTree, s.walkTree)
	rpc.HandleWithPayload(mux, protocol.ProxyPut, s.putBlocks)
}

// Run refreshes the routes until ctx ends.
func (s *Service) Run(ctx context.Context) { s.forwarder.Run(ctx) }

// GetQueueStatistics describes the queues of reads and of puts. Their costs are in bytes.
func (s *Service) GetQueueStatistics() map[string]flow.Statistics {
	return map[string]flow.Statistics{"get": s.reads.GetStatistics(), "put": s.puts.GetStatistics()}
}

// ObserveHealth makes the service avoid the servers and stores that the catalog counts as down.
func (s *Service) ObserveHealth(health *protocol.ServerHealth) { s.forwarder.ObserveHealth(health) }

// admitRequest returns the context of the calls on behalf of the caller. Unless it fails, the handler calls finish.
func (s *Service) admitRequest(
	ctx context.Context, queue *flow.Queue, cost int, timeout int64,
) (_ context.Context, finish func(), err error) {
	peer, deadline := rpc.GetPeer(ctx), s.scheduler.Now()+min(time.Duration(timeout), protocol.MaxProxyTimeout)
	ticket, err := queue.Acquire(ctx, flow.Request{
		User: peer.GetPrincipal(), Cost: int64(cost), Priority: rpc.GetPriority(ctx),
	})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := s.scheduler.WithTimeout(rpc.WithOrigin(ctx, peer), max(0, deadline-s.scheduler.Now()))
	return ctx, func() {
		cancel()
		ticket.Release()
	}, nil
}

func (s *Service) getBlock(
	ctx context.Context, request *protocol.ProxyGetRequest, _ []byte,
) (*protocol.ProxyGetResponse, *buffer.Buffer, error) {
	if request.Block == nil {
		return nil, nil, errcode.InvalidArgument.Errorf("the request names no block")
	}
	selection, err := request.Block.DecodeSelection()
	if err != nil {
		return nil, nil, err
	}
	if request.DerivesRanges {
		response, err := s.deriveRanges(ctx, selection, request.Timeout)
		return response, nil, err
	}
	ctx, finish, err := s.admitRequest(ctx, s.reads, blockCost+selection.GetLength(), request.Timeout)
	if err != nil {
		return nil, nil, err
	}
	defer finish()
	var content *buffer.Buffer
	if request.Block.IsNode && selection.IsWhole() {
		content, err = s.getNode(ctx, selection.Family, selection.Ranges[0].GetPointer())
	} else {
		content, err = s.forwarder.GetSelection(ctx, selection)
	}
	if err != nil {
		return &protocol.ProxyGetResponse{Error: protocol.EncodeError(err)}, nil, nil
	}
	return &protocol.ProxyGetResponse{Block: protocol.NewGetBlockResponse(selection, content)}, content, nil
}

func (s *Service) deriveRanges(
	ctx context.Context, selection block.Selection, timeout int64,
) (*protocol.ProxyGetResponse, error) {
	ctx, finish, err := s.admitRequest(ctx, s.reads, blockCost, timeout)
	if err != nil {
		return nil, err
	}
	defer finish()
	ranges, err := s.forwarder.DeriveRanges(ctx, selection)
	return &protocol.ProxyGetResponse{
		Derived: &protocol.DeriveRangesResponse{Ranges: protocol.EncodeRanges(ranges)}, Error: protocol.EncodeError(err),
	}, nil
}

func (s *Service) getNode(ctx context.Context, family block.FamilyID, pointer block.Pointer) (*buffer.Buffer, error) {
	nodes, err := s.loadNodes(ctx, family, []block.Pointer{pointer}, func(block.Pointer) *protocol.Descent { return nil })
	if err != nil {
		return nil, err
	}
	return buffer.Wrap(nodes[0].Bytes()), nil
}

func (s *Service) putBlocks(
	ctx context.Context, request *protocol.ProxyPutRequest, payload []byte,
) (*protocol.ProxyPutResponse, *buffer.Buffer, error) {
	pointers, size, err := (&protocol.PutBlocksRequest{Blocks: request.Blocks}).DecodePointers()
	if err != nil {
		return nil, nil, err
	}
	if memberCount := len(request.Route.GetMembers()); memberCount != block.ReplicaCount || size != len(payload) ||
		size == 0 {
		return nil, nil, errcode.InvalidArgument.Errorf(
			"the put has %d members and %d bytes, expected %d members and the %d bytes of at least one block",
			memberCount, len(payload), block.ReplicaCount, size)
	}
	ctx, finish, err := s.admitRequest(ctx, s.puts, block.ReplicaCount*blockCost+size, request.Timeout)
	if err != nil {
		return nil, nil, err
	}
	defer finish()
	response, err := s.forwarder.ReplicateBatch(ctx, request, pointers[0].ID.Transaction, payload)
	if err != nil {
		return &protocol.ProxyPutResponse{Error: protocol.EncodeError(err)}, nil, nil
	}
	return response, nil, nil
}
