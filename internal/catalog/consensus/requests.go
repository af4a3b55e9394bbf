package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const memberProbeTimeout = time.Second

// Propose replicates command, which the caller must not modify afterwards, and returns the state machine's result.
// After errcode.OutcomeUnknown the command may still be applied. After any other error it was never appended.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	return callNode(ctx, r, errcode.OutcomeUnknown, func(complete func(any, error)) {
		r.node.Propose(core.Proposal{Command: command, Complete: complete})
	})
}

// ReadBarrier returns nil once the state machine has every command that was committed before the call. It succeeds
// only on the leader, unless ctx allows a follower read.
func (r *Replica) ReadBarrier(ctx context.Context) error {
	if state.IsFollowerReadAllowed(ctx) {
		return r.reads.wait(ctx)
	}
	return r.leaderReads.wait(ctx)
}

// SetUnfitReplicas is core.Engine.SetUnfitReplicas.
func (r *Replica) SetUnfitReplicas(addresses []string) {
	r.inputs.push(func() { r.node.SetUnfitReplicas(addresses) })
}

// RegisterHandlers registers the replicas' own methods and those that manage the membership.
func (r *Replica) RegisterHandlers(mux *rpc.Mux) {
	rpc.HandleWithPayload(mux, deliverEnvelope, r.handleEnvelope)
	rpc.HandleWithPayload(mux, deliverEnvelopes, r.handleEnvelopes)
	rpc.Handle(mux, openImage, r.handleOpenImage)
	rpc.HandleWithPayload(mux, readImage, r.images.readChunk)
	rpc.Handle(mux, protocol.ListCatalogReplicas, r.listReplicas)
	rpc.Handle(mux, protocol.AddCatalogReplica, r.addReplica)
	rpc.Handle(mux, protocol.RemoveCatalogReplica, r.removeReplica)
	rpc.Handle(mux, protocol.TrustCatalogDisk, r.trustDisk)
}

func (r *Replica) addReplica(ctx context.Context, request *protocol.CatalogReplicaRequest) (*protocol.Empty, error) {
	if err := (Member{request.Name, request.Address}).validateDialable(); err != nil {
		return nil, err
	}
	if err := r.checkConfiguredIdentity(ctx, request); err != nil {
		return nil, err
	}
	return nil, r.awaitNode(ctx, errcode.OutcomeUnknown, func(complete func(error)) {
		r.node.AddMember(request.Name, request.Address, complete)
	})
}

// checkConfiguredIdentity accepts a replica that does not answer, because it may be started later.
func (r *Replica) checkConfiguredIdentity(ctx context.Context, request *protocol.CatalogReplicaRequest) error {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	list, _ := protocol.ListCatalogReplicas.Call(ctx, r.environment.caller, request.Address, &protocol.Empty{})
	if list.GetOwnName() == "" || list.OwnName == request.Name && list.OwnAddress == request.Address {
		return nil
	}
	return errcode.Conflict.Errorf("the catalog replica at %s is configured with name=%q address=%q: add it with those",
		request.Address, list.OwnName, list.OwnAddress)
}

func (r *Replica) removeReplica(ctx context.Context, request *protocol.CatalogReplicaRequest) (*protocol.Empty, error) {
	return nil, r.awaitNode(ctx, errcode.OutcomeUnknown, func(complete func(error)) {
		r.node.RemoveMember(request.Name, complete)
	})
}

func (r *Replica) trustDisk(ctx context.Context, request *protocol.CatalogReplicaRequest) (*protocol.Empty, error) {
	if request.Name != r.name {
		return nil, errcode.NotFound.Errorf("this catalog replica is %s, not %q", r.name, request.Name)
	}
	runningAddresses := r.listListeningMembers(ctx)
	return nil, r.awaitNode(ctx, errcode.OutcomeUnknown, func(complete func(error)) {
		r.node.TrustDisk(request.Force, complete, runningAddresses...)
	})
}

// listListeningMembers tells a stalled process from a lost one: the kernel still accepts connections for it. The result
// has "" for each member at whose address nothing listens.
func (r *Replica) listListeningMembers(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	members := r.getMembership().GetMembers()
	addresses := make([]string, len(members))
	var dials sync.WaitGroup
	for index, member := range members {
		dials.Go(func() {
			if socket, err := transport.DialSocket(ctx, "tcp", member.Address); err == nil {
				addresses[index] = member.Address
				_ = socket.Close() // Nothing was written.
			}
		})
	}
	dials.Wait()
	return addresses
}

// callNode runs start as an input of the core, and waits until it calls complete. If ctx ends first, the error has
// the class cancellationCode.
func callNode[T any](
	ctx context.Context, r *Replica, cancellationCode errcode.Code, start func(complete func(T, error)),
) (T, error) {
	var zero T
	var outcome struct {
		value T
		err   error
	}
	done := make(chan struct{})
	complete := func(value T, err error) {
		outcome.value, outcome.err = value, err
		close(done)
	}
	if !r.inputs.push(func() { start(complete) }) {
		return zero, r.newStoppedError()
	}
	select {
	case <-done:
		return outcome.value, outcome.err
	case <-ctx.Done():
		return zero, cancellationCode.Errorf("wait for catalog replica %s: %w", r.name, ctx.Err())
	}
}

// awaitNode is callNode for an operation without a result.
func (r *Replica) awaitNode(
	ctx context.Context, cancellationCode errcode.Code, start func(complete func(error)),
) error {
	_, err := callNode(ctx, r, cancellationCode, func(complete func(struct{}, error)) {
		start(func(err error) { complete(struct{}{}, err) })
	})
	return err
}

func (r *Replica) newStoppedError() error {
	return errcode.NotLeader.Errorf("catalog replica %s has stopped", r.name)
}
