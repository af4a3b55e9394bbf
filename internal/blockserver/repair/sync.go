package repair

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// syncUntilConfirmed syncs until this member has done its part in the release of every former member that is up.
func (r *replica) syncUntilConfirmed(ctx context.Context, current target) error {
	formerCount := 0
	for _, peer := range current.upPeers {
		if !peer.IsMember {
			formerCount++
		}
	}
	for ctx.Err() == nil {
		check, err := r.syncWithPeers(ctx, current)
		if err != nil {
			return err
		}
		// A confirmation rests on missing rows read after the last fetch and CRC check, so both need a further sync.
		if check != nil {
			if err := r.verifyBlocks(ctx, check); err != nil {
				return err
			}
		} else if known := r.getProgress(); len(known.sync.Confirmations) == formerCount || known.unavailableCount > 0 {
			// With unavailable blocks, serveAsMember repeats the sync after a delay.
			return nil
		}
	}
	return ctx.Err()
}

// syncWithPeers lists the peers, adds the missing rows and fetches them.
// If a listing fails, it still repairs from the others.
func (r *replica) syncWithPeers(ctx context.Context, current target) (*pendingCheck, error) {
	r.updateProgress(func(known *progress) { known.isSyncRequested = false })
	defer r.updateProgress(func(known *progress) { known.inFlightCount = 0 })
	plan, err := r.reconcileIndex(ctx, current)
	if plan == nil {
		return nil, err
	}
	defer r.retrySuspects(ctx, plan)
	return plan.check, errors.Join(err, r.fetchBlocks(ctx, plan))
}

// reconcileIndex does steps 1 and 2 of a sync and publishes the result. It returns both a plan and an error if only
// some peers could be listed.
func (r *replica) reconcileIndex(ctx context.Context, current target) (*fetchPlan, error) {
	if err := r.service.listingPermits.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.service.listingPermits.Release()
	stored, hasCopy := r.store.GetReplica(r.partition)
	listings, listingError := r.listPeers(ctx, current, current.upPeers)
	lacksSource := (!hasCopy || stored.IsUnaudited) && !hasAuditedSource(listings) ||
		!stored.IsSynced && !slices.ContainsFunc(listings, (*listing).isSyncedMember)
	if len(current.faultyPeers) > 0 && (lacksSource || r.getProgress().unavailableCount > 0) {
		// A faulty peer that does not answer is skipped like one that is down.
		faultyListings, _ := r.listPeers(ctx, current, current.faultyPeers)
		listings = append(listings, faultyListings...)
	}
	if listingError != nil && !hasSource(listings) {
		return nil, listingError
	}
	era := stored.SweepState.GetEra()
	if !hasCopy {
		era = findNewestSweepState(listings).GetEra()
	}
	for _, listed := range listings {
		listed.sweepState = listed.sweepState.DiscardBeforeEra(era)
	}
	if err := r.addMissingRows(current, listings); err != nil {
		return nil, err
	}
	if hasAuditedSource(listings) {
		if err := r.store.MarkAudited(r.partition); err != nil {
			return nil, err
		}
	}
	missing, err := r.listLocalRows(store.MissingRows)
	if err != nil {
		return nil, err
	}
	if missing.sweepState.GetEra() != era {
		return nil, errcode.Conflict.Errorf("partition=%d was swept in a new era during its sync", r.partition)
	}
	plan := planFetch(missing.rows, listings)
	plan.check = r.findPendingCheck(current, listings)
	r.updateProgress(func(known *progress) {
		known.sweptCycle = missing.sweepState.Cycle
		known.deadCount = plan.deadCount
		known.unavailableCount = 0
		if listingError == nil {
			known.unavailableCount = plan.unavailableCount
		}
	})
	if listingError == nil {
		r.publishSyncResult(current, listings, plan)
	}
	return plan, listingError
}

func (l *listing) isSyncedMember() bool { return l.peer.IsMember && l.isSynced }

func hasSource(listings []*listing) bool {
	return slices.ContainsFunc(listings, func(listed *listing) bool { return listed.hasCopy })
}

func hasAuditedSource(listings []*listing) bool {
	return slices.ContainsFunc(listings, func(listed *listing) bool { return listed.hasCopy && !listed.isUnaudited })
}

// addMissingRows is step 2 of a sync. One call to the store tests R11 locally, inserts the rows and, for a joining
// replica, adopts the sweep state: a sweep or a crash between any two of those would lose or revive blocks.
func (r *replica) addMissingRows(current target, listings []*listing) error {
	r.service.updateStatistics(func(statistics *Statistics) {
		statistics.Syncs++
		for _, listed := range listings {
			statistics.ListedRows += int64(len(listed.rows))
		}
	})
	if _, hasCopy := r.store.GetReplica(r.partition); !hasCopy {
		return r.joinPartition(current, listings)
	}
	filter := store.UncoveredRows
	if slices.ContainsFunc(listings, func(listed *listing) bool { return !listed.omitsCoveredRows }) {
		filter = store.AllRows
	}
	local, err := r.listLocalRows(filter)
	if err != nil {
		return err
	}
	keys := findNewKeys(local, listings)
	if len(keys) == 0 {
		return nil
	}
	r.updateProgress(func(known *progress) {
		if known.sync.GetSyncRound() == current.SyncRound && !known.sync.GetHasSkippedPeers() &&
			(known.sync != nil || block.IsFirstGeneration(current.Generation)) {
			known.inFlightCount = int64(len(keys))
		}
	})
	_, err = r.store.AddMissing(r.partition, keys, nil)
	return err
}

func (r *replica) joinPartition(current target, listings []*listing) error {
	if !hasSource(listings) && len(listings) < len(current.Peers) {
		// Joining now would report the partition as lost until the next sweep, even after the peer has returned.
		return errcode.Unavailable.Errorf("only peers that are down may have a copy of partition=%d", r.partition)
	}
	newest := findNewestSweepState(listings)
	if !hasAuditedSource(listings) {
		// Every listing is at cycle 0, in which no block is dead, so the replica may exist before its rows.
		if err := r.store.CreateUnauditedReplica(r.partition); err != nil {
			return err
		}
	}
	if _, err := r.store.AddMissing(r.partition, findNewKeys(&listing{}, listings), &newest); err != nil {
		return err
	}
	// The store checks the CRC of every block that it receives from now on.
	r.verified.wholeGeneration = current.Generation
	return nil
}

func findNewestSweepState(listings []*listing) (newest frontier.SweepState) {
	for _, listed := range listings {
		if listed.sweepState.Cycle > newest.Cycle {
			newest = listed.sweepState
		}
	}
	return newest
}

// findNewKeys returns, once each, the listed keys that local does not have and that are not dead on any peer.
func findNewKeys(local *listing, listings []*listing) []block.Key {
	var keys []block.Key
	seen := []*listing{local}
	for _, listed := range listings {
		for _, row := range listed.rows {
			isSeen := slices.ContainsFunc(seen, func(earlier *listing) bool {
				_, hasRow := earlier.findRow(row.Key)
				return hasRow
			})
			if !isSeen && !isDeadOnAnyPeer(listings, row.Key) {
				keys = append(keys, row.Key)
			}
		}
		seen = append(seen, listed)
	}
	return keys
}

// publishSyncResult records a sync that listed every peer that is up.
func (r *replica) publishSyncResult(current target, listings []*listing, plan *fetchPlan) {
	result := &protocol.SyncResult{
		Generation: current.Generation, SyncRound: current.SyncRound, HasSkippedPeers: len(listings) < len(current.Peers),
	}
	sweptCycle := r.getProgress().sweptCycle
	memberCount, hasSyncedMember := 1, false
	for index, listed := range listings {
		if listed.peer.IsMember {
			memberCount++
			hasSyncedMember = hasSyncedMember || listed.isSynced
		} else if !plan.needsSource(index) && slices.Contains(current.upPeers, listed.peer) {
			// Each block of the former member is now dead or has a local row, and none of those rows is missing.
			result.Confirmations = append(result.Confirmations, &protocol.ReleaseConfirmation{
				FormerStore: listed.peer.Store, BootId: listed.bootID, OldestSweptCycle: sweptCycle,
				IsVerified: r.verified.covers(newFormerCopy(current, listed)),
			})
		}
	}
	// Otherwise the listed peers may all have old disks, and "not found" could be wrong.
	if hasSyncedMember || memberCount == block.ReplicaCount || !result.HasSkippedPeers {
		r.store.MarkSynced(r.partition)
	}
	r.updateProgress(func(known *progress) {
		if !proto.Equal(known.sync, result) {
			known.sync = result
			r.service.heartbeatRequested.Notify()
		}
	})
}
