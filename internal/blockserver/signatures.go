package blockserver

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (s *Server) computeSignatures(
	ctx context.Context, request *protocol.ComputeSignaturesRequest,
) (*protocol.ComputeSignaturesResponse, error) {
	if request.Block == nil || request.ChunkSize < block.MinSignatureChunkSize || request.ChunkSize > block.MaxSize {
		return nil, errcode.InvalidArgument.Errorf("signatures require a block and a chunk_size from %d to %d, got %d",
			block.MinSignatureChunkSize, block.MaxSize, request.ChunkSize)
	}
	requested, err := s.decodeGetRequest(request.Block)
	if err != nil {
		return nil, err
	}
	content, err := s.readBlock(ctx, requested)
	if err != nil {
		return nil, err
	}
	defer content.Release()
	response, remaining := &protocol.ComputeSignaturesResponse{}, content.Bytes
	for _, span := range requested.Spans {
		response.Signatures = block.AppendSignatures(response.Signatures, remaining[:span.Length], int(request.ChunkSize))
		remaining = remaining[span.Length:]
	}
	return response, nil
}
