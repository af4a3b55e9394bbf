package content

import (
	"container/list"
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// A write that waits for memory uploads finished blocks at once. After spillIdleTimeout it swaps out those of
// sequential writers, and uploads others that had no write in that time. After spillForceTimeout it uploads any.
const (
	spillIdleTimeout  = 50 * time.Millisecond
	spillForceTimeout = 2 * time.Second
)

// allocateStorage returns a buffer that is charged to the write budget. While the budget is exhausted it starts
// uploads in every file that holds a part of it, so idle files cannot block an active one.
func (c *Client) allocateStorage(ctx context.Context, size int) (*buffer.Buffer, error) {
	waiter := c.writeBudget.request(size)
	if waiter == nil {
		return buffer.Get(size), nil
	}
	earlierTimeout := c.lastTimeout.Load()
	for _, holder := range c.listBuffers() {
		holder.spillFinished()
	}
	for firstSince := c.scheduler.Now(); !c.scheduler.Wait(ctx, waiter.granted, spillIdleTimeout); {
		now := c.scheduler.Now()
		switch {
		case ctx.Err() != nil:
			c.writeBudget.cancel(waiter)
			return nil, ctx.Err()
		case c.lastTimeout.Load() != earlierTimeout:
			c.writeBudget.cancel(waiter)
			return nil, *c.lastTimeout.Load()
		case !c.writeBudget.isFirst(waiter):
			firstSince = now
		case now-firstSince < spillForceTimeout:
			c.spillIdleBlocks(now - spillIdleTimeout)
		default:
			c.discardRefusedBlocks()
			c.spillIdleBlocks(now)
		}
	}
	return buffer.Get(size), nil
}

// releaseStorage is the inverse of allocateStorage. It accepts nil.
func (c *Client) releaseStorage(storage *buffer.Buffer) {
	if storage != nil {
		size := len(storage.Bytes)
		storage.Release()
		c.writeBudget.release(size)
	}
}

func (b *writeBuffer) spillFinished() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.refusal != nil {
		return
	}
	b.queueFinished(len(b.finished))
	if b.isFlushing {
		b.queueBlocks(b.sealBlocks(b.listUnsealed()))
	}
}

// spillIdleBlocks swaps out what it can, and uploads the other blocks that were last written at or before cutoff.
func (c *Client) spillIdleBlocks(cutoff time.Duration) {
	for _, holder := range c.listBuffers() {
		holder.mutex.Lock()
		idle := slices.DeleteFunc(holder.listUnsealed(), func(dirty *dirtyBlock) bool {
			return holder.trySwapOut(dirty) || dirty.writtenAt > cutoff || holder.refusal != nil
		})
		holder.queueBlocks(holder.sealBlocks(idle))
		holder.mutex.Unlock()
	}
}

// discardRefusedBlocks frees the buffers of closed transactions, which no upload can empty.
func (c *Client) discardRefusedBlocks() {
	for _, holder := range c.listBuffers() {
		holder.mutex.Lock()
		refusal := holder.refusal
		holder.mutex.Unlock()
		holder.finishBlocks(nil, refusal)
	}
}

// listBuffers returns a copy, because a buffer's mutex is taken before the client's.
func (c *Client) listBuffers() []*writeBuffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	buffers := make([]*writeBuffer, 0, c.buffers.Len())
	for element := c.buffers.Front(); element != nil; element = element.Next() {
		buffers = append(buffers, element.Value.(*writeBuffer))
	}
	return buffers
}

func (c *Client) registerBuffer(holder *writeBuffer) *list.Element {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buffers.PushBack(holder)
}

func (c *Client) unregisterBuffer(element *list.Element) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffers.Remove(element)
}
