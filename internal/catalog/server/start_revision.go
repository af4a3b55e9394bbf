package server

import (
	"context"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const startRevisionSize = 8

func (s *Server) getRevision(ctx context.Context, _ *protocol.Empty) (*protocol.Revision, error) {
	return state.Query(ctx, s.Database, func(reader state.Reader) (*protocol.Revision, error) {
		return &protocol.Revision{Revision: reader.Revision()}, nil
	})
}

// decodeStartRevision passes the payload of catalogclient.CallAssignment to state.WithStartRevision.
func decodeStartRevision(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method.Role != rpc.RoleAdmin {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		if len(payload) == startRevisionSize {
			ctx = state.WithStartRevision(ctx, binary.LittleEndian.Uint64(payload))
		}
		return next(ctx, body, payload)
	}
}
