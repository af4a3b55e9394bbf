package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// listing is a peer's index of one partition.
type listing struct {
	peer                           *protocol.PartitionAssignment_Peer
	bootID                         uint64
	hasCopy, isSynced, isUnaudited bool
	// sweepState is that of the first page. It stays valid for later pages, because a sweep removes only dead rows.
	sweepState frontier.SweepState
	// lastPageCycle is the peer's swept cycle at the last page.
	lastPageCycle uint64
	// omitsCoveredRows means that the rows that sweepState covers equal the local ones, and are not in rows.
	omitsCoveredRows bool
	// rows is sorted by key.
	rows []store.Row
}

func (l *listing) findRow(key block.Key) (store.Row, bool) {
	index, found := slices.BinarySearchFunc(l.rows, key, func(row store.Row, key block.Key) int {
		return row.Key.Compare(key)
	})
	if !found {
		return store.Row{}, false
	}
	return l.rows[index], true
}

// isDead evaluates R11 on the peer. For an omitted row, the local store's own test gives the same answer.
func (l *listing) isDead(key block.Key) bool {
	if l.omitsCoveredRows || !l.sweepState.Covers(key) {
		return false
	}
	_, hasRow := l.findRow(key)
	return !hasRow
}

// isAtCycle reports whether the peer's swept cycle was cycle throughout the listing.
func (l *listing) isAtCycle(cycle uint64) bool {
	return l.sweepState.Cycle == cycle && l.lastPageCycle == cycle
}

// mayHold reports whether the peer may have the content of a block that has a local row.
func (l *listing) mayHold(key block.Key) bool {
	if row, hasRow := l.findRow(key); hasRow {
		return !row.IsMissing
	}
	return l.omitsCoveredRows && l.sweepState.Covers(key)
}

func isDeadOnAnyPeer(listings []*listing, key block.Key) bool {
	return slices.ContainsFunc(listings, func(listed *listing) bool { return listed.isDead(key) })
}

func (t target) newListRequest(peer *protocol.PartitionAssignment_Peer) *protocol.ListPartitionRequest {
	return &protocol.ListPartitionRequest{Store: peer.Store, Partition: t.Partition, Generation: t.Generation}
}

// listPeers is step 1 of a sync. It returns the listings that succeeded, and the first error of the others.
func (r *replica) listPeers(
	ctx context.Context, current target, peers []*protocol.PartitionAssignment_Peer,
) ([]*listing, error) {
	digest, digestCycle, err := r.computeDigest()
	if err != nil {
		return nil, err
	}
	listings := make([]*listing, len(peers))
	group := sched.NewGroup(r.service.options.Scheduler, 0)
	for index, peer := range peers {
		group.Go(func() (err error) {
			request := current.newListRequest(peer)
			request.Digest, request.DigestCycle = digest, digestCycle
			listings[index], err = r.listPeer(ctx, peer, request)
			if err != nil {
				return fmt.Errorf("list block server %q: %w", peer.Server, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(listings, func(listed *listing) bool { return listed == nil }), err
}

// computeDigest returns no digest if it would cover no row, or if complete listings are needed to locate
// missing blocks.
func (r *replica) computeDigest() (digest []byte, cycle uint64, err error) {
	if stored, _ := r.store.GetReplica(r.partition); stored.SweepState.Cycle == 0 || stored.MissingCount > 0 {
		return nil, 0, nil
	}
	stored, sum, err := r.store.ComputeDigest(r.partition)
	return sum[:], stored.SweepState.Cycle, err
}

func (r *replica) listPeer(
	ctx context.Context, peer *protocol.PartitionAssignment_Peer, request *protocol.ListPartitionRequest,
) (*listing, error) {
	first, err := r.requestPage(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	result := &listing{
		peer: peer, bootID: first.BootId, hasCopy: first.HasCopy, isSynced: first.IsSynced, isUnaudited: first.IsUnaudited,
		omitsCoveredRows: first.OmitsCoveredRows,
	}
	if !first.HasCopy {
		return result, nil
	}
	if result.sweepState, err = frontier.DecodeSweepState(first.SweepState); err != nil {
		return nil, err
	}
	request.Digest, request.OmitsCoveredRows = nil, first.OmitsCoveredRows
	for page := first; ; {
		for _, row := range page.Rows {
			result.rows = append(result.rows, store.Row{
				Key: decodeKey(r.partition, row), IsMissing: row.IsMissing || row.IsSuspect, IsSuspect: row.IsSuspect,
			})
			request.After = row
		}
		if !page.HasMore {
			result.lastPageCycle = page.SweptCycle
			return result, nil
		}
		if page, err = r.requestPage(ctx, peer, request); err != nil {
			return nil, err
		}
		if !page.HasCopy || page.BootId != first.BootId || page.Incarnation != first.Incarnation ||
			first.OmitsCoveredRows && page.SweptCycle != first.SweptCycle {
			return nil, errcode.Conflict.Errorf("the replica of partition=%d changed between two pages", r.partition)
		}
	}
}

func (r *replica) requestPage(
	ctx context.Context, peer *protocol.PartitionAssignment_Peer, request *protocol.ListPartitionRequest,
) (*protocol.ListPartitionResponse, error) {
	ctx, cancel := r.service.options.Scheduler.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return protocol.ListPartition.Call(ctx, r.service.options.Caller, peer.Address, request)
}

// listLocalRows returns the replica's rows that pass filter, and its state at the first page.
func (r *replica) listLocalRows(filter store.RowFilter) (*listing, error) {
	result := &listing{}
	for after := (block.Key{}); ; after = result.rows[len(result.rows)-1].Key {
		page, err := r.store.ListRows(r.partition, filter, after, pageSize)
		if err != nil {
			return nil, err
		}
		if len(result.rows) == 0 {
			result.sweepState = page.Replica.SweepState
		}
		result.rows = append(result.rows, page.Rows...)
		if !page.HasMore {
			return result, nil
		}
	}
}

func encodeRow(row store.Row) *protocol.PartitionRow {
	key := row.Key
	return &protocol.PartitionRow{
		Family: uint64(key.Family), Transaction: uint64(key.Transaction), Sequence: key.Sequence,
		IsMissing: row.IsMissing && !row.IsSuspect, IsSuspect: row.IsSuspect,
	}
}

func decodeKey(partition block.PartitionID, row *protocol.PartitionRow) block.Key {
	return block.Key{
		Family: block.FamilyID(row.Family),
		ID:     block.ID{Transaction: block.TransactionID(row.Transaction), Sequence: row.Sequence, Partition: partition},
	}
}
