// Package rpctest carries RPCs in memory, for unit tests.
package rpctest

import (
	"bytes"
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Network maps addresses to handlers. A call runs its handler in the calling goroutine.
type Network struct{ muxes sync.Map }

// NewNetwork returns a Network without servers.
func NewNetwork() *Network { return &Network{} }

// Attach serves mux at address.
func (n *Network) Attach(address string, mux *rpc.Mux) { n.muxes.Store(address, mux) }

// Detach makes address unreachable.
func (n *Network) Detach(address string) { n.muxes.Delete(address) }

// NewCaller returns a Caller with the identity of peer.
func (n *Network) NewCaller(peer rpc.Peer) rpc.Caller { return caller{n, peer} }

type caller struct {
	network *Network
	peer    rpc.Peer
}

func (c caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	mux, ok := c.network.muxes.Load(address)
	if !ok || ctx.Err() != nil {
		return rpc.Message{}, errcode.Unreachable.Errorf("%s was not sent to %s", method.Name, address)
	}
	ctx = rpc.GetEnvelope(ctx).Open(rpc.WithPeer(ctx, c.peer))
	response, err := mux.(*rpc.Mux).Dispatch(ctx, method.ID, body, bytes.Join(payload, nil))
	switch {
	case method.OneWay:
		return rpc.Message{}, nil
	case err != nil:
		return rpc.Message{}, errcode.Convert(err)
	}
	return response, nil
}
