package placement

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const removedState = protocol.ServerState_SERVER_STATE_REMOVED

// A removal waits for reportTimeoutCount liveness timeouts until the other copies are reported complete, and for
// pingTimeoutCount until their servers have answered a busy leader.
const reportTimeoutCount, pingTimeoutCount = 2, 6

// handleSetServerState checks the request against the heartbeats, which the log's command cannot read.
func (s *Service) handleSetServerState(
	ctx context.Context, request *protocol.SetServerStateRequest,
) (*protocol.Empty, error) {
	if !request.Force {
		if _, err := s.checkDeparture(ctx, departure{server: request.Name, state: request.State}); err != nil {
			return nil, err
		}
	}
	defer s.changed.Notify()
	err := s.readLocalMap(func(state.Reader) error {
		if server := s.clusterMap.serversByName[request.Name]; server != nil && s.detector.isLeading {
			server.isSilentSinceRemoval = request.State == removedState
			server.isRemovalForced, server.removalTime = request.Force, s.options.Scheduler.Now()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return setServerStateCommand.Propose(ctx, s.options.Database,
		&protocol.SetServerStateRequest{Name: request.Name, State: request.State})
}

// departure is a request to change the state of a server, or of one of its stores.
type departure struct {
	server string
	// store is 0 for the whole server.
	store    uint64
	state    protocol.ServerState
	isForced bool
}

func (d departure) describeSubject() string {
	if d.store != 0 {
		return fmt.Sprintf("store %016x of block server %q", d.store, d.server)
	}
	return fmt.Sprintf("block server %q", d.server)
}

// selectStores returns no store for one that has failed.
func (d departure) selectStores(server *serverEntry) []*storeEntry {
	return slices.DeleteFunc(slices.Clone(server.stores), func(store *storeEntry) bool {
		return d.store != 0 && store.id != d.store
	})
}

// checkDeparture refuses to drain what does not fit elsewhere, and to remove what does not run and may have a last
// copy. It relies on pings that follow the request, because a server that has just stopped counts as up. isStopped
// is true for the removal from a server that is down.
func (s *Service) checkDeparture(ctx context.Context, request departure) (isStopped bool, err error) {
	if request.state == protocol.ServerState_SERVER_STATE_ACTIVE {
		return false, nil
	}
	if err := s.WaitForServers(ctx); err != nil {
		return false, err
	}
	scheduler := s.options.Scheduler
	startTime := scheduler.Now()
	err = sched.Poll(ctx, scheduler, serverPollInterval, func() (isDone bool, err error) {
		err = s.readMap(ctx, func(state.Reader) error {
			server, now := s.clusterMap.serversByName[request.server], scheduler.Now()
			if isDone = server == nil; isDone {
				return nil // The command reports the unknown name.
			}
			stores, isRemoval := request.selectStores(server), request.state == removedState
			isStopped = isRemoval && !s.detector.isUp(server, now)
			isOverdue := now-startTime > reportTimeoutCount*s.detector.getTimeout()
			switch {
			case isRemoval && !isStopped && !isOverdue && !server.confirmRunning(startTime):
				return nil
			case request.isForced:
				isDone = true
				return nil
			}
			var risk lastCopyRisk
			if isStopped {
				risk = s.assessStoppedStores(stores, startTime)
			}
			if risk.partitionCount == 0 && isRemoval && s.includesFailedStore(request, server) &&
				!s.isFailedStoreRedundant(findStoreRecord(server.row, request.store), startTime) {
				risk = s.assessFailedStore(startTime)
			}
			switch isDone = risk.partitionCount == 0; {
			case isDone && !isStopped && len(stores) > 0:
				return s.checkDrainSpace(stores, request.describeSubject())
			case !isDone && now-startTime > risk.timeoutCount*s.detector.getTimeout():
				return errcode.Conflict.Errorf("%s may have the last copies of blocks in %d partitions, on a disk that %s: "+
					"start the servers that are down, or add --force to give those blocks up",
					request.describeSubject(), risk.partitionCount, risk.diskState)
			}
			return nil
		})
		return isDone, err
	})
	return isStopped, err
}

// lastCopyRisk counts the partitions of which a removal may give up a last copy.
type lastCopyRisk struct {
	partitionCount int64
	diskState      string
	// timeoutCount is the number of liveness timeouts in which reports or pings may still lower partitionCount.
	timeoutCount time.Duration
}

func (s *Service) assessStoppedStores(stores []*storeEntry, since time.Duration) lastCopyRisk {
	risk := lastCopyRisk{s.countLastCopies(stores, matchRunningSince(since)), "is not running", reportTimeoutCount}
	if s.countLastCopies(stores, matchAnyServer) == 0 {
		risk.timeoutCount = pingTimeoutCount
	}
	return risk
}

// isFailedStoreRedundant reports whether the partitions of a failed store are known, and each has a complete copy on a
// server that has answered a ping sent at or after since. record may be nil.
func (s *Service) isFailedStoreRedundant(record *placementpb.StoreRecord, since time.Duration) bool {
	isIntact := s.matchIntactReplica(matchRunningSince(since))
	return record.GetListedBootId() != 0 && !slices.ContainsFunc(record.LostPartitions, func(id uint32) bool {
		return !s.clusterMap.getPartition(id).hasCompleteCopy(isIntact)
	})
}

// assessFailedStore checks every partition, because those of a failed store are not always known.
func (s *Service) assessFailedStore(since time.Duration) lastCopyRisk {
	risk := lastCopyRisk{s.getSummary().countEndangeredPartitions(), "has failed", reportTimeoutCount}
	if risk.partitionCount == 0 {
		risk.partitionCount, risk.timeoutCount = s.countUnconfirmedPartitions(since), pingTimeoutCount
	}
	return risk
}

// includesFailedStore reports whether request covers a store of server that has failed, and has not been removed.
func (s *Service) includesFailedStore(request departure, server *serverEntry) bool {
	if request.store != 0 {
		return len(request.selectStores(server)) == 0
	}
	return slices.ContainsFunc(s.listStoreRecords(server), func(record *placementpb.StoreRecord) bool {
		return isKept(record) && !s.clusterMap.isRegistered(record.Id)
	})
}

func matchAnyServer(*serverEntry) bool { return true }

func matchRunningSince(since time.Duration) func(*serverEntry) bool {
	return func(server *serverEntry) bool { return server.confirmRunning(since) }
}

func (s *Service) checkDrainSpace(stores []*storeEntry, subject string) error {
	cluster := s.buildSnapshot()
	for _, store := range stores {
		cluster.Stores[store.index].IsDraining = true
	}
	var shortfall int64
	shortfalls := policy.MeasureDrainShortfall(cluster, s.options.Scheduler)
	for _, store := range stores {
		shortfall += shortfalls[store.index]
	}
	if shortfall > 0 {
		return errcode.Conflict.Errorf("%s: %s", describeShortfall(subject, shortfall), spaceRemedy)
	}
	return nil
}

func describeShortfall(subject string, byteCount int64) string {
	return fmt.Sprintf("%s of %s do not fit on the other stores, which keep %d%% of their space for uploads",
		units.FormatSize(byteCount), subject, policy.UploadReservePercent)
}

// countLastCopies counts the partitions of stores of which no other server has reported every block. It considers the
// servers that are up and satisfy isRunning.
func (s *Service) countLastCopies(stores []*storeEntry, isRunning func(*serverEntry) bool) (count int64) {
	isIntact := s.matchIntactReplica(func(holder *serverEntry) bool {
		return holder != stores[0].server && isRunning(holder)
	})
	for _, store := range stores {
		for id := range store.replicas {
			partition := s.clusterMap.getPartition(id)
			if partition != nil && partition.mayNeedStore(store.id) && !partition.hasCompleteCopy(isIntact) {
				count++
			}
		}
	}
	return count
}

// countUnconfirmedPartitions counts the partitions that may rely on a server that has answered no ping sent at or after
// since. The summary counts the copies of a server that has just stopped.
func (s *Service) countUnconfirmedPartitions(since time.Duration) (count int64) {
	isIntact := s.matchIntactReplica(matchRunningSince(since))
	isUnconfirmed := func(replica *replicaEntry) bool { return !replica.store.server.confirmRunning(since) }
	for _, partition := range s.clusterMap.partitions {
		if !partition.hasCompleteCopy(isIntact) && (slices.ContainsFunc(partition.members, isUnconfirmed) ||
			slices.ContainsFunc(partition.formerMembers, isUnconfirmed)) {
			count++
		}
	}
	return count
}

// matchIntactReplica matches the replicas that report no missing block, on servers that are up and satisfy isRunning.
func (s *Service) matchIntactReplica(isRunning func(*serverEntry) bool) func(*replicaEntry) bool {
	now := s.options.Scheduler.Now()
	return func(replica *replicaEntry) bool {
		holder, report := replica.store.server, replica.report
		return s.detector.isUp(holder, now) && !holder.hasOverdueHeartbeat() &&
			report.GetHasCopy() && report.MissingCount == 0 && !report.IsUnaudited && isRunning(holder)
	}
}

func (p *partitionEntry) mayNeedStore(id uint64) bool {
	return slices.Contains(listStores(p.row), id) && !isReleased(findFormerMember(p.row, id))
}

// hasCompleteCopy reports whether a replica that satisfies isIntact has a row for every acknowledged block.
func (p *partitionEntry) hasCompleteCopy(isIntact func(*replicaEntry) bool) bool {
	for index, former := range p.formerMembers {
		if row := p.row.FormerMembers[index]; row.IsComplete && !isReleased(row) && isIntact(former) {
			return true
		}
	}
	return slices.ContainsFunc(p.members, func(member *replicaEntry) bool {
		return isIntact(member) && p.isCurrent(member)
	})
}

// shouldDeclareLost reports whether to unregister the stores of a removed server that is down. A short outage during
// the drain is no reason to, and only a forced removal gives up a last copy. The other copies count only on
// servers that have answered since this one's timeout, because those that stopped with it may still count as up.
func (s *Service) shouldDeclareLost(server *serverEntry, downtime time.Duration) bool {
	timeoutTime := s.options.Scheduler.Now() - max(downtime-s.detector.getTimeout(), 0)
	return len(server.stores) > 0 &&
		(server.isSilentSinceRemoval || downtime >= s.settings.RepairDelay || s.clusterMap.isDrained(server)) &&
		(server.isRemovalForced || s.countLastCopies(server.stores, matchRunningSince(timeoutTime)) == 0)
}
