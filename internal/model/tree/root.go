// Package tree implements the copy-on-write radix tree that maps a file's block indexes to slots: pointers or slices.
//
// The package does no I/O of its own: nodes are read through a Loader, and new nodes are handed to a callback.
// docs/internals/formats/tree.md specifies the format.
package tree

import (
	"math/bits"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// DefaultFanout is the fanout of new families with large blocks. Each root records its own, so it can change.
	DefaultFanout = 256
	// A new family has one pointer per node for this many bytes of block size, and at least minNewFanout.
	blockBytesPerPointer = 1 << 10
	minNewFanout         = 64
	// MaxFanout bounds the number of pointers in a node.
	MaxFanout = 1024
	// MaxFileSize bounds Root.Size, so that no index or offset computation overflows.
	MaxFileSize = limits.MaxFileSize
)

// Root identifies the complete content of one version.
type Root struct {
	// Pointer addresses the top node, or the only data block at height 0. It is a hole if the whole file is one.
	Pointer   block.Pointer
	Size      int64
	BlockSize int
	Fanout    int
	Family    block.FamilyID
	// hasExtraLeaf means that the file has one slot, which has slices and so needs a leaf.
	hasExtraLeaf bool
}

// NewRoot returns the root of an empty file. Small blocks get small nodes, so that the nodes which a patch rewrites
// stay a few percent of its bytes (journal/tree-format.md).
func NewRoot(family block.FamilyID, blockSize int) Root {
	fanout := min(max(blockSize/blockBytesPerPointer, minNewFanout), DefaultFanout)
	return Root{BlockSize: blockSize, Fanout: fanout, Family: family}
}

// DecodeRoot validates an untrusted root. Its errors are errcode.InvalidArgument.
func DecodeRoot(message *protocol.Root) (Root, error) {
	pointer, err := block.DecodePointer(message.GetPointer())
	if err != nil {
		return Root{}, err
	}
	root := Root{
		Pointer:   pointer,
		Size:      int64(message.GetSize()),
		BlockSize: int(message.GetBlockSize()),
		Fanout:    int(message.GetFanout()),
		Family:    block.FamilyID(message.GetFamily()),
	}
	root.hasExtraLeaf = message.GetHeight() == 1 && !pointer.IsHole() &&
		root.Size > 0 && root.Size <= int64(root.BlockSize)
	switch {
	case root.BlockSize < block.MinSize || root.BlockSize > block.MaxSize || bits.OnesCount(uint(root.BlockSize)) != 1:
		return Root{}, errcode.InvalidArgument.Errorf(
			"root has block_size=%d, expected a power of two from %d to %d", root.BlockSize, block.MinSize, block.MaxSize)
	case root.Fanout < 2 || root.Fanout > MaxFanout:
		return Root{}, errcode.InvalidArgument.Errorf("root has fanout=%d, expected 2 to %d", root.Fanout, MaxFanout)
	case message.Size > MaxFileSize:
		return Root{}, errcode.InvalidArgument.Errorf("root has size=%d, the limit is %d", message.Size, int64(MaxFileSize))
	case int(message.Height) != root.Height():
		return Root{}, errcode.InvalidArgument.Errorf(
			"root with size=%d has height=%d, expected %d", root.Size, message.Height, root.Height())
	case root.Family == 0:
		return Root{}, errcode.InvalidArgument.Errorf("root has no family")
	case message.Height == 0 && int64(pointer.Length) > root.Size:
		return Root{}, errcode.InvalidArgument.Errorf("root with size=%d has a data block of length=%d",
			root.Size, pointer.Length)
	}
	return root, nil
}

// Encode is the inverse of DecodeRoot.
func (r Root) Encode() *protocol.Root {
	return &protocol.Root{
		Pointer:   r.Pointer.Encode(),
		Size:      uint64(r.Size),
		BlockSize: uint32(r.BlockSize),
		Height:    uint32(r.Height()),
		Fanout:    uint32(r.Fanout),
		Family:    uint64(r.Family),
	}
}

// BlockCount returns the number of data blocks, holes included.
func (r Root) BlockCount() uint64 { return r.CountBlocks(r.Size) }

// CountBlocks returns the number of data blocks that cover the first size bytes.
func (r Root) CountBlocks(size int64) uint64 {
	return uint64((size + int64(r.BlockSize) - 1) / int64(r.BlockSize))
}

// GetOffset returns the file offset of the block at index.
func (r Root) GetOffset(index uint64) int64 { return int64(index) * int64(r.BlockSize) }

// SplitOffset returns the index of the block that contains offset, and the offset within that block.
func (r Root) SplitOffset(offset int64) (index uint64, blockOffset int) {
	return uint64(offset / int64(r.BlockSize)), int(offset % int64(r.BlockSize))
}

// Height returns the number of node levels: the lowest that can address every slot and slice.
func (r Root) Height() int {
	if r.hasExtraLeaf {
		return 1
	}
	height := 0
	for span, blockCount := uint64(1), r.BlockCount(); span < blockCount; span *= uint64(r.Fanout) {
		height++
	}
	return height
}

// computeSpan returns the number of block indexes under a pointer of the given level.
func (r Root) computeSpan(level int) uint64 {
	span := uint64(1)
	for range level {
		span *= uint64(r.Fanout)
	}
	return span
}
