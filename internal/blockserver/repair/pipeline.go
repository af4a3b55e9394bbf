package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxCopyRowCount bounds the blocks that one CopyBlocks request names.
	maxCopyRowCount = 256
	// streamCount responses share one write and its sync. With 4 MiB blocks a hard disk then transfers for 89%
	// of the time. A larger write would hold the disk for longer than a read may wait.
	streamCount = 4
	// maxConcurrentFills bounds the writes of one store that run or wait while the next responses arrive.
	maxConcurrentFills = 2
)

// copyStream is a sequence of blocks, which any of their holders may supply.
type copyStream struct {
	// keys have not been answered.
	keys []block.Key
}

// copySource is a peer that holds blocks.
type copySource struct {
	peer *protocol.PartitionAssignment_Peer
	// err ends the requests to the peer.
	err error
}

func (s *copySource) hasFailed() bool { return s.err != nil }

// receivedBatch is the blocks of one response, with the buffer that holds their content.
type receivedBatch struct {
	blocks  []store.Block
	payload *buffer.Buffer
}

// copyBlocks requests each of keys once, from one of sources, until they have all failed. It returns the keys that it
// received and the errors of the local store. Each step's responses are written while the next step's are read.
func (r *replica) copyBlocks(
	ctx context.Context, keys []block.Key, sources []*copySource, urgency priority,
) (received []block.Key, err error) {
	var streams []*copyStream
	for part := range slices.Chunk(keys, max(1, (len(keys)+streamCount-1)/streamCount)) {
		streams = append(streams, &copyStream{keys: part})
	}
	fills := sched.NewGroup(r.service.options.Scheduler, 0)
	for sources = slices.Clone(sources); err == nil; {
		streams = slices.DeleteFunc(streams, func(stream *copyStream) bool { return len(stream.keys) == 0 })
		if sources = slices.DeleteFunc(sources, (*copySource).hasFailed); len(streams) == 0 || len(sources) == 0 {
			break
		}
		// A step with fewer streams than sources uses the first sources.
		sources = append(sources[1:], sources[0])
		err = r.runCopyStep(ctx, urgency, func(maxBlockCount int) (byteCount int64, err error) {
			batches := r.receiveBatches(ctx, streams[:min(len(streams), maxBlockCount)], sources, maxBlockCount)
			if err := r.store.fillPermits.Acquire(ctx); err != nil {
				return 0, err
			}
			for _, batch := range batches {
				for _, copied := range batch.blocks {
					received, byteCount = append(received, copied.Key()), byteCount+int64(len(copied.Data))
				}
			}
			fills.Go(func() error {
				defer r.store.fillPermits.Release()
				return r.fillBatches(batches)
			})
			return byteCount, fills.Err()
		})
	}
	return received, errors.Join(err, fills.Wait())
}

// receiveBatches advances each of streams by one response, and by at most maxBlockCount blocks in all. A source takes
// another stream when it has answered, so one whose disk is busy supplies less.
func (r *replica) receiveBatches(
	ctx context.Context, streams []*copyStream, sources []*copySource, maxBlockCount int,
) []receivedBatch {
	batches, requests := make([]receivedBatch, len(streams)), sched.NewGroup(r.service.options.Scheduler, 0)
	// A single source has a second request queued, so that its disk does not wait for the network.
	requestErrors := make([]error, min(max(len(sources), 2), len(streams)))
	var takenCount atomic.Int64
	takenCount.Store(int64(len(requestErrors)))
	for worker := range requestErrors {
		requests.Go(func() error {
			peer, err := sources[worker%len(sources)].peer, &requestErrors[worker]
			for index := worker; index < len(streams); index = int(takenCount.Add(1)) - 1 {
				if batches[index], *err = r.receiveBatch(ctx, streams[index], peer, maxBlockCount/len(streams)); *err != nil {
					break
				}
			}
			return nil
		})
	}
	_ = requests.Wait() // Each worker has its own error.
	for worker, err := range requestErrors {
		if source := sources[worker%len(sources)]; err != nil {
			source.err = fmt.Errorf("copy from block server %q: %w", source.peer.Server, err)
		}
	}
	return batches
}

// receiveBatch consumes a nonempty prefix of stream.keys. The batch lacks the blocks that peer could not read.
func (r *replica) receiveBatch(
	ctx context.Context, stream *copyStream, peer *protocol.PartitionAssignment_Peer, maxBlockCount int,
) (receivedBatch, error) {
	keys := stream.keys[:min(len(stream.keys), maxCopyRowCount, maxBlockCount)]
	request := &protocol.CopyBlocksRequest{Store: peer.Store, Partition: uint32(r.partition)}
	for _, key := range keys {
		request.Rows = append(request.Rows, encodeRow(store.Row{Key: key}))
	}
	options := &r.service.options
	ctx, cancel := rpc.WithProgressTimeout(ctx, options.Scheduler, options.Caller, peer.Address, peerTimeout)
	defer cancel()
	response, payload, err := protocol.CopyBlocks.CallWithPayload(ctx, options.Caller, peer.Address, request, nil)
	if err != nil {
		return receivedBatch{}, err
	}
	if payload == nil {
		payload = buffer.Wrap(nil)
	}
	blocks, err := decodeBlocks(keys, response.Pointers, payload.Bytes)
	if err != nil {
		return receivedBatch{payload: payload}, err
	}
	stream.keys = stream.keys[len(response.Pointers):]
	r.copiedBytes.Add(int64(len(payload.Bytes)))
	r.service.updateStatistics(func(statistics *Statistics) {
		statistics.CopiedBlocks += int64(len(blocks))
		statistics.CopiedBytes += int64(len(payload.Bytes))
	})
	return receivedBatch{blocks, payload}, nil
}

// fillBatches writes and releases batches. The store drops a block whose missing row a sweep has deleted in the
// meantime (R12).
func (r *replica) fillBatches(batches []receivedBatch) error {
	var blocks []store.Block
	for _, batch := range batches {
		blocks = append(blocks, batch.blocks...)
	}
	filledCount, err := r.store.Fill(blocks)
	if errors.Is(err, errcode.NoSpace) && len(blocks) > 1 {
		filledCount, err = r.fillSeparately(blocks)
	}
	r.store.filledBlockCount.Add(int64(filledCount))
	for _, batch := range batches {
		batch.payload.Release()
	}
	return err
}

// fillSeparately writes as many of blocks as fit. Each that replaces a damaged record frees that record's space.
func (r *replica) fillSeparately(blocks []store.Block) (filledCount int, err error) {
	for single := range slices.Chunk(blocks, 1) {
		count, fillError := r.store.Fill(single)
		filledCount, err = filledCount+count, cmp.Or(err, fillError)
	}
	return filledCount, err
}
