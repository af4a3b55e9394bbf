package survey

import (
	"context"
	"math/rand/v2"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// A sample comes from random partitions with about maxScannedRowCount rows, which take tens of milliseconds to scan.
	maxScannedRowCount = 100_000
	maxSampleCount     = 1 << 16
)

type localReplica struct {
	store *store.Store
	store.Replica
}

func (s *Service) sampleBlocks(
	_ context.Context, request *protocol.SampleBlocksRequest,
) (*protocol.SampleBlocksResponse, error) {
	response, random := &protocol.SampleBlocksResponse{}, rand.New(s.options.Scheduler)
	var replicas []localReplica
	var storedBytes int64
	for _, localStore := range s.options.Stores.ListOpenStores() {
		if localStore.Err() == nil {
			slackBytes := localStore.CountSlackBytes()
			response.SlackBytes += slackBytes
			storedBytes += max(localStore.Usage().AllocatedBytes-slackBytes, 0)
			for _, replica := range localStore.ListReplicas() {
				replicas = append(replicas, localReplica{localStore, replica})
			}
		}
	}
	random.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	var scannedCount int
	var rowCount, liveBytes int64
	for ; scannedCount < len(replicas) && rowCount < maxScannedRowCount; scannedCount++ {
		rowCount, liveBytes = rowCount+replicas[scannedCount].BlockCount, liveBytes+replicas[scannedCount].LiveBytes
	}
	// One point is drawn in each stride of the blocks' bytes. With a stride of 1, each block is drawn.
	count, stride := int64(min(max(request.Count, 1), maxSampleCount)), int64(1)
	if rowCount > count {
		stride = max(liveBytes/count, 1)
	}
	response.IsComplete = stride == 1 && scannedCount == len(replicas)
	position, pointWeight := random.Int64N(stride), float64(stride)*float64(storedBytes)/float64(max(liveBytes, 1))
	for _, replica := range replicas[:scannedCount] {
		// A replica that has just been dropped, or whose store has failed, has no samples.
		_ = replica.store.VisitBlocks(replica.Partition, func(key block.Key, length int64) {
			if pointCount := (position+length)/stride - position/stride; pointCount > 0 {
				response.Samples = append(response.Samples, &protocol.BlockSample{
					Family: uint64(key.Family), Transaction: uint64(key.Transaction), Sequence: key.Sequence,
					Partition: uint32(key.Partition), Weight: float64(pointCount) * pointWeight,
				})
			}
			position += length
		})
	}
	return response, nil
}

func (s *Service) attributeBlocks(
	ctx context.Context, request *protocol.AttributeBlocksRequest,
) (*protocol.AttributeBlocksResponse, error) {
	end, err := s.beginWalk(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	notFound := uint32(len(request.Groups))
	groupIndexes, pendingCounts := map[block.Key]uint32{}, map[block.FamilyID]int{}
	for _, sample := range request.Samples {
		if _, isKnown := groupIndexes[sample.GetKey()]; !isKnown {
			groupIndexes[sample.GetKey()] = notFound
			pendingCounts[sample.GetKey().Family]++
		}
	}
	walk := s.newWalker(protocol.CheckDepth_CHECK_DEPTH_INDEX)
	walk.isSkipped = func(family block.FamilyID) bool { return pendingCounts[family] == 0 }
	for groupIndex, group := range request.Groups {
		recordBlock := func(key block.Key) {
			if current, isSampled := groupIndexes[key]; isSampled && current == notFound {
				groupIndexes[key] = uint32(groupIndex)
				pendingCounts[key.Family]--
			}
		}
		for _, encoded := range group.Roots {
			if root, err := tree.DecodeRoot(encoded); err == nil {
				walk.addRoot(root)
			}
		}
		if err := walk.visitBlocks(ctx, recordBlock); err != nil {
			return nil, err
		}
	}
	response := &protocol.AttributeBlocksResponse{}
	for _, sample := range request.Samples {
		response.GroupIndexes = append(response.GroupIndexes, groupIndexes[sample.GetKey()])
	}
	return response, nil
}

// visitBlocks reads the remaining nodes, and calls visit for each and for its data blocks.
func (w *walker) visitBlocks(ctx context.Context, visit func(block.Key)) error {
	for len(w.stack) > 0 {
		checks, leaves, err := w.readBatch(ctx)
		if err != nil {
			return err
		}
		for _, node := range checks {
			visit(node.selection.GetKey())
		}
		for _, current := range leaves {
			if current.level == 0 {
				visit(block.Key{Family: current.family, ID: current.pointer.ID})
			}
			for slot := range current.node.Len() {
				current.node.VisitBlocks(slot, func(_ int, pointer block.Pointer) {
					visit(block.Key{Family: current.family, ID: pointer.ID})
				})
			}
		}
	}
	return nil
}
