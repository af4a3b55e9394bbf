package protocol

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// DecodePointers returns the pointer of each block, and the size of the payload that they describe.
func (r *PutBlocksRequest) DecodePointers() (pointers []block.Pointer, payloadSize int, err error) {
	pointers = make([]block.Pointer, len(r.Blocks))
	for index, header := range r.Blocks {
		if len(header.Pointer) == 0 {
			return nil, 0, errcode.InvalidArgument.Errorf("the request has an empty block pointer")
		}
		if pointers[index], err = block.DecodePointer(header.Pointer); err != nil {
			return nil, 0, err
		}
		payloadSize += int(pointers[index].Length)
	}
	if payloadSize > rpc.MaxPayloadSize {
		return nil, 0, errcode.InvalidArgument.Errorf("the block headers describe %d bytes, the limit is %d",
			payloadSize, rpc.MaxPayloadSize)
	}
	return pointers, payloadSize, nil
}
