package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// pageSize is the number of rows in one page of a listing.
	pageSize = 8192
	// batchSize is the number of bytes after which a copy or scrub step ends, and foreground requests get the disk.
	batchSize = 1 << 20
	// maxCopyDuration ends a copy step well within peerTimeout, however busy the disk and however small the blocks.
	maxCopyDuration = peerTimeout / 10
	// adoptionTimeout bounds a listing's wait for this server to read the caller's generation.
	adoptionTimeout = 2 * time.Second
)

func (s *Service) handleListPartition(
	ctx context.Context, request *protocol.ListPartitionRequest,
) (*protocol.ListPartitionResponse, error) {
	localStore, err := s.findStore(request.Store)
	if err != nil {
		return nil, err
	}
	if err := s.waitForGeneration(ctx, localStore, block.PartitionID(request.Partition), request.Generation); err != nil {
		return nil, err
	}
	response := &protocol.ListPartitionResponse{BootId: localStore.BootID()}
	page, omitsCoveredRows, err := readPage(localStore, request)
	if errors.Is(err, errcode.NotFound) {
		return response, nil
	} else if err != nil {
		return nil, err
	}
	response.HasCopy = true
	response.Incarnation = page.Replica.Incarnation
	response.IsSynced = page.Replica.IsSynced
	response.SweptCycle = page.Replica.SweepState.Cycle
	response.OmitsCoveredRows = omitsCoveredRows
	response.HasMore = page.HasMore
	if request.After == nil {
		response.SweepState = page.Replica.SweepState.Encode()
		response.IsUnaudited = page.Replica.IsUnaudited
	}
	for _, row := range page.Rows {
		response.Rows = append(response.Rows, encodeRow(row))
	}
	return response, nil
}

// waitForGeneration returns once the store has adopted generation. From then on it indexes no put of an earlier one, so
// a listing has every block that was or will be acknowledged without the caller.
func (s *Service) waitForGeneration(
	ctx context.Context, localStore *managedStore, partition block.PartitionID, generation uint64,
) error {
	var adopted uint64
	backoff := sched.Backoff{Initial: minHeartbeatGap / 2, Limit: adoptionTimeout / 2}
	backoff.Retry(ctx, s.options.Scheduler, adoptionTimeout, func() bool {
		if replica := s.findReplica(localStore, partition); replica != nil {
			adopted = replica.getProgress().generation
		}
		if adopted < generation {
			s.RequestMapUpdate()
		}
		return adopted >= generation
	})
	if adopted != generation {
		return errcode.StaleRoute.Errorf("partition=%d is at generation=%d here, expected %d", partition, adopted, generation)
	}
	return nil
}

func readPage(
	localStore *managedStore, request *protocol.ListPartitionRequest,
) (page store.Page, omitsCoveredRows bool, err error) {
	partition := block.PartitionID(request.Partition)
	var after block.Key
	if request.After != nil {
		after = decodeKey(partition, request.After)
	}
	if request.OmitsCoveredRows || matchesDigest(localStore, request) {
		page, err = localStore.ListRows(partition, store.UncoveredRows, after, pageSize)
		// A sweep since the digest has covered rows that the caller may not have.
		if request.OmitsCoveredRows || page.Replica.SweepState.Cycle == request.DigestCycle {
			return page, true, err
		}
	}
	page, err = localStore.ListRows(partition, store.AllRows, after, pageSize)
	return page, false, err
}

func matchesDigest(localStore *managedStore, request *protocol.ListPartitionRequest) bool {
	partition := block.PartitionID(request.Partition)
	if stored, _ := localStore.GetReplica(partition); len(request.Digest) == 0 ||
		stored.SweepState.Cycle != request.DigestCycle {
		return false
	}
	stored, digest, err := localStore.ComputeDigest(partition)
	return err == nil && stored.SweepState.Cycle == request.DigestCycle && bytes.Equal(digest[:], request.Digest)
}

func (s *Service) handleCopyBlocks(
	ctx context.Context, request *protocol.CopyBlocksRequest, _ []byte,
) (*protocol.CopyBlocksResponse, *buffer.Buffer, error) {
	localStore, err := s.findStore(request.Store)
	if err != nil {
		return nil, nil, err
	}
	response := &protocol.CopyBlocksResponse{}
	var contents []*buffer.Buffer
	byteCount, deadline := 0, s.options.Scheduler.Now()+maxCopyDuration
	for index, row := range request.Rows {
		if index > 0 && s.options.Scheduler.Now() >= deadline {
			break
		}
		pointer, content, err := localStore.ReadBlock(ctx, decodeKey(block.PartitionID(request.Partition), row))
		if err != nil {
			// The caller tries another holder. If the copy was damaged, it now has a missing row here too.
			response.Pointers = append(response.Pointers, nil)
			continue
		}
		response.Pointers, contents = append(response.Pointers, pointer.Encode()), append(contents, content)
		byteCount += len(content.Bytes)
		if byteCount >= batchSize {
			break
		}
	}
	payload := buffer.Get(byteCount)
	payload.Bytes = payload.Bytes[:0]
	for _, content := range contents {
		payload.Bytes = append(payload.Bytes, content.Bytes...)
		content.Release()
	}
	return response, payload, cmp.Or(ctx.Err(), localStore.Err())
}
