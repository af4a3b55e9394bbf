package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	witnessCallTimeout = 3 * time.Second
	// termQueryTimeout bounds the delay of an unconfirmed backup, which must also work without block servers.
	termQueryTimeout = time.Second
)

// CallWitness implements core.Environment.
func (e *environment) CallWitness(
	address string, request *protocol.SyncWitnessRequest, complete func(*protocol.WitnessState, error),
) {
	go func() {
		ctx, cancel := context.WithTimeout(e.ctx, witnessCallTimeout)
		defer cancel()
		request := proto.CloneOf(request)
		if request.Record != nil {
			request.LeaderTime = time.Now().UnixNano()
		}
		state, err := protocol.SyncWitness.Call(ctx, e.caller, address, request)
		if err == nil && request.Record == nil && e.observeWitness != nil {
			e.observeWitness(ctx, address)
		}
		e.executeInput(func() { complete(state, err) })
	}()
}

// ObserveHeartbeats is an argument of rpc.Mux.Wrap. It lets a replica find the block servers that its disk lacks.
func (r *Replica) ObserveHeartbeats(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method != protocol.SendServerHeartbeat.Descriptor {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		var request protocol.ServerHeartbeatRequest
		if r.needsWitnesses.Load() && proto.Unmarshal(body, &request) == nil {
			server := core.BlockServer{Name: request.Registration.GetName(), Address: request.Registration.GetAddress()}
			r.inputs.push(func() { r.node.ObserveBlockServer(server) })
		}
		return next(ctx, body, payload)
	}
}

// ListBackupCommands is ListCommands without the entries that a witness knows to have been overwritten. Their
// transactions may have been resolved as aborted. Only the first command of a term is empty, so that a restore can
// repeat this check with the witnesses that are silent now.
func (r *Replica) ListBackupCommands(baseIndex uint64) ([][]byte, error) {
	addresses, err := r.listWitnessAddresses()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), termQueryTimeout)
	defer cancel()
	starts := make([][]*protocol.TermStart, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			// A witness that does not answer contradicts no entry.
			state, _ := protocol.SyncWitness.Call(ctx, r.environment.caller, address, &protocol.SyncWitnessRequest{})
			starts[index] = state.GetTermStarts()
		})
	}
	calls.Wait()
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.ListCommands(baseIndex, state.EncodeNoOp(), slices.Concat(starts...)...)
}

// ListWitnesses returns those of the newest membership. The caller must not modify them.
func (r *Replica) ListWitnesses() []*consensuspb.Witness { return r.getMembership().GetWitnesses() }

// ListRemovedIDs is core.Engine.ListRemovedIDs.
func (r *Replica) ListRemovedIDs() []uint32 {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.ListRemovedIDs()
}

// listWitnessAddresses returns the first block servers if the membership lists no witness, as at feature level 1.
func (r *Replica) listWitnessAddresses() (addresses []string, err error) {
	for _, witness := range r.ListWitnesses() {
		addresses = append(addresses, witness.Address)
	}
	if len(addresses) > 0 {
		return addresses, nil
	}
	_, servers, err := r.cluster.ListBlockServers()
	for _, server := range servers[:min(len(servers), core.MaxWitnessCount)] {
		addresses = append(addresses, server.Address)
	}
	return addresses, err
}
