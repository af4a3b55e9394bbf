package repair

import (
	"context"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// sweptCycleTimeout bounds the request for a peer's swept cycle, during which the server sweeps nothing else.
const sweptCycleTimeout = 2 * time.Second

// ListSweptRows returns the rows of partition, in ascending order, from a peer of the local store whose swept cycle
// equals cycle. It returns errcode.NotFound if no such peer answers.
func (s *Service) ListSweptRows(
	ctx context.Context, storeID block.StoreID, partition block.PartitionID, cycle uint64,
) ([]store.Row, error) {
	localStore, err := s.findStore(uint64(storeID))
	if err != nil {
		return nil, err
	}
	var current target
	s.mutex.Lock()
	replica := localStore.replicas[partition]
	if replica != nil {
		current = replica.target
	}
	s.mutex.Unlock()
	for _, peer := range current.upPeers {
		if !replica.hasPeerSwept(ctx, current, peer, cycle) {
			continue
		}
		if listed, err := replica.listPeer(ctx, peer, current.newListRequest(peer)); err == nil && listed.isAtCycle(cycle) {
			return listed.rows, nil
		}
	}
	return nil, errcode.NotFound.Errorf("no peer of partition=%d is at swept_cycle=%d", partition, cycle)
}

// hasPeerSwept requests the page after the highest key, which has no rows.
func (r *replica) hasPeerSwept(
	ctx context.Context, current target, peer *protocol.PartitionAssignment_Peer, cycle uint64,
) bool {
	ctx, cancel := r.service.options.Scheduler.WithTimeout(ctx, sweptCycleTimeout)
	defer cancel()
	request := current.newListRequest(peer)
	request.After = &protocol.PartitionRow{Family: math.MaxUint64, Transaction: math.MaxUint64, Sequence: math.MaxUint32}
	page, err := r.requestPage(ctx, peer, request)
	return err == nil && page.SweptCycle == cycle
}
