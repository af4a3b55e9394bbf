package placement

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// isInMaintenance requires the mutex.
func (s *Service) isInMaintenance(server *serverEntry) bool {
	_, isFound := slices.BinarySearch(s.maintenanceNames, server.row.Registration.Name)
	return isFound
}

// CheckMaintenance returns errcode.Conflict if a block would be unreadable, or uploads would be refused, without the
// block servers among names and those that are in maintenance. It relies on pings that follow the call.
func (s *Service) CheckMaintenance(ctx context.Context, names []string) (singleCopyPartitionCount int64, err error) {
	if err := s.WaitForServers(ctx); err != nil {
		return 0, err
	}
	scheduler := s.options.Scheduler
	for startTime, isDone := scheduler.Now(), false; ; {
		scanStart := scheduler.Now()
		err := s.readMap(ctx, func(state.Reader) (refusal error) {
			selected := s.selectServers(names)
			if isDone = len(selected) == 0; isDone {
				return nil
			}
			timeoutCount, isPingPending := time.Duration(reportTimeoutCount), s.isPingPending(startTime)
			if isPingPending {
				timeoutCount = pingTimeoutCount
			}
			singleCopyPartitionCount, refusal = s.assessMaintenance(selected, startTime)
			// A late answer may still add a second copy.
			isDone = refusal == nil && (singleCopyPartitionCount == 0 || !isPingPending) ||
				scheduler.Now()-startTime > timeoutCount*s.detector.getTimeout()
			if isDone {
				return refusal
			}
			return nil
		})
		if err != nil || isDone {
			return singleCopyPartitionCount, err
		}
		scheduler.Wait(ctx, nil, max(serverPollInterval, computeScanGap(scheduler.Now()-scanStart)))
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
}

func (s *Service) selectServers(names []string) map[*serverEntry]bool {
	selected := map[*serverEntry]bool{}
	for _, name := range names {
		if server := s.clusterMap.serversByName[name]; server != nil {
			selected[server] = true
		}
	}
	return selected
}

func (s *Service) isPingPending(since time.Duration) (isPending bool) {
	for _, server := range s.clusterMap.servers {
		if s.detector.isUp(server, s.options.Scheduler.Now()) && !server.confirmRunning(since) {
			isPending = true
		}
	}
	return isPending
}

func (s *Service) assessMaintenance(
	selected map[*serverEntry]bool, since time.Duration,
) (singleCopyPartitionCount int64, err error) {
	now := s.options.Scheduler.Now()
	isRemaining := func(server *serverEntry) bool {
		return !selected[server] && !s.isInMaintenance(server) && s.detector.isUp(server, now) &&
			!server.hasOverdueHeartbeat() && server.confirmRunning(since)
	}
	cluster := s.buildSnapshot()
	var unreadableCount int64
	for index, partition := range s.clusterMap.partitions {
		if !partition.mayNeedRunningServer(selected, cluster.Stores) {
			continue
		}
		switch copyCount := partition.countCompleteCopies(isRemaining); {
		case copyCount == 1:
			singleCopyPartitionCount++
		case copyCount == 0 && !partition.isEmptyStandby(&cluster.Partitions[index]):
			unreadableCount++
		}
	}
	if unreadableCount > 0 {
		return 0, errcode.Conflict.Errorf("%d partitions would have no complete copy on a server that runs and is not in "+
			"maintenance: start the servers that are down, end the other maintenance, or wait for repair", unreadableCount)
	}
	return singleCopyPartitionCount, s.checkUploadsWithout(cluster, isRemaining)
}

// checkUploadsWithout modifies cluster. It accepts one that refuses uploads already, whose servers may need new disks.
func (s *Service) checkUploadsWithout(cluster *policy.Cluster, isRemaining func(*serverEntry) bool) error {
	if _, err := policy.FindWritable(cluster); errors.Is(err, errcode.NoSpace) {
		return nil
	}
	for _, server := range s.clusterMap.servers {
		for _, store := range server.stores {
			if !isRemaining(server) {
				cluster.Stores[store.index].Liveness = policy.Down
			}
		}
	}
	if _, err := policy.FindWritable(cluster); err != nil && !cluster.CanCreatePartition() {
		return errcode.Conflict.Errorf("uploads would be refused during the maintenance: %s", err.Error())
	}
	return nil
}

// mayNeedRunningServer reports whether one of servers is not down, and may have blocks of the partition.
func (p *partitionEntry) mayNeedRunningServer(servers map[*serverEntry]bool, stores []*policy.Store) bool {
	isSelected := func(replica *replicaEntry) bool {
		store := replica.store
		return servers[store.server] && stores[store.index].Liveness != policy.Down && p.mayNeedStore(store.id)
	}
	return slices.ContainsFunc(p.members, isSelected) || slices.ContainsFunc(p.formerMembers, isSelected)
}

// countCompleteCopies counts the replicas on servers that satisfy isRemaining, and that have every block which a
// running server can supply.
func (p *partitionEntry) countCompleteCopies(isRemaining func(*serverEntry) bool) (count int) {
	isComplete := func(replica *replicaEntry) bool {
		report := replica.report
		return report.GetHasCopy() && report.MissingCount == report.UnavailableCount && isRemaining(replica.store.server)
	}
	for index, former := range p.formerMembers {
		row := p.row.FormerMembers[index]
		incrementIf(&count, row.IsComplete && !isReleased(row) && isComplete(former))
	}
	for _, member := range p.members {
		incrementIf(&count, p.isCurrent(member) && isComplete(member))
	}
	return count
}

// WaitForMaintenance returns once the writable partitions follow the current maintenance. It gives up after a few
// liveness timeouts if only partitions of servers in maintenance are writable.
func (s *Service) WaitForMaintenance(ctx context.Context) error {
	scheduler := s.options.Scheduler
	startTime := scheduler.Now()
	s.changed.Notify()
	return sched.Poll(ctx, scheduler, serverPollInterval, func() (isDone bool, err error) {
		err = s.readMap(ctx, func(state.Reader) error {
			writable := s.writable.Load()
			isDone = writable != nil && slices.Equal(writable.maintenanceNames, s.maintenanceNames) &&
				!writable.NeedsMaintainedStores || scheduler.Now()-startTime > pingTimeoutCount*s.detector.getTimeout()
			return nil
		})
		return isDone, err
	})
}
