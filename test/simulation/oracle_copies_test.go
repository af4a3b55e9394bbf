package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// copyHistory follows a block from the health sample at which it lacked a copy. Samples alone cannot distinguish one
// long outage from the consecutive outages of two holders.
type copyHistory struct {
	startTime time.Duration
	// onlineTimes has, by server, the first sample at or after the last time at which it had an online copy.
	onlineTimes map[string]time.Duration
}

// recordOnlineCopies must follow each health sample, and each step in which b may have gained an online copy.
func (b *blockServer) recordOnlineCopies() {
	for key, history := range b.copyHistories {
		if b.hasOnlineCopy(key) {
			history.onlineTimes[b.name] = b.healthSampleTime + healthSampleInterval
		}
	}
}

// sampleMissingCopies describes the reachable blocks of which fewer than three servers have had an online copy within
// getHealthDelay.
func (s *simulation) sampleMissingCopies() (defects []string) {
	histories, cutoff := map[block.Key]copyHistory{}, s.Now()-s.getHealthDelay()
	for key := range s.oracle.storage.listReachableKeys() {
		count := countMatches(s.blockServers, func(server *blockServer) bool { return server.hasOnlineCopy(key) })
		if count >= block.ReplicaCount {
			continue
		}
		history, ok := s.copyHistories[key]
		if !ok {
			history = copyHistory{startTime: s.Now(), onlineTimes: map[string]time.Duration{}}
		}
		histories[key] = history
		maps.DeleteFunc(history.onlineTimes, func(_ string, onlineTime time.Duration) bool { return onlineTime < cutoff })
		if history.startTime < cutoff && len(history.onlineTimes) < block.ReplicaCount {
			defects = append(defects,
				fmt.Sprintf("since time=%s reachable block %s has %d copies", history.startTime, key, count))
		}
	}
	s.copyHistories, s.healthSampleTime = histories, s.Now()
	for _, server := range s.blockServers {
		server.recordOnlineCopies()
	}
	slices.Sort(defects)
	return defects
}
