package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxCopyRowCount bounds the blocks that one CopyBlocks request names.
const maxCopyRowCount = 256

// fetchPlan says where the missing blocks of a replica are.
type fetchPlan struct {
	// sources is parallel to the listings from which the plan was made.
	sources []fetchSource
	// deadCount missing rows are dead on a peer, and the next local sweep deletes them.
	// No peer has unavailableCount others.
	deadCount, unavailableCount int64
	// localSuspectKeys is fetchSource.suspectKeys for this replica.
	localSuspectKeys []block.Key
}

type fetchSource struct {
	peer *protocol.PartitionAssignment_Peer
	// keysByCopyCount has the missing blocks that the peer holds, by the number of peers that hold them.
	keysByCopyCount map[int][]block.Key
	// suspectKeys are the unavailable blocks of which the peer has a record that failed its last read.
	suspectKeys []block.Key
}

func planFetch(missing []store.Row, listings []*listing) *fetchPlan {
	plan := &fetchPlan{}
	for _, listed := range listings {
		plan.sources = append(plan.sources, fetchSource{peer: listed.peer, keysByCopyCount: map[int][]block.Key{}})
	}
	var holders []fetchSource
	for _, row := range missing {
		if isDeadOnAnyPeer(listings, row.Key) {
			plan.deadCount++
			continue
		}
		holders = holders[:0]
		for index, listed := range listings {
			if listed.mayHold(row.Key) {
				holders = append(holders, plan.sources[index])
			}
		}
		if len(holders) == 0 {
			plan.addUnavailableRow(row, listings)
		}
		for _, holder := range holders {
			holder.keysByCopyCount[len(holders)] = append(holder.keysByCopyCount[len(holders)], row.Key)
		}
	}
	return plan
}

func (p *fetchPlan) addUnavailableRow(row store.Row, listings []*listing) {
	p.unavailableCount++
	if row.IsSuspect {
		p.localSuspectKeys = append(p.localSuspectKeys, row.Key)
	}
	for index, listed := range listings {
		if peerRow, _ := listed.findRow(row.Key); peerRow.IsSuspect {
			p.sources[index].suspectKeys = append(p.sources[index].suspectKeys, row.Key)
		}
	}
}

// needsSource reports whether the peer at index may hold a block that is missing here and not dead.
func (p *fetchPlan) needsSource(index int) bool {
	return len(p.sources[index].keysByCopyCount)+len(p.sources[index].suspectKeys) > 0
}

// retrySuspects reads the suspect records of the unavailable blocks again. Each member reads its own, and those of the
// former members, which run no sync. A failure leaves the block unavailable until the next sync.
func (r *replica) retrySuspects(ctx context.Context, plan *fetchPlan) {
	for _, key := range plan.localSuspectKeys {
		_ = r.store.throttle.run(ctx, verificationPriority, func() (int64, error) {
			pointer, content, err := r.store.ReadBlock(ctx, key)
			content.Release()
			return int64(pointer.Length), err
		})
	}
	for _, source := range plan.sources {
		if !source.peer.IsMember {
			_ = r.fetchFromPeer(ctx, source.peer, source.suspectKeys, verificationPriority, nil)
		}
	}
}

// fetchBlocks is step 3 of a sync. It fetches the blocks with the fewest copies first, tries each block's holders in a
// random order, and fails if any block remains.
func (r *replica) fetchBlocks(ctx context.Context, plan *fetchPlan) error {
	order := rand.New(r.service.options.Scheduler).Perm(len(plan.sources))
	sourceErrors := make([]error, len(plan.sources))
	remainingCount := 0
	for copyCount := 1; copyCount <= len(plan.sources); copyCount++ {
		pending := map[block.Key]bool{}
		for _, source := range plan.sources {
			for _, key := range source.keysByCopyCount[copyCount] {
				pending[key] = true
			}
		}
		for _, index := range order {
			source := plan.sources[index]
			keys := slices.DeleteFunc(source.keysByCopyCount[copyCount], func(key block.Key) bool { return !pending[key] })
			if len(keys) > 0 && sourceErrors[index] == nil {
				sourceErrors[index] = r.fetchFromPeer(ctx, source.peer, keys, priority(copyCount), pending)
				r.service.heartbeatRequested.Notify()
			}
		}
		remainingCount += len(pending)
	}
	if remainingCount > 0 {
		return errors.Join(fmt.Errorf("%d blocks were not copied", remainingCount), errors.Join(sourceErrors...))
	}
	return nil
}

// fetchFromPeer copies keys in batches, and deletes those that it received from pending.
func (r *replica) fetchFromPeer(
	ctx context.Context,
	peer *protocol.PartitionAssignment_Peer,
	keys []block.Key,
	urgency priority,
	pending map[block.Key]bool,
) error {
	for len(keys) > 0 {
		var pointers []block.Pointer
		err := r.store.throttle.run(ctx, urgency, func() (byteCount int64, err error) {
			pointers, byteCount, err = r.copyBatch(ctx, peer, keys[:min(len(keys), maxCopyRowCount)])
			return byteCount, err
		})
		if err != nil {
			return fmt.Errorf("copy from block server %q: %w", peer.Server, err)
		}
		for index, pointer := range pointers {
			if !pointer.IsHole() {
				delete(pending, keys[index])
			}
		}
		keys = keys[len(pointers):]
	}
	return nil
}

// copyBatch copies a nonempty prefix of keys, and returns its pointers, with a hole for each block that the peer could
// not read. The store drops a block whose missing row a sweep has deleted in the meantime (R12).
func (r *replica) copyBatch(
	ctx context.Context, peer *protocol.PartitionAssignment_Peer, keys []block.Key,
) (pointers []block.Pointer, byteCount int64, err error) {
	request := &protocol.CopyBlocksRequest{Store: peer.Store, Partition: uint32(r.partition)}
	for _, key := range keys {
		request.Rows = append(request.Rows, encodeRow(store.Row{Key: key}))
	}
	ctx, cancel := r.service.options.Scheduler.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, payload, err := protocol.CopyBlocks.CallWithPayload(ctx, r.service.options.Caller,
		peer.Address, request, nil)
	if err != nil {
		return nil, 0, err
	}
	defer payload.Release()
	var content []byte
	if payload != nil {
		content = payload.Bytes
	}
	pointers, blocks, err := decodeBlocks(keys, response.Pointers, content)
	if err != nil || len(blocks) == 0 {
		return pointers, 0, err
	}
	r.service.updateStatistics(func(statistics *Statistics) {
		statistics.CopiedBlocks += int64(len(blocks))
		statistics.CopiedBytes += int64(len(content))
	})
	filledCount, err := r.store.Fill(blocks)
	r.store.filledBlockCount.Add(int64(filledCount))
	return pointers, int64(len(content)), err
}

func decodeBlocks(
	keys []block.Key, encodedPointers [][]byte, content []byte,
) (pointers []block.Pointer, blocks []store.Block, err error) {
	if len(encodedPointers) == 0 || len(encodedPointers) > len(keys) {
		return nil, nil, errcode.Corrupt.Errorf("the response has %d pointers for %d blocks", len(encodedPointers), len(keys))
	}
	for index, encoded := range encodedPointers {
		pointer, err := block.DecodePointer(encoded)
		if err != nil {
			return nil, nil, err
		}
		if pointers = append(pointers, pointer); pointer.IsHole() {
			continue
		}
		if pointer.ID != keys[index].ID || int(pointer.Length) > len(content) {
			return nil, nil, errcode.Corrupt.Errorf(
				"the response has block %s with length=%d, expected block %s within %d bytes",
				pointer.ID, pointer.Length, keys[index].ID, len(content))
		}
		blocks = append(blocks, store.Block{Family: keys[index].Family, Pointer: pointer, Data: content[:pointer.Length]})
		content = content[pointer.Length:]
	}
	return pointers, blocks, nil
}
