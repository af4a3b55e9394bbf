package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// fetchPlan says where the missing blocks of a replica are.
type fetchPlan struct {
	// sources is parallel to the listings from which the plan was made.
	sources []fetchSource
	// deadCount missing rows are dead on a peer, and the next local sweep deletes them.
	// No peer has unavailableCount others.
	deadCount, unavailableCount int64
	// localSuspectKeys is fetchSource.suspectKeys for this replica.
	localSuspectKeys []block.Key
	// check follows the fetch, unless it is nil.
	check *pendingCheck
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
			_, _ = r.copyStreams(ctx, splitIntoStreams(source.peer, source.suspectKeys, 1), verificationPriority)
		}
	}
}

// fetchBlocks is step 3 of a sync. It fetches the blocks with the fewest copies first, from all of their holders at
// once. It tries each block's holders in turn, and fails if any block remains.
func (r *replica) fetchBlocks(ctx context.Context, plan *fetchPlan) error {
	var sourceErrors []error
	failedPeers := map[*protocol.PartitionAssignment_Peer]bool{}
	remainingCount := 0
	for copyCount := 1; copyCount <= len(plan.sources); copyCount++ {
		pending := plan.listHolders(copyCount)
		for _, rotation := range rand.New(r.service.options.Scheduler).Perm(copyCount) {
			streams := slices.DeleteFunc(plan.assignStreams(pending, rotation), func(stream *copyStream) bool {
				return failedPeers[stream.peer]
			})
			if len(streams) == 0 {
				continue
			}
			received, err := r.copyStreams(ctx, streams, priority(copyCount))
			r.service.heartbeatRequested.Notify()
			if err != nil {
				return err
			}
			for _, key := range received {
				delete(pending, key)
			}
			for _, stream := range streams {
				if stream.err != nil && !failedPeers[stream.peer] {
					failedPeers[stream.peer], sourceErrors = true, append(sourceErrors, stream.err)
				}
			}
		}
		remainingCount += len(pending)
	}
	if remainingCount > 0 {
		return errors.Join(fmt.Errorf("%d blocks were not copied", remainingCount), errors.Join(sourceErrors...))
	}
	return nil
}

// holderTable has the peers that hold each block.
type holderTable map[block.Key][]*protocol.PartitionAssignment_Peer

// listHolders returns the blocks that have copyCount holders.
func (p *fetchPlan) listHolders(copyCount int) holderTable {
	holders := holderTable{}
	for _, source := range p.sources {
		for _, key := range source.keysByCopyCount[copyCount] {
			holders[key] = append(holders[key], source.peer)
		}
	}
	return holders
}

// assignStreams divides pending among the holders. Each rotation gives a block to another one.
func (p *fetchPlan) assignStreams(pending holderTable, rotation int) (streams []*copyStream) {
	keysByPeer := map[*protocol.PartitionAssignment_Peer][]block.Key{}
	for _, key := range slices.SortedFunc(maps.Keys(pending), block.Key.Compare) {
		holders := pending[key]
		peer := holders[(int(uint16(key.Transaction))+int(key.Sequence)+rotation)%len(holders)]
		keysByPeer[peer] = append(keysByPeer[peer], key)
	}
	for _, source := range p.sources {
		if keys := keysByPeer[source.peer]; len(keys) > 0 {
			streams = append(streams, splitIntoStreams(source.peer, keys, max(1, streamCount/len(keysByPeer)))...)
		}
	}
	return streams
}

func decodeBlocks(keys []block.Key, encodedPointers [][]byte, content []byte) (blocks []store.Block, err error) {
	if len(encodedPointers) == 0 || len(encodedPointers) > len(keys) {
		return nil, errcode.Corrupt.Errorf("the response has %d pointers for %d blocks", len(encodedPointers), len(keys))
	}
	for index, encoded := range encodedPointers {
		pointer, err := block.DecodePointer(encoded)
		if err != nil {
			return nil, err
		}
		if pointer.IsHole() {
			continue
		}
		if pointer.ID != keys[index].ID || int(pointer.Length) > len(content) {
			return nil, errcode.Corrupt.Errorf(
				"the response has block %s with length=%d, expected block %s within %d bytes",
				pointer.ID, pointer.Length, keys[index].ID, len(content))
		}
		blocks = append(blocks, store.Block{Family: keys[index].Family, Pointer: pointer, Data: content[:pointer.Length]})
		content = content[pointer.Length:]
	}
	return blocks, nil
}
