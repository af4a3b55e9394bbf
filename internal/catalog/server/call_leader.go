package server

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// callLeader serves protocol.CallLeader. It returns an error only if it has sent nothing.
func (s *Server) callLeader(
	ctx context.Context, request *protocol.CallLeaderRequest, payload []byte,
) (*protocol.CallLeaderResponse, *buffer.Buffer, error) {
	method := protocol.FindLeaderMethod(request.MethodId)
	isTarget := func(voter *protocol.CatalogReplica) bool { return voter.Address == request.Address }
	switch err := s.Database.GetLocalLevel().Require(feature.Level3, "forwarding by a replica"); {
	case err != nil:
		return nil, nil, err
	case method == nil:
		return nil, nil, errcode.InvalidArgument.Errorf("a replica does not forward method_id=%d", request.MethodId)
	case s.options.ListOtherVoters == nil || !slices.ContainsFunc(s.options.ListOtherVoters(), isTarget):
		return nil, nil, errcode.InvalidArgument.Errorf("address=%q is not that of another voter", request.Address)
	case method.IsForwardable:
		ctx = rpc.WithOrigin(ctx, rpc.GetPeer(ctx))
	}
	var parts [][]byte
	if len(payload) > 0 {
		parts = [][]byte{payload}
	}
	response, err := s.options.Caller.Call(rpc.WithoutProxies(ctx), request.Address, method, request.Body, parts)
	if errors.Is(err, rpc.ErrHandshakeRefused) {
		return nil, nil, errcode.Unreachable.Errorf("%s", err.Error())
	}
	return &protocol.CallLeaderResponse{Body: response.Body, Error: protocol.EncodeError(err)}, response.Payload, nil
}
