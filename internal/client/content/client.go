// Package content reads and writes the bytes of one file version, on top of its tree and the block servers.
//
// A data block is stored without its trailing zeros, and a block of only zeros is a hole. A block's stored form
// therefore does not depend on the file size: extending a file changes no block, and equal content has equal digests.
package content

import (
	"bytes"
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// memoryLimits are a Client's budgets in bytes. They are separate so that no cycle of waits can form: a writer may
// wait for the load budget, and nothing that holds the load budget waits for another.
type memoryLimits struct {
	// write bounds dirty blocks, load the downloads that callers wait for, and readAhead the others.
	write, load, readAhead int
	// draftChanges is how many changed slots a file keeps in memory before it writes their nodes.
	draftChanges int
	// swappedBlocks is how many partly written blocks may be in the swap file.
	swappedBlocks int
}

// maxCopiedBytes bounds the new blocks that are assembled from several pieces. Their holders wait only for loads.
const maxCopiedBytes = 4 * maxBatchSize

var defaultMemoryLimits = memoryLimits{
	write: 104 << 20, load: 32 << 20, readAhead: 128 << 20, draftChanges: 4096, swappedBlocks: 512,
}

// Client creates the Readers, Writers and Folds that share one memory budget. It is safe for concurrent use.
type Client struct {
	// IsResumable keeps a Writer usable after any timeout or cancellation, even that of a write, and keeps the blocks of
	// a closed transaction for CopyPatch. It must be set before the first Writer is created.
	IsResumable bool

	scheduler       sched.Scheduler
	blocks          *blockio.Client
	writeBudget     *budget
	loadBudget      *budget
	copyBudget      *budget
	readAhead       *readAheadPool
	swap            swapFile
	maxDraftChanges int
	// lastTimeout is the error of the latest upload whose blocks were kept. Each upload stores a distinct pointer.
	lastTimeout atomic.Pointer[error]

	mutex sync.Mutex
	// buffers lists each *writeBuffer that holds a part of writeBudget.
	buffers list.List
}

// NewClient returns a Client that allocates its buffers on demand.
func NewClient(scheduler sched.Scheduler, blocks *blockio.Client) *Client {
	return newClientWithLimits(scheduler, blocks, defaultMemoryLimits)
}

func newClientWithLimits(scheduler sched.Scheduler, blocks *blockio.Client, limits memoryLimits) *Client {
	return &Client{
		scheduler:       scheduler,
		blocks:          blocks,
		writeBudget:     &budget{scheduler: scheduler, available: limits.write},
		loadBudget:      &budget{scheduler: scheduler, available: limits.load},
		copyBudget:      &budget{scheduler: scheduler, available: maxCopiedBytes},
		readAhead:       &readAheadPool{scheduler: scheduler, blocks: blocks, capacity: int64(limits.readAhead)},
		swap:            swapFile{maxAreaCount: limits.swappedBlocks},
		maxDraftChanges: limits.draftChanges,
	}
}

func (c *Client) openTree(message *protocol.Root) (tree.Tree, error) {
	root, err := tree.DecodeRoot(message)
	return tree.Tree{Root: root, Loader: c.blocks}, err
}

// ComputeDigest returns the digest that a block with this content has when it is stored. That of a hole is zero.
func ComputeDigest(blockContent []byte) block.Digest {
	if stored := trimZeros(blockContent); len(stored) > 0 {
		return block.ComputeDigest(stored)
	}
	return block.Digest{}
}

// zeros is never written, so it occupies no physical memory.
var zeros [block.MaxSize]byte

func trimZeros(content []byte) []byte {
	const stride = 1024
	for bytes.HasSuffix(content, zeros[:stride]) {
		content = content[:len(content)-stride]
	}
	return bytes.TrimRight(content, "\x00")
}
