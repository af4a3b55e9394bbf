package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const blocksPerPublish = 4

// workloads are the operations of "cowstore bench". File i is named by its index and holds the stream of seed i.
type workloads struct {
	*assembledStore
	files      []tree.Tree
	allIndexes []uint64
}

func (s *assembledStore) prepareWorkload(ctx context.Context) (load.Workload, error) {
	w := &workloads{assembledStore: s}
	workload, ok := map[string]load.Workload{
		"publish":  {Publish: w.publishPatch},
		"read":     {Read: w.readBlock},
		"mix":      {Publish: w.publishPatch, Read: w.readBlock},
		"put":      {Publish: w.putFile},
		"get":      {Read: w.getFile},
		"clone":    {Publish: w.swapDistinctKey},
		"hot-file": {Publish: w.swapSharedKey},
	}[s.workload]
	if !ok {
		return workload, fmt.Errorf("workload %q is unknown", s.workload)
	}
	for index := range uint64(s.fileSize) / uint64(s.blockSize) {
		w.allIndexes = append(w.allIndexes, index)
	}
	if !slices.Contains([]string{"publish", "read", "mix", "get"}, s.workload) {
		return workload, nil
	}
	for index := range s.fileCount {
		name := strconv.Itoa(index)
		if err := s.publishFile(ctx, name, s.newTree(block.Pointer{}), w.allIndexes, uint64(index)); err != nil {
			return workload, err
		}
		file, err := s.openFile(ctx, name)
		if err != nil {
			return workload, err
		}
		w.files = append(w.files, file)
	}
	return workload, nil
}

func (w *workloads) publishPatch(ctx context.Context, worker *load.Worker) (int64, error) {
	base, err := w.openFile(ctx, strconv.Itoa(worker.PickPopular(w.fileCount)))
	if err != nil {
		return 0, err
	}
	var indexes []uint64
	for len(indexes) < min(blocksPerPublish, len(w.allIndexes)) {
		if index := worker.Random.Uint64N(base.BlockCount()); !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return int64(len(indexes) * w.blockSize), w.publishFile(ctx, rand.Text(), base, indexes, worker.Random.Uint64())
}

func (w *workloads) readBlock(ctx context.Context, worker *load.Worker) (int64, error) {
	index := worker.PickPopular(w.fileCount)
	return int64(w.blockSize), w.verifyBlock(ctx, w.files[index],
		worker.Random.Uint64N(w.files[index].BlockCount()), uint64(index))
}

func (w *workloads) putFile(ctx context.Context, worker *load.Worker) (int64, error) {
	return w.fileSize, w.publishFile(ctx, rand.Text(), w.newTree(block.Pointer{}), w.allIndexes, worker.Random.Uint64())
}

func (w *workloads) getFile(ctx context.Context, worker *load.Worker) (int64, error) {
	fileIndex := worker.PickPopular(w.fileCount)
	file, err := w.openFile(ctx, strconv.Itoa(fileIndex))
	if err != nil {
		return 0, err
	}
	var downloads errgroup.Group
	downloads.SetLimit(transferConcurrency)
	for _, index := range w.allIndexes {
		downloads.Go(func() error { return w.verifyBlock(ctx, file, index, uint64(fileIndex)) })
	}
	return w.fileSize, downloads.Wait()
}

// swapDistinctKey is etcd's bare compare-and-swap, without the read of the source that a clone would need.
func (w *workloads) swapDistinctKey(ctx context.Context, _ *load.Worker) (int64, error) {
	return 0, w.roots.createName(ctx, rand.Text(), make([]byte, block.PointerSize))
}

// swapSharedKey retries a compare-and-swap on one key until it wins. It uploads nothing.
func (w *workloads) swapSharedKey(ctx context.Context, _ *load.Worker) (int64, error) {
	for {
		_, revision, err := w.roots.getValue(ctx, "hot")
		if err != nil {
			return 0, err
		}
		swapped, err := w.roots.compareAndSwap(ctx, "hot", revision, make([]byte, block.PointerSize))
		if swapped || err != nil {
			return 0, err
		}
	}
}
