package nodecheck

import (
	"sync"
	"time"
)

// leaderClockLifetime exceeds the longest pause that the removal of one tree may have.
const leaderClockLifetime = 20 * time.Second

// LeaderClock follows the wall clock of the last other catalog replica that checked this one.
type LeaderClock struct {
	ownName string
	mutex   sync.Mutex
	// samples has the last two, newest first. A request that was delayed gives an early time, so the later one counts.
	samples [2]clockSample
}

type clockSample struct {
	unixTime    int64
	receiveTime time.Duration
}

func (c *LeaderClock) addSample(leaderName string, unixTime int64, now time.Duration) {
	if leaderName == c.ownName || unixTime == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = [2]clockSample{{unixTime, now}, c.samples[0]}
}

// EstimateTime returns that clock's Unix time in nanoseconds at the scheduler time now. ok is false unless a check
// arrived within leaderClockLifetime.
func (c *LeaderClock) EstimateTime(now time.Duration) (unixTime int64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, sample := range c.samples {
		if sample.unixTime != 0 {
			unixTime = max(unixTime, sample.unixTime+int64(now-sample.receiveTime))
		}
	}
	return unixTime, unixTime != 0 && now-c.samples[0].receiveTime <= leaderClockLifetime
}
