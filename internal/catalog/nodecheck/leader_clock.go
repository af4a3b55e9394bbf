package nodecheck

import (
	"sync"
	"time"
)

const (
	// leaderClockLifetime exceeds the longest pause that the removal of one tree may have.
	leaderClockLifetime = 20 * time.Second
	// Two checks that arrive minSampleInterval apart, and whose offsets differ by at most maxOffsetDifference, were not
	// delayed. Those that a paused process finds queued arrive together.
	minSampleInterval   = replicaRoundInterval / 2
	maxOffsetDifference = minSampleInterval / 2
)

// LeaderClock follows the wall clock of the last other catalog replica that checked this one.
type LeaderClock struct {
	ownName string
	mutex   sync.Mutex
	// confirmed is the last sample that its predecessor agreed with. A zero offset means that there is no sample.
	previous, confirmed clockSample
}

type clockSample struct {
	// offset is the leader's Unix time minus receiveTime. A delay lowers it.
	offset, receiveTime time.Duration
}

func (c *LeaderClock) addSample(leaderName string, unixTime int64, now time.Duration) {
	if leaderName == c.ownName || unixTime == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := clockSample{time.Duration(unixTime) - now, now}
	if now-c.previous.receiveTime >= minSampleInterval && (sample.offset-c.previous.offset).Abs() <= maxOffsetDifference {
		c.confirmed = sample
	} else if c.confirmed.offset != 0 {
		c.confirmed.offset = max(c.confirmed.offset, sample.offset)
	}
	c.previous = sample
}

// EstimateTime returns that clock's Unix time in nanoseconds at the scheduler time now. ok is false unless a sample was
// confirmed within leaderClockLifetime.
func (c *LeaderClock) EstimateTime(now time.Duration) (unixTime int64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.confirmed.offset + now), c.confirmed.offset != 0 && now-c.confirmed.receiveTime <= leaderClockLifetime
}
