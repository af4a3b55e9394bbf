package mount

import (
	"context"
	"math"
	"time"
)

// A truncation on one machine and a write on another are ordered by their times on the clock of the catalog's leader.

const (
	// A comparison of the clocks is repeated, up to maxClockReadCount times, if it takes longer than clockReadTimeout.
	clockReadTimeout  = 10 * time.Millisecond
	maxClockReadCount = 3
)

// clockComparison converts local times to the leader's clock in term. If term is 0, that clock is unknown.
type clockComparison struct {
	term       uint64
	measuredAt time.Time
	// The leader's clock was ahead by minOffset to maxOffset. Both are 0 if the round trip showed no difference.
	minOffset, maxOffset time.Duration
}

func (v *volume) compareClocks(ctx context.Context) (best clockComparison, err error) {
	shortest := time.Duration(math.MaxInt64)
	for count := 0; count < maxClockReadCount && shortest > clockReadTimeout; count++ {
		sentAt := time.Now()
		reading, err := v.client.ReadClock(ctx)
		receivedAt := time.Now()
		if err != nil || reading.Term == 0 {
			return clockComparison{measuredAt: receivedAt}, err
		}
		if duration := receivedAt.Sub(sentAt); duration < shortest {
			shortest, best = duration, clockComparison{term: reading.Term, measuredAt: receivedAt}
			if offset := reading.Time.Sub(receivedAt); offset > 0 || offset+duration < 0 {
				best.minOffset, best.maxOffset = offset, offset+duration
			}
		}
	}
	return best, nil
}

// convertWriteTime returns the latest time at which the write may have happened. It uses the monotonic clock, so a step
// of the local one has no effect.
func (c clockComparison) convertWriteTime(writtenAt time.Time) time.Time {
	return c.measuredAt.Add(c.maxOffset - c.measuredAt.Sub(writtenAt)).Round(0)
}

// convertTruncationTime returns the earliest time at which the truncation may have happened. The monotonic clock omits
// a suspension of the machine.
func (c clockComparison) convertTruncationTime(truncatedAt time.Time) time.Time {
	age := max(c.measuredAt.Sub(truncatedAt), c.measuredAt.Sub(truncatedAt.Round(0)))
	return c.measuredAt.Add(c.minOffset - age).Round(0)
}

// recordClock adds the time of the truncation, if there is one, in the term of clock.
func (t *truncation) recordClock(clock clockComparison) {
	if _, isKnown := t.leaderTimes[clock.term]; !isKnown && t.leaderTimes != nil {
		t.leaderTimes[clock.term] = clock.convertTruncationTime(t.truncatedAt)
	}
}

// getTime returns the time of the truncation in term, or zero if that is unknown. Term 0 stands for the local clocks.
func (t *truncation) getTime(term uint64) time.Time {
	if term == 0 {
		return t.truncatedAt
	}
	return t.leaderTimes[term]
}
