package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// lossQueryLifetime exceeds the longest delay between two tries of a read.
const lossQueryLifetime = 10 * time.Second

// IsLossConfirmed reports whether the leader has concluded that no store outside of the route of partition can have the
// blocks that its members lack. It also makes the next heartbeats ask, so that the retry of a read gets the answer.
func (s *Service) IsLossConfirmed(partition block.PartitionID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, now := uint32(partition), s.options.Scheduler.Now()
	if _, isQueried := s.lossQueries[id]; !isQueried {
		s.heartbeatRequested.Notify()
	}
	s.lossQueries[id] = now
	return now < s.contactDeadline && slices.Contains(s.lostBlockPartitions, id)
}

// listLossQueries returns the partitions of the recent calls of IsLossConfirmed.
func (s *Service) listLossQueries() []uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldest := s.options.Scheduler.Now() - lossQueryLifetime
	maps.DeleteFunc(s.lossQueries, func(_ uint32, queryTime time.Duration) bool { return queryTime < oldest })
	return slices.Sorted(maps.Keys(s.lossQueries))
}
