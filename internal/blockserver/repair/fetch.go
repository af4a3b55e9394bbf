package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// fetchPlan says where the missing blocks of a replica are.
type fetchPlan struct {
	// sources is parallel to the listings from which the plan was made.
	sources []fetchSource
	// groups has the missing blocks that some peer holds, in order of their first key.
	groups []*fetchGroup
	// deadCount missing rows are dead on a peer, and the next local sweep deletes them.
	// No peer has unavailableCount others.
	deadCount, unavailableCount int64
	// localSuspectKeys is fetchSource.suspectKeys for this replica.
	localSuspectKeys []block.Key
	// check follows the fetch, unless it is nil.
	check *pendingCheck
}

type fetchSource struct {
	copySource
	// suspectKeys are the unavailable blocks of which the peer has a record that failed its last read.
	suspectKeys []block.Key
}

// fetchGroup is the missing blocks that have the same holders.
type fetchGroup struct {
	holders []*copySource
	keys    []block.Key
}

func planFetch(missing []store.Row, listings []*listing) *fetchPlan {
	plan := &fetchPlan{sources: make([]fetchSource, len(listings))}
	for index, listed := range listings {
		plan.sources[index].peer = listed.peer
	}
	var holders []*copySource
	for _, row := range missing {
		if isDeadOnAnyPeer(listings, row.Key) {
			plan.deadCount++
			continue
		}
		holders = holders[:0]
		for index, listed := range listings {
			if listed.mayHold(row.Key) {
				holders = append(holders, &plan.sources[index].copySource)
			}
		}
		if len(holders) == 0 {
			plan.addUnavailableRow(row, listings)
		} else {
			plan.addKey(row.Key, holders)
		}
	}
	return plan
}

func (p *fetchPlan) addKey(key block.Key, holders []*copySource) {
	index := slices.IndexFunc(p.groups, func(group *fetchGroup) bool { return slices.Equal(group.holders, holders) })
	if index < 0 {
		index, p.groups = len(p.groups), append(p.groups, &fetchGroup{holders: slices.Clone(holders)})
	}
	p.groups[index].keys = append(p.groups[index].keys, key)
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
	source := &p.sources[index]
	return len(source.suspectKeys) > 0 || slices.ContainsFunc(p.groups, func(group *fetchGroup) bool {
		return slices.Contains(group.holders, &source.copySource)
	})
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
			_, _ = r.copyBlocks(ctx, source.suspectKeys, []*copySource{{peer: source.peer}}, verificationPriority)
		}
	}
}

// fetchBlocks is step 3 of a sync. It fetches the blocks with the fewest copies first, and fails if any block remains.
func (r *replica) fetchBlocks(ctx context.Context, plan *fetchPlan) error {
	slices.SortStableFunc(plan.groups, func(a, b *fetchGroup) int { return len(a.holders) - len(b.holders) })
	remainingCount := 0
	for _, group := range plan.groups {
		remaining, err := r.fetchGroup(ctx, group)
		if err != nil {
			return err
		}
		remainingCount += len(remaining)
	}
	if remainingCount == 0 {
		return nil
	}
	err := fmt.Errorf("%d blocks were not copied", remainingCount)
	for _, source := range plan.sources {
		err = errors.Join(err, source.err)
	}
	return err
}

// fetchGroup copies from all holders at once, and then asks each in turn for the blocks that one could not read.
func (r *replica) fetchGroup(ctx context.Context, group *fetchGroup) (remaining []block.Key, err error) {
	holders := slices.Clone(group.holders)
	rand.New(r.service.options.Scheduler).Shuffle(len(holders), reflect.Swapper(holders))
	rounds := [][]*copySource{holders}
	if len(holders) > 1 {
		rounds = slices.AppendSeq(rounds, slices.Chunk(holders, 1))
	}
	remaining = group.keys
	for index := 0; index < len(rounds) && len(remaining) > 0 && err == nil; index++ {
		var received []block.Key
		received, err = r.copyBlocks(ctx, remaining, rounds[index], priority(len(holders)))
		r.service.heartbeatRequested.Notify()
		slices.SortFunc(received, block.Key.Compare)
		remaining = slices.DeleteFunc(remaining, func(key block.Key) bool {
			_, isReceived := slices.BinarySearchFunc(received, key, block.Key.Compare)
			return isReceived
		})
	}
	return remaining, err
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
