package blockiotest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Fault describes how a Server misbehaves. The zero value is a healthy server.
type Fault struct {
	// Err fails every request.
	Err error
	// Delay precedes every response.
	Delay time.Duration
	// Paused holds requests until they are cancelled or the fault is replaced.
	Paused bool
	// Corrupt flips a bit of every block that is read.
	Corrupt bool
}

// Server is a block server with one store. It panics if a client gives one ID to two contents (R1).
type Server struct {
	*protocol.Replica
	Mux *rpc.Mux

	cluster *Cluster
	mutex   sync.Mutex
	blocks  map[block.Key][]byte
	fault   Fault
	// faultReplaced is closed by the next SetFault.
	faultReplaced chan struct{}
}

func newServer(cluster *Cluster, store uint64, address string) *Server {
	server := &Server{
		Replica: &protocol.Replica{Store: store, Address: address}, Mux: new(rpc.Mux),
		cluster: cluster, blocks: map[block.Key][]byte{}, faultReplaced: make(chan struct{}),
	}
	rpc.HandleWithPayload(server.Mux, protocol.PutBlocks, server.handlePut)
	rpc.HandleWithPayload(server.Mux, protocol.GetBlock, server.handleGet)
	rpc.Handle(server.Mux, protocol.CheckBlock, server.handleCheck)
	rpc.Handle(server.Mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) {
		return nil, nil
	})
	server.Mux.Wrap(func(_ *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if err := server.injectFault(ctx); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
	return server
}

// SetFault replaces the server's fault.
func (s *Server) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.faultReplaced)
	s.fault, s.faultReplaced = fault, make(chan struct{})
}

// ReadBlock returns a copy of a block, or nil if the server does not hold it.
func (s *Server) ReadBlock(key block.Key) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content := bytes.Clone(s.blocks[key])
	if s.fault.Corrupt && content != nil {
		content[0] ^= 1
	}
	return content
}

// WriteBlock stores a copy of content.
func (s *Server) WriteBlock(key block.Key, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing, ok := s.blocks[key]; ok && !bytes.Equal(existing, content) {
		panic(fmt.Sprintf("block %s was put with two contents", key))
	}
	s.blocks[key] = bytes.Clone(content)
}

// DeleteBlock removes a block.
func (s *Server) DeleteBlock(key block.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.blocks, key)
}

func (s *Server) injectFault(ctx context.Context) error {
	s.mutex.Lock()
	fault, replaced := s.fault, s.faultReplaced
	s.mutex.Unlock()
	if fault.Paused {
		sched.System.Wait(ctx, replaced, sched.NoTimeout)
	}
	if fault.Delay > 0 {
		sched.System.Wait(ctx, nil, fault.Delay)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fault.Err
}

func (s *Server) handlePut(
	_ context.Context, request *protocol.PutBlocksRequest, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	partition := block.PartitionID(request.Partition)
	if request.Store != s.Store || request.Generation != s.cluster.GetRoute(partition).GetGeneration() {
		return nil, nil, errcode.StaleRoute.Errorf("store %d has no partition=%d at generation=%d",
			s.Store, partition, request.Generation)
	}
	for _, header := range request.Blocks {
		pointer, err := block.DecodePointer(header.Pointer)
		if err != nil || pointer.ID.Partition != partition || pointer.Verify(payload[:pointer.Length]) != nil {
			return nil, nil, errcode.InvalidArgument.Errorf("block %s does not match its content or partition=%d",
				pointer.ID, partition)
		}
		s.WriteBlock(block.Key{Family: block.FamilyID(header.Family), ID: pointer.ID}, payload[:pointer.Length])
		payload = payload[pointer.Length:]
	}
	return nil, nil, nil
}

func (s *Server) handleGet(
	_ context.Context, request *protocol.GetBlockRequest, _ []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	key := block.Key{Family: block.FamilyID(request.Family), ID: block.ReadID(request.Pointer)}
	content := s.ReadBlock(key)
	if content == nil {
		return nil, nil, errcode.NotFound.Errorf("block %s is not in store %d", key, s.Store)
	}
	return nil, buffer.Wrap(content), nil
}

func (s *Server) handleCheck(ctx context.Context, request *protocol.GetBlockRequest) (*protocol.Empty, error) {
	_, content, err := s.handleGet(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	return nil, block.ReadPointer(request.Pointer).Verify(content.Bytes)
}
