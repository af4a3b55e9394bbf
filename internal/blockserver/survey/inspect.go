package survey

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// diskUser gives surveys one part of the background class, beside marking and scrubbing.
const diskUser = "survey"

func (s *Service) inspectBlocks(
	ctx context.Context, request *protocol.InspectBlocksRequest, _ []byte,
) (*protocol.InspectBlocksResponse, *buffer.Buffer, error) {
	response := &protocol.InspectBlocksResponse{}
	var payload []byte
	for index, requested := range request.Blocks {
		content, err := s.inspectBlock(ctx, requested, request.ReadsData)
		if err == nil && requested.IsNode {
			payload = append(payload, content.Bytes...)
		}
		content.Release()
		switch {
		case ctx.Err() != nil:
			return nil, nil, ctx.Err()
		case len(payload) > rpc.MaxPayloadSize:
			return nil, nil, errcode.LimitExceeded.Errorf("the nodes have more than %d bytes", rpc.MaxPayloadSize)
		case isConclusive(err):
			response.FailedIndexes = append(response.FailedIndexes, uint32(index))
		case err != nil:
			return nil, nil, err
		}
	}
	return response, buffer.Wrap(payload), nil
}

// isConclusive reports whether err concerns the block or its store, and not the server's state at this moment.
func isConclusive(err error) bool {
	switch errcode.Classify(err) {
	case errcode.NotFound, errcode.Corrupt, errcode.Unavailable, errcode.StaleRoute, errcode.PermissionDenied,
		errcode.InvalidArgument:
		return true
	}
	return false
}

// inspectBlock returns no content for a data block that it has only looked up.
func (s *Service) inspectBlock(
	ctx context.Context, request *protocol.GetBlockRequest, readsData bool,
) (*buffer.Buffer, error) {
	source, err := s.options.Stores.FindStore(block.StoreID(request.Store))
	if err != nil {
		return nil, err
	}
	selection, err := request.DecodeSelection()
	if err != nil {
		return nil, err
	}
	if !request.IsNode && !readsData {
		_, err := source.DeriveRanges(selection)
		return nil, err
	}
	content, err := source.Read(ctx, store.ReadRequest{
		Selection: selection, IsCheck: !request.IsNode, Class: diskqueue.Background, User: diskUser,
	})
	if errors.Is(err, errcode.Corrupt) {
		s.options.RequestRepair(source.ID(), selection.GetKey().Partition)
	}
	if err == nil && request.IsNode && len(content.Bytes) != selection.GetLength() {
		return content, errcode.InvalidArgument.Errorf("node %s has another length than its pointer", selection.GetKey())
	}
	return content, err
}
