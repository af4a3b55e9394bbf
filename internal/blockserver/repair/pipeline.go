package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	// streamCount concurrent responses share one write and its sync. With 4 MiB blocks a hard disk then transfers for 89%
	// of the time. A larger write would hold the disk for longer than a read may wait.
	streamCount = 4
	// maxConcurrentFills bounds the writes of one store that run or wait while the next responses arrive.
	maxConcurrentFills = 2
)

// copyStream is a sequence of requests to one peer.
type copyStream struct {
	peer *protocol.PartitionAssignment_Peer
	// keys have not been answered. Only err leaves any.
	keys []block.Key
	err  error
}

// receivedBatch is the blocks of one response, with the buffer that holds their content.
type receivedBatch struct {
	blocks  []store.Block
	payload *buffer.Buffer
}

// splitIntoStreams divides keys into at most count contiguous parts.
func splitIntoStreams(peer *protocol.PartitionAssignment_Peer, keys []block.Key, count int) (streams []*copyStream) {
	for part := range slices.Chunk(keys, max(1, (len(keys)+count-1)/count)) {
		streams = append(streams, &copyStream{peer: peer, keys: part})
	}
	return streams
}

// copyStreams runs streams until each has ended or failed, and returns the keys that it received and the errors of the
// local store. Each step's responses are written while the next step's are read.
func (r *replica) copyStreams(
	ctx context.Context, streams []*copyStream, urgency priority,
) (received []block.Key, err error) {
	fills := sched.NewGroup(r.service.options.Scheduler, 0)
	isFinished := func(stream *copyStream) bool { return len(stream.keys) == 0 || stream.err != nil }
	for active := slices.Clone(streams); len(active) > 0 && err == nil; active = slices.DeleteFunc(active, isFinished) {
		err = r.runCopyStep(ctx, urgency, func(maxBlockCount int) (byteCount int64, err error) {
			batches := r.receiveBatches(ctx, active[:min(len(active), maxBlockCount)], maxBlockCount)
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

// receiveBatches advances each of streams by one response, concurrently, and by at most maxBlockCount blocks in all.
func (r *replica) receiveBatches(ctx context.Context, streams []*copyStream, maxBlockCount int) []receivedBatch {
	batches, requests := make([]receivedBatch, len(streams)), sched.NewGroup(r.service.options.Scheduler, 0)
	for index, stream := range streams {
		requests.Go(func() (err error) {
			if batches[index], err = r.receiveBatch(ctx, stream, maxBlockCount/len(streams)); err != nil {
				stream.err = fmt.Errorf("copy from block server %q: %w", stream.peer.Server, err)
			}
			return nil
		})
	}
	_ = requests.Wait() // Each stream has its own error.
	return batches
}

// receiveBatch consumes a nonempty prefix of stream.keys. The batch lacks the blocks that the peer could not read.
func (r *replica) receiveBatch(ctx context.Context, stream *copyStream, maxBlockCount int) (receivedBatch, error) {
	keys := stream.keys[:min(len(stream.keys), maxCopyRowCount, maxBlockCount)]
	request := &protocol.CopyBlocksRequest{Store: stream.peer.Store, Partition: uint32(r.partition)}
	for _, key := range keys {
		request.Rows = append(request.Rows, encodeRow(store.Row{Key: key}))
	}
	options := &r.service.options
	ctx, cancel := rpc.WithProgressTimeout(ctx, options.Scheduler, options.Caller, stream.peer.Address, peerTimeout)
	defer cancel()
	response, payload, err := protocol.CopyBlocks.CallWithPayload(ctx, options.Caller, stream.peer.Address, request, nil)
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
