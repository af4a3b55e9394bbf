package worker

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (w *Worker) handleReadNodes(
	ctx context.Context, request *protocol.ReadNodesRequest, _ []byte,
) (*protocol.ReadNodesResponse, *buffer.Buffer, error) {
	pointers := make([]block.Pointer, len(request.Nodes))
	totalLength := 0
	for index, node := range request.Nodes {
		pointer, err := block.DecodePointer(node.Pointer)
		if err != nil {
			return nil, nil, err
		}
		pointers[index] = pointer
		totalLength += int(pointer.Length)
	}
	if totalLength > rpc.MaxPayloadSize {
		return nil, nil, errcode.LimitExceeded.Errorf("nodes have %d bytes, the limit is %d", totalLength, rpc.MaxPayloadSize)
	}
	response := &protocol.ReadNodesResponse{Errors: map[uint32]*protocol.Error{}}
	payload := buffer.Get(totalLength)
	payload.Bytes = payload.Bytes[:0]
	for index, node := range request.Nodes {
		err := w.appendNode(ctx, payload, block.StoreID(node.Store), block.FamilyID(node.Family), pointers[index])
		if err != nil {
			response.Errors[uint32(index)] = protocol.EncodeError(err)
		}
	}
	return response, payload, ctx.Err()
}

func readNode(ctx context.Context, source *store.Store, selection block.Selection) (*buffer.Buffer, error) {
	if node := source.GetCachedNode(selection); node != nil {
		return buffer.Wrap(node), nil
	}
	return source.Read(ctx, store.ReadRequest{Selection: selection, Class: diskqueue.Background, User: "mark"})
}

func (w *Worker) appendNode(
	ctx context.Context, payload *buffer.Buffer, storeID block.StoreID, family block.FamilyID, pointer block.Pointer,
) error {
	source, err := w.options.Stores.FindStore(storeID)
	if err != nil {
		return err
	}
	content, err := readNode(ctx, source, block.SelectBlock(family, pointer))
	if err != nil {
		return err
	}
	defer content.Release()
	// A pointer with a false length would shift the rest of the payload, and make other families' nodes unreadable.
	if len(content.Bytes) != int(pointer.Length) {
		return pointer.Verify(content.Bytes)
	}
	payload.Bytes = append(payload.Bytes, content.Bytes...)
	return nil
}
