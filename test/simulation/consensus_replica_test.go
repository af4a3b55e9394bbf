package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// readRefusalProbability is how often the leader claims to be overloaded, which sends the client to the followers.
const readRefusalProbability = 0.2

// replica runs a consensus core in a virtual process, as consensus.Replica does in goroutines. It implements
// catalogserver.Log.
type replica struct {
	*simulation
	process *virtual.Process
	caller  rpc.Caller
	engine  *core.Engine
	machine *state.Machine
	mux     *rpc.Mux
	// diskLatency bounds an additional delay of each log write.
	diskLatency time.Duration

	// termContext ends when servingTerm changes.
	servingTerm uint64
	termContext context.Context
	cancelTerm  context.CancelFunc
}

// submitInput runs input in a new task of the replica's process.
func (r *replica) submitInput(input func()) {
	r.process.Go(func() {
		input()
		r.flushEngine()
	})
}

func (r *replica) flushEngine() {
	panicOnError(r.engine.Flush())
	if term := r.engine.GetServingTerm(); term != r.servingTerm {
		r.cancelTerm()
		r.setServingTerm(term)
	}
}

func (r *replica) setServingTerm(term uint64) {
	r.servingTerm = term
	r.termContext, r.cancelTerm = context.WithCancel(context.Background())
	if term != 0 {
		r.oracle.log.checkElection(r.process.Name, term)
	}
}

// callEngine runs start, and waits until it calls complete. If ctx ends first, it returns cancellationCode.
func callEngine[T any](
	ctx context.Context, r *replica, cancellationCode errcode.Code, start func(complete func(T, error)),
) (T, error) {
	var result T
	var err error = cancellationCode
	completed := sched.NewSignal()
	start(func(value T, outcome error) {
		result, err = value, outcome
		completed.Notify()
	})
	r.flushEngine()
	r.process.Wait(ctx, completed, sched.NoTimeout)
	return result, err
}

// awaitEngine is callEngine for an operation without a result.
func (r *replica) awaitEngine(ctx context.Context, cancellationCode errcode.Code, start func(func(error))) error {
	_, err := callEngine(ctx, r, cancellationCode, func(complete func(any, error)) {
		start(func(err error) { complete(nil, err) })
	})
	return err
}

func (r *replica) Propose(ctx context.Context, command []byte) (any, error) {
	r.countEventIf(r.servingTerm != 0 && r.servingTerm < r.oracle.log.highestTerm, eventDeposedLeaderRan)
	result, err := callEngine(ctx, r, errcode.OutcomeUnknown, func(complete func(any, error)) {
		r.engine.Propose(core.Proposal{Command: command, Complete: complete})
	})
	r.countEventIf(errors.Is(err, errcode.NoQuorum), eventNoQuorum)
	return result, err
}

func (r *replica) ReadBarrier(ctx context.Context) error {
	read, requiredIndex := r.engine.ReadAsLeader, r.oracle.log.lastIndex
	if state.IsFollowerReadAllowed(ctx) {
		read = r.engine.Read
		if r.servingTerm != 0 && r.DrawBool(readRefusalProbability) {
			return errcode.Overloaded
		}
	}
	wasBehind := r.engine.Statistics().AppliedIndex < requiredIndex
	if err := r.awaitEngine(ctx, errcode.NoQuorum, read); err != nil {
		return err
	}
	if index := r.engine.Statistics().AppliedIndex; index < requiredIndex {
		r.Failf("%s serves a read at index=%d that began after index=%d was applied", r.process.Name, index, requiredIndex)
	}
	r.countEventIf(wasBehind && r.servingTerm == 0, eventFollowerRead)
	return nil
}

func (r *replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for r.servingTerm == 0 {
		if !r.process.Wait(ctx, r.termContext.Done(), sched.NoTimeout) {
			return nil, ctx.Err()
		}
	}
	return r.termContext, nil
}

func (r *replica) ReportStatus(status *protocol.ClusterStatus) { r.engine.ReportStatus(status) }

func (r *replica) registerHandlers(mux *rpc.Mux) {
	type request = protocol.CatalogReplicaRequest
	handleCommand := func(method rpc.Method[request, protocol.Empty], start func(*request, func(error))) {
		rpc.Handle(mux, method, func(ctx context.Context, received *request) (*protocol.Empty, error) {
			return nil, r.awaitEngine(ctx, errcode.OutcomeUnknown, func(complete func(error)) { start(received, complete) })
		})
	}
	handleCommand(protocol.AddCatalogReplica, func(received *request, complete func(error)) {
		r.engine.AddMember(received.Name, received.Address, complete)
	})
	handleCommand(protocol.RemoveCatalogReplica, func(received *request, complete func(error)) {
		r.engine.RemoveMember(received.Name, complete)
	})
	handleCommand(protocol.TrustCatalogDisk, func(received *request, complete func(error)) {
		r.engine.TrustDisk(received.Force, complete)
	})
	rpc.Handle(mux, protocol.ListCatalogReplicas, func(
		context.Context, *protocol.Empty,
	) (*protocol.CatalogReplicaList, error) {
		return r.engine.ListReplicas(), nil
	})
	mux.Wrap(r.wrapHandler)
	r.mux = mux
}

func (r *replica) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		switch {
		case method == protocol.SendServerHeartbeat.Descriptor && r.engine.Statistics().IsRecovering:
			sender := decodeMessage[protocol.ServerHeartbeatRequest](body).Registration
			r.engine.ObserveBlockServer(core.BlockServer{Name: sender.GetName(), Address: sender.GetAddress()})
		case method == protocol.HashState.Descriptor || method == protocol.HashGCInput.Descriptor:
			// The caller expects a heartbeat to deliver the commit index within 2 s, which consensusClock prevents.
			_ = r.awaitEngine(ctx, errcode.NoQuorum, r.engine.Read)
		}
		return next(ctx, body, payload)
	}
}

func (r *replica) countRecoveryEvents() {
	statistics := r.engine.Statistics()
	r.countEventIf(statistics.SnapshotCount > 0, eventSnapshotInstalled)
	r.countEventIf(statistics.LogCopyCount > 0, eventLogCopied)
	r.countEventIf(statistics.RejoinCount > 0, eventRejoined)
}
