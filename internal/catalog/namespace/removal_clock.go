package namespace

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// toleratedClockSkew is the difference up to which a leader ignores its predecessor's clock.
const toleratedClockSkew = time.Second

// removalClock keeps a clock that steps forward, or a new leader's clock that is ahead, from putting a pause between
// the times of a lease's removals. Those times catch up by almost maxRemovalPause with each removal.
type removalClock struct {
	mutex sync.Mutex
	// latest has the last removal of each lease, for at least maxRemovalPause.
	latest       map[block.LeaseID]removalTime
	nextTrimTime time.Duration
}

type removalTime struct {
	unixTime      int64
	schedulerTime time.Duration
}

// limitRemovalTime lowers the time of a commit that removes an entry, if it would imply a pause that did not occur.
// From feature level 3 on, a client's own times make that unnecessary.
func (s *Service) limitRemovalTime(command *catalogpb.Commit) {
	isRemoval := func(operation *protocol.Operation) bool {
		return operation.GetRemove() != nil && operation.GetRemove().ClientTime == 0
	}
	if !slices.ContainsFunc(command.Request.Operations, isRemoval) {
		return
	}
	clock, caller, now := &s.removalClock, command.Caller, s.options.Scheduler.Now()
	lease := block.TransactionID(command.Request.Attempt.Transaction).Lease()
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if previous, ok := clock.latest[lease]; ok && now-previous.schedulerTime < maxRemovalPause {
		caller.Time = min(caller.Time, previous.unixTime+int64(maxRemovalPause)-1)
	} else if estimateTime := s.options.EstimatePreviousLeaderTime; estimateTime != nil {
		if previousTime, ok := estimateTime(now); ok && caller.Time-previousTime > int64(toleratedClockSkew) {
			caller.Time = previousTime
		}
	}
	if now >= clock.nextTrimTime {
		clock.nextTrimTime = now + maxRemovalPause
		maps.DeleteFunc(clock.latest, func(_ block.LeaseID, last removalTime) bool {
			return now-last.schedulerTime >= maxRemovalPause
		})
	}
	clock.latest[lease] = removalTime{caller.Time, now}
}
