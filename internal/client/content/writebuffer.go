package content

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// A large write changes partition after this many blocks or bytes, whichever is less.
	maxBatchBlocks = 4
	maxBatchSize   = block.MaxSize
	// The batch size halves after streamingSize and again after longStreamingSize bytes, so that the same memory keeps
	// more disks busy. A shorter file stays in fewer partitions, of which a failure is less likely to lose one.
	streamingSize, longStreamingSize = 32 << 20, 256 << 20
	// A write of up to one batch or this many bytes is a small commit: it is sent at flush, together with its nodes.
	smallCommitSize = 1 << 20
	// A file has at most this many blocks or bytes being uploaded before its writes wait.
	maxSealedBlocks = 128
	maxSealedSize   = 96 << 20
	// maxExtentsPerBlock bounds the bookkeeping of a block that is written in many small pieces.
	maxExtentsPerBlock = 4096
)

// writeBuffer holds one file's dirty blocks and moves them into its draft.
//
// Its Writer makes one call at a time. Uploads, and other files that need memory, enter concurrently through the mutex:
// any block can be sealed whenever the mutex is not held.
type writeBuffer struct {
	client *Client
	base   tree.Tree
	draft  *draft
	// lifetime is the context of background uploads. It ends with the first error.
	lifetime context.Context
	cancel   context.CancelFunc
	// progress is notified when sealed blocks leave or err is set.
	progress      sched.Signal
	isBaseDamaged atomic.Bool
	checks        checkTable
	// showsKeptBytes means that a slot may reference the blocks of another, which no truncation has removed.
	showsKeptBytes atomic.Bool

	mutex sync.Mutex
	// blocks are in memory, and swapped in the client's swap file.
	blocks, swapped map[uint64]*dirtyBlock
	// finished lists the unsealed blocks that have been written in full.
	finished []*dirtyBlock
	// queue lists the sealed blocks that no worker has taken.
	queue                    []*dirtyBlock
	sealedCount, workerCount int
	isStreaming, isFlushing  bool
	// finder is set once a truncation has removed bytes of the base from the slot firstComparedIndex on. It is replaced
	// only while no block is sealed, and used only by the holder of one.
	finder             *shiftFinder
	firstComparedIndex uint64
	// comparisonQueue lists the sealed blocks that wait for finder.
	comparisonQueue []*dirtyBlock
	isComparing     bool
	// element is the entry in client.buffers, while there are blocks.
	element *list.Element
	// refusal means that the transaction is closed. The blocks stay readable until another file needs their memory.
	refusal error
	// cancellation is set if the last upload whose blocks were kept was canceled. That fails no other file.
	cancellation error
	// err is permanent, because the bytes of a failed upload are gone.
	err error
}

func newWriteBuffer(client *Client, upload *blockio.Upload, base tree.Tree) *writeBuffer {
	lifetime, cancel := context.WithCancel(context.Background())
	return &writeBuffer{
		client: client, base: base, draft: client.newDraft(upload, base),
		lifetime: lifetime, cancel: cancel, progress: sched.NewSignal(),
		blocks: map[uint64]*dirtyBlock{}, swapped: map[uint64]*dirtyBlock{},
	}
}

func (b *writeBuffer) getBatchLength() int {
	batchSize := maxBatchSize
	switch uploadedBytes := b.draft.uploadedBytes.Load(); {
	case uploadedBytes >= longStreamingSize:
		batchSize /= 4
	case uploadedBytes >= streamingSize:
		batchSize /= 2
	}
	return min(maxBatchBlocks, max(1, batchSize/b.base.BlockSize))
}

func (b *writeBuffer) isSmallCommit(blocks []*dirtyBlock) bool {
	size := 0
	for _, dirty := range blocks {
		size += dirty.countWrittenBytes()
	}
	return size <= max(b.getBatchLength()*b.base.BlockSize, smallCommitSize)
}

// lockWhen waits until isReady holds under the mutex, and returns with the mutex held unless it returns an error.
func (b *writeBuffer) lockWhen(ctx context.Context, isReady func() bool) error {
	for {
		b.mutex.Lock()
		err := b.err
		if err == nil && isReady() {
			return nil
		}
		b.mutex.Unlock()
		if err != nil {
			return err
		}
		if !b.client.scheduler.Wait(ctx, b.progress, sched.NoTimeout) {
			return ctx.Err()
		}
	}
}

func (b *writeBuffer) isIdle() bool { return b.sealedCount == 0 }

func (b *writeBuffer) isUnsealed(index uint64) bool {
	dirty, ok := b.blocks[index]
	return !ok || !dirty.isSealed
}

// recordWrite starts the uploads that a write has made due. None starts until the write is too large for a small
// commit, unless another write is waiting for memory.
func (b *writeBuffer) recordWrite(dirty *dirtyBlock) {
	dirty.writtenAt = b.client.scheduler.Now()
	if len(dirty.written) > maxExtentsPerBlock {
		b.queueBlocks(b.sealBlocks([]*dirtyBlock{dirty}))
		return
	}
	if !dirty.isFinished(b.base.BlockSize) || slices.Contains(b.finished, dirty) {
		return
	}
	b.finished = append(b.finished, dirty)
	b.isStreaming = b.isStreaming || !b.isSmallCommit(b.finished)
	count := len(b.finished)
	if b.client.writeBudget.hasWaiters() {
		b.queueFinished(count)
	} else if b.isStreaming {
		b.queueFinished(count - count%b.getBatchLength())
	}
}

func (b *writeBuffer) queueFinished(count int) {
	b.queueBlocks(b.sealBlocks(slices.Clone(b.finished[:count])))
}

// listUnsealed returns the unsealed blocks in index order.
func (b *writeBuffer) listUnsealed() []*dirtyBlock {
	unsealed := make([]*dirtyBlock, 0, len(b.blocks)-b.sealedCount)
	for _, dirty := range b.blocks {
		if !dirty.isSealed {
			unsealed = append(unsealed, dirty)
		}
	}
	slices.SortFunc(unsealed, func(left, right *dirtyBlock) int { return cmp.Compare(left.index, right.index) })
	return unsealed
}

// sealBlocks returns blocks, which the caller must queue or pass to finishBlocks.
func (b *writeBuffer) sealBlocks(blocks []*dirtyBlock) []*dirtyBlock {
	for _, dirty := range blocks {
		dirty.isSealed = true
	}
	b.sealedCount += len(blocks)
	b.finished = slices.DeleteFunc(b.finished, func(dirty *dirtyBlock) bool { return dirty.isSealed })
	return blocks
}

// unsealBlocks is the inverse of sealBlocks.
func (b *writeBuffer) unsealBlocks(sealed ...*dirtyBlock) {
	for _, dirty := range sealed {
		dirty.isSealed = false
	}
	b.sealedCount -= len(sealed)
	b.progress.Notify()
}

// takeQueuedBlocks empties both queues.
func (b *writeBuffer) takeQueuedBlocks() []*dirtyBlock {
	queued := slices.Concat(b.queue, b.comparisonQueue)
	b.queue, b.comparisonQueue = nil, nil
	return queued
}

// removeBlocks frees sealed blocks.
func (b *writeBuffer) removeBlocks(sealed []*dirtyBlock) {
	for _, dirty := range sealed {
		delete(b.blocks, dirty.index)
		b.client.releaseStorage(dirty.storage)
		if len(b.blocks) == 0 {
			b.client.unregisterBuffer(b.element)
		}
	}
	b.sealedCount -= len(sealed)
	b.progress.Notify()
}

// finishBlocks frees sealed blocks that are now in the draft or, with an error, never will be. The first error also
// frees every block that no upload is using.
func (b *writeBuffer) finishBlocks(sealed []*dirtyBlock, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil && b.err == nil {
		b.err = err
		b.cancel()
		b.discardSwapped(0, tree.KeepAll)
		sealed = slices.Concat(sealed, b.takeQueuedBlocks(), b.sealBlocks(b.listUnsealed()))
	}
	b.removeBlocks(sealed)
}

// truncate shrinks the file from oldSize to size.
func (b *writeBuffer) truncate(ctx context.Context, oldSize, size int64) error {
	if index, offset := b.base.SplitOffset(size); offset > 0 {
		err := b.modifyBlock(ctx, index, Extent{Offset: int64(offset)}, oldSize, func(dirty *dirtyBlock) {
			dirty.truncate(offset, b.base.BlockSize)
		})
		if err != nil {
			return err
		}
	}
	// An upload that ended after the truncation would bring its blocks back.
	if err := b.lockWhen(ctx, b.isIdle); err != nil {
		// The truncation is half done.
		b.finishBlocks(nil, err)
		return err
	}
	defer b.mutex.Unlock()
	keepCount := b.base.CountBlocks(size)
	b.discardBlocks(keepCount, tree.KeepAll)
	b.draft.truncate(keepCount)
	b.enableComparison(size)
	return nil
}

// readWritten copies the buffered bytes from offset on into p. It returns the ranges of the file that are left to read
// from the draft; no upload changes those bytes.
func (b *writeBuffer) readWritten(ctx context.Context, p []byte, offset int64) (extentSet, error) {
	var gaps extentSet
	for len(p) > 0 {
		index, start := b.base.SplitOffset(offset)
		length := min(len(p), b.base.BlockSize-start)
		if err := b.lockWhen(ctx, func() bool { return b.isUnsealed(index) }); err != nil {
			return nil, err
		}
		var written extentSet
		var err error
		if dirty := cmp.Or(b.blocks[index], b.swapped[index]); dirty != nil {
			written, err = dirty.written, dirty.read(p[:length], start)
		}
		for _, gap := range written.listGaps(int64(start), int64(start+length)) {
			gaps.add(b.base.GetOffset(index)+gap.Offset, b.base.GetOffset(index)+gap.End())
		}
		b.mutex.Unlock()
		if err != nil {
			return nil, err
		}
		p, offset = p[length:], offset+int64(length)
	}
	return gaps, nil
}

func (b *writeBuffer) getError() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.err
}
