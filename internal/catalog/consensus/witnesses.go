package consensus

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const witnessCallTimeout = 3 * time.Second

// CallWitness implements core.Environment.
func (e *environment) CallWitness(
	address string, request *protocol.SyncWitnessRequest, complete func(*protocol.WitnessState, error),
) {
	go func() {
		ctx, cancel := context.WithTimeout(e.ctx, witnessCallTimeout)
		defer cancel()
		state, err := protocol.SyncWitness.Call(ctx, e.caller, address, request)
		e.executeInput(func() { complete(state, err) })
	}()
}

// ObserveHeartbeats is an argument of rpc.Mux.Wrap. It lets a recovery find the block servers that its disk lacks.
func (r *Replica) ObserveHeartbeats(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method != protocol.SendServerHeartbeat.Descriptor {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		var request protocol.ServerHeartbeatRequest
		if r.Statistics().IsRecovering && proto.Unmarshal(body, &request) == nil {
			server := core.BlockServer{Name: request.Registration.GetName(), Address: request.Registration.GetAddress()}
			r.inputs.push(func() { r.node.ObserveBlockServer(server) })
		}
		return next(ctx, body, payload)
	}
}
