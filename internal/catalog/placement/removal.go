package placement

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// anyContactTime makes countLastCopies accept every server that is up.
const anyContactTime = time.Duration(math.MinInt64)

// handleSetServerState checks the request against the heartbeats, which the log's command cannot read.
func (s *Service) handleSetServerState(
	ctx context.Context, request *protocol.SetServerStateRequest,
) (*protocol.Empty, error) {
	if !request.Force && request.State != protocol.ServerState_SERVER_STATE_ACTIVE {
		if err := s.checkDeparture(ctx, request); err != nil {
			return nil, err
		}
	}
	defer s.changed.Notify()
	err := s.readLocalMap(func(state.Reader) error {
		if server := s.clusterMap.serversByName[request.Name]; server != nil && s.detector.isLeading {
			server.isSilentSinceRemoval = request.State == protocol.ServerState_SERVER_STATE_REMOVED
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

// checkDeparture refuses to drain a server whose data does not fit elsewhere, and to remove a stopped one that may have
// a last copy. It waits for heartbeats that follow the request, because a server that has just stopped counts as up.
func (s *Service) checkDeparture(ctx context.Context, request *protocol.SetServerStateRequest) error {
	if err := s.WaitForServers(ctx); err != nil {
		return err
	}
	scheduler := s.options.Scheduler
	startTime := scheduler.Now()
	return sched.Poll(ctx, scheduler, serverPollInterval, func() (isDone bool, err error) {
		err = s.readMap(ctx, func(state.Reader) error {
			server, now := s.clusterMap.serversByName[request.Name], scheduler.Now()
			switch {
			case server == nil:
				isDone = true // The command reports the unknown name.
			case request.State != protocol.ServerState_SERVER_STATE_REMOVED || server.hasContactSince(startTime):
				isDone = true
				return s.checkDrainSpace(server)
			case !s.detector.isUp(server, now):
				count := s.countLastCopies(server, startTime)
				if isDone = count == 0; !isDone && now-startTime > 2*s.detector.getTimeout() {
					return errcode.Conflict.Errorf("block server %q is down, and may have the last copies of blocks in %d "+
						"partitions: start it or the other servers that are down, or add --force to give those blocks up",
						request.Name, count)
				}
			}
			return nil
		})
		return isDone, err
	})
}

func (e *serverEntry) hasContactSince(since time.Duration) bool {
	return e.contact != nil && e.contact.time >= since
}

func (s *Service) checkDrainSpace(server *serverEntry) error {
	cluster := s.buildSnapshot()
	for _, store := range server.stores {
		cluster.Stores[store.index].IsDraining = true
	}
	if shortfall := server.sumByStore(policy.MeasureDrainShortfall(cluster, s.options.Scheduler)); shortfall > 0 {
		return errcode.Conflict.Errorf("%s: %s", describeShortfall(server.row.Registration.Name, shortfall), spaceRemedy)
	}
	return nil
}

// sumByStore adds the server's elements of values, which is parallel to the latest snapshot's stores.
func (e *serverEntry) sumByStore(values []int64) (sum int64) {
	for _, store := range e.stores {
		sum += values[store.index]
	}
	return sum
}

func describeShortfall(name string, byteCount int64) string {
	return fmt.Sprintf("%s of block server %q do not fit on the other servers, which keep %d%% of their space for uploads",
		units.FormatSize(byteCount), name, policy.UploadReservePercent)
}

// countLastCopies counts the partitions of server of which no other server has reported every block. It considers the
// servers that are up and have sent a heartbeat at or after since.
func (s *Service) countLastCopies(server *serverEntry, since time.Duration) (count int64) {
	now := s.options.Scheduler.Now()
	isIntact := func(replica *replicaEntry) bool {
		holder, report := replica.store.server, replica.report
		return holder != server && s.detector.isUp(holder, now) && holder.hasContactSince(since) &&
			!holder.hasOverdueHeartbeat() && report.GetHasCopy() && report.MissingCount == 0 && !report.IsUnaudited
	}
	for _, store := range server.stores {
		for id := range store.replicas {
			partition := s.clusterMap.getPartition(id)
			if partition != nil && partition.mayNeedStore(store.id) && !partition.hasCompleteCopy(isIntact) {
				count++
			}
		}
	}
	return count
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
// the drain is no reason to, and only a forced removal gives up a last copy.
func (s *Service) shouldDeclareLost(server *serverEntry, downtime time.Duration) bool {
	return len(server.stores) > 0 &&
		(server.isSilentSinceRemoval || downtime >= s.settings.RepairDelay || s.clusterMap.isDrained(server)) &&
		(server.isRemovalForced || s.countLastCopies(server, anyContactTime) == 0)
}
