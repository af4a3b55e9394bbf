package transfer

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// A batch is one commit of an upload, or one sync of a download. Its limits bound the work that an interruption loses
// and the open files, and keep a commit below limits.MaxCommitSize with the longest paths and symlink targets.
const (
	maxBatchEntries      = 256
	maxBatchBytes        = 64 << 20
	maxConcurrentBatches = 4
)

// batchTask processes one batch.
type batchTask func(context.Context) error

// forEachBatch splits entries into batches of up to maxEntries, calls newTask for them in order, and runs the tasks
// concurrently. It stops at the first error.
func forEachBatch(
	ctx context.Context, entries iter.Seq2[*entry, error], maxEntries int, newTask func(batch []*entry) batchTask,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	var batch []*entry
	var byteCount int64
	startTask := func() {
		task := newTask(batch)
		group.Go(func() error { return task(ctx) })
		batch, byteCount = nil, 0
	}
	for next, err := range entries {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			group.Go(func() error { return err })
			return group.Wait()
		}
		batch = append(batch, next)
		byteCount += next.Info.Size
		if len(batch) >= maxEntries || byteCount >= maxBatchBytes {
			startTask()
		}
	}
	if len(batch) > 0 {
		startTask()
	}
	return group.Wait()
}

// waitForBatch waits until succeeded, unless it is nil, is closed. A batch that fails cancels ctx instead.
func waitForBatch(ctx context.Context, succeeded <-chan struct{}) error {
	if succeeded == nil {
		return nil
	}
	select {
	case <-succeeded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func hasSucceeded(succeeded chan struct{}) bool {
	select {
	case <-succeeded:
		return true
	default:
		return false
	}
}

// forEachFile runs task for files concurrently, within the memory budget, and stops at the first error.
func (c *Copier) forEachFile(ctx context.Context, files []*entry, task func(*entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFiles)
	for _, file := range files {
		group.Go(func() error {
			share := min(max(file.Info.Size, minFileMemory), maxFileMemory)
			if err := c.memory.Acquire(ctx, share); err != nil {
				return err
			}
			defer c.memory.Release(share)
			return task(file)
		})
	}
	return group.Wait()
}
