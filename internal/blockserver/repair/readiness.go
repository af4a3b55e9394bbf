package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A server is not ready once maxMissedHeartbeatCount intervals and minReadinessTimeout have passed without an answer.
// That outlasts an election.
const (
	maxMissedHeartbeatCount = 10
	minReadinessTimeout     = 5 * time.Second
)

// CheckReadiness returns nil if the server is in contact with the catalog leader, one of its stores works, and each
// that has not failed has synced every partition of which it is a member.
func (s *Service) CheckReadiness() error {
	s.mutex.Lock()
	contactDeadline := s.contactDeadline
	s.mutex.Unlock()
	if s.options.Scheduler.Now() >= contactDeadline {
		return errors.New("no catalog leader answers this server's heartbeats")
	}
	entries := s.options.Stores.ListEntries()
	working := slices.DeleteFunc(slices.Clone(entries), storeset.Entry.HasFailed)
	if len(working) == 0 && len(entries) > 0 {
		return entries[0].CheckOnline()
	}
	for _, entry := range working {
		if err := entry.CheckOnline(); err != nil {
			return err
		}
		localStore, err := s.findStore(uint64(entry.ID))
		if err != nil || !localStore.hasMap.Load() {
			return fmt.Errorf("store %016x has not received its partitions yet", uint64(entry.ID))
		}
		for _, partition := range s.listMemberships(localStore) {
			if stored, _ := localStore.GetReplica(partition); !stored.IsSynced {
				return fmt.Errorf("partition %d has not been synced yet", partition)
			}
		}
	}
	return nil
}

// listMemberships returns the sorted partitions that the map assigns to localStore, which may not have them yet.
func (s *Service) listMemberships(localStore *managedStore) (partitions []block.PartitionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for partition, replica := range localStore.replicas {
		if replica.target.GetRole() == protocol.PartitionAssignment_MEMBER {
			partitions = append(partitions, partition)
		}
	}
	slices.Sort(partitions)
	return partitions
}

// recordContact notes the leader's answer to a request of sendTime, by which the server has the current cluster map. It
// requires the mutex.
func (s *Service) recordContact(sendTime time.Duration) {
	s.contactDeadline = s.options.Scheduler.Now() + max(maxMissedHeartbeatCount*s.heartbeatInterval, minReadinessTimeout)
	deadline := sendTime + protocol.ComputeLivenessTimeout(s.heartbeatInterval)
	if previous := s.upDeadline.Load(); previous == nil || deadline > *previous {
		s.upDeadline.Store(&deadline)
	}
}

// MayCountAsDown reports whether the catalog may have replaced this server's stores without its knowledge.
func (s *Service) MayCountAsDown() bool {
	deadline := s.upDeadline.Load()
	return deadline != nil && s.options.Scheduler.Now() >= *deadline
}
