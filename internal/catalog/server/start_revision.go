package server

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (s *Server) getRevision(ctx context.Context, _ *protocol.Empty) (*protocol.Revision, error) {
	return state.Query(ctx, s.Database, func(reader state.Reader) (*protocol.Revision, error) {
		return &protocol.Revision{Revision: reader.Revision(), FeatureLevel: state.GetLevel(reader).Encode()}, nil
	})
}

// decodeStartRevision passes the payload of catalogclient.CallAssignment to state.WithAssignmentCall.
func decodeStartRevision(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method.Role != rpc.RoleAdmin {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		if call := protocol.DecodeAssignmentCall(payload); call != nil {
			ctx = state.WithAssignmentCall(ctx, call)
		}
		return next(ctx, body, payload)
	}
}
