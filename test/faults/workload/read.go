package workload

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// readsPerOpen is the mean number of blocks that a render reads from one version.
const readsPerOpen = 8

// reader is an open version.
type reader struct {
	*cowstore.Reader
	client *client
	file   history.File
}

func (c *client) openFile(ctx context.Context, file history.File) (*reader, error) {
	opened := &reader{client: c, file: file}
	_, err := c.recordLookup(file, func() (info cowstore.FileInfo, err error) {
		if opened.Reader, err = c.library.Open(ctx, c.formatPath(file)); err != nil {
			return info, err
		}
		return opened.Info(), nil
	})
	return opened, err
}

func (r *reader) beginEvent(kind history.Kind) history.Event {
	event := r.client.beginEvent(kind, r.file)
	event.Version = history.Version(r.Info().Version)
	return event
}

// readBlock reads the ranges between bounds in descending order, so that no read-ahead joins them.
func (r *reader) readBlock(blockIndex int64, bounds []int64) (_ int64, err error) {
	blockSize := r.client.layout.blockSize
	data := buffer.Get(int(blockSize))
	defer data.Release()
	event := r.beginEvent(history.KindRead)
	for index := len(bounds) - 2; index >= 0 && err == nil; index-- {
		var count int
		count, err = r.ReadAt(data.Bytes[bounds[index]:bounds[index+1]], blockIndex*blockSize+bounds[index])
		if event.Size += int64(count); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	event.BlockIndex, event.Checksum = blockIndex, history.ComputeChecksum(data.Bytes[:event.Size])
	r.client.finishEvent(event, err)
	return event.Size, err
}

func (r *reader) readRandomBlock(worker *load.Worker) (int64, error) {
	layout := r.client.layout
	return r.readBlock(layout.drawOffset(worker.Random, r.Size())/layout.blockSize, layout.drawReadBounds(worker.Random))
}

// readPopularBlock is one read of a render.
func (c *client) readPopularBlock(ctx context.Context, worker *load.Worker) (int64, error) {
	opened, err := c.acquireReader(ctx, worker)
	if err != nil {
		return 0, err
	}
	byteCount, err := opened.readRandomBlock(worker)
	if err != nil || worker.Random.IntN(readsPerOpen) == 0 {
		return byteCount, errors.Join(err, opened.Close())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleReaders = append(c.idleReaders, opened)
	return byteCount, nil
}

func (c *client) acquireReader(ctx context.Context, worker *load.Worker) (opened *reader, err error) {
	if opened = c.takeIdleReader(); opened != nil {
		return opened, nil
	}
	for range maxRaceRetries {
		if opened, err = c.openFile(ctx, c.population.pickPopularFile(worker)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return opened, err
}

func (c *client) takeIdleReader() (oldest *reader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idleReaders) > 0 {
		oldest, c.idleReaders = c.idleReaders[0], c.idleReaders[1:]
	}
	return oldest
}

// readSlowly keeps reading one version while it is superseded, deleted and collected around the reader. It also asks
// for the version by its ID until that fails, which shows how long it was retained.
func (c *client) readSlowly(ctx, callContext context.Context, worker *load.Worker) {
	var opened *reader
	var err error
	if worker.Random.IntN(2) == 0 {
		opened, err = c.openFile(callContext, c.population.pickPopularFile(worker))
	} else {
		opened, err = c.openAndRemoveClone(callContext, worker)
	}
	if err != nil {
		return
	}
	defer opened.Close()
	ctx, cancel := context.WithTimeout(ctx, c.drawHoldTime(worker))
	defer cancel()
	for isRetained := true; sched.Sleep(ctx, sched.System, pollInterval) == nil; {
		if isRetained {
			event := opened.beginEvent(history.KindRetainedLookup)
			_, err := c.library.StatVersion(callContext, opened.Info().Path, opened.Info().Version)
			c.finishEvent(event, err)
			isRetained = !errors.Is(err, fs.ErrNotExist)
		}
		if _, err := opened.readRandomBlock(worker); errors.Is(err, cowstore.ErrLeaseExpired) {
			return
		}
	}
	_ = opened.auditVersion()
}

// openAndRemoveClone returns a reader that alone protects some blocks.
// Most blocks of a popular file live on in its clones.
func (c *client) openAndRemoveClone(ctx context.Context, worker *load.Worker) (*reader, error) {
	var private slot
	_, err := c.runTransaction(ctx, worker, func(t *transaction) error {
		return t.replaceGroup(&private, c.drawSourceSlot(worker))
	})
	if err != nil {
		return nil, err
	}
	// The checker reports a group that could not be removed.
	defer func() { _ = c.removeGroup(ctx, worker, &private) }()
	return c.openFile(ctx, private.getFile(0))
}

func (w *workload) drawHoldTime(worker *load.Worker) time.Duration {
	return w.HoldTime - time.Duration(worker.Random.Int64N(int64(w.HoldTime)))/2
}

func (c *client) auditFile(ctx context.Context, file history.File) error {
	opened, err := c.openFile(ctx, file)
	if err != nil {
		return err
	}
	defer opened.Close()
	return opened.auditVersion()
}

// auditVersion reads every block that is not a hole, and records the outcome.
func (r *reader) auditVersion() (err error) {
	event := r.beginEvent(history.KindAudit)
	event.DataBlocks, err = r.readDataBlocks()
	r.client.finishEvent(event, err)
	return err
}

func (r *reader) readDataBlocks() (blockIndexes []int64, err error) {
	extents, err := r.ListExtents()
	blockSize := r.client.layout.blockSize
	for _, extent := range extents {
		for index := extent.Offset / blockSize; index*blockSize < extent.Offset+extent.Length; index++ {
			if _, err := r.readBlock(index, []int64{0, blockSize}); err != nil {
				return nil, err
			}
			blockIndexes = append(blockIndexes, index)
		}
	}
	return blockIndexes, err
}
