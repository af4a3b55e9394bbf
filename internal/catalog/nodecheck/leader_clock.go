package nodecheck

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// leaderClockLifetime exceeds the longest pause that the removal of one tree may have.
	leaderClockLifetime = 20 * time.Second
	// Two checks that arrive minSampleInterval apart, and whose offsets differ by at most maxOffsetDifference, were not
	// delayed. Those that a paused process finds queued arrive together.
	minSampleInterval   = replicaRoundInterval / 2
	maxOffsetDifference = minSampleInterval / 2
	// clockQueryTimeout also bounds the error of an answer.
	clockQueryTimeout = time.Second
)

// LeaderClock follows the wall clock of the last other catalog replica that checked this node, or sent it a witness
// record.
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

// registerHandler also samples the witness records that mux receives, because block servers are checked too rarely.
func (c *LeaderClock) registerHandler(mux *rpc.Mux, scheduler sched.Scheduler) {
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if method != protocol.SyncWitness.Descriptor {
			return next
		}
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			var request protocol.SyncWitnessRequest
			if proto.Unmarshal(body, &request) == nil {
				c.addSample(rpc.GetPeer(ctx).Name, request.LeaderTime, scheduler.Now())
			}
			return next(ctx, body, payload)
		}
	})
	rpc.Handle(mux, protocol.GetLeaderTime, func(context.Context, *protocol.Empty) (*protocol.ClockReading, error) {
		if unixTime, ok := c.EstimateTime(scheduler.Now()); ok {
			return &protocol.ClockReading{Time: unixTime}, nil
		}
		return &protocol.ClockReading{}, nil
	})
}

// AdoptEstimate takes the estimate of the node at address, if that is higher. After a restart of the whole catalog,
// only the witnesses know the previous leader's clock.
func (c *LeaderClock) AdoptEstimate(ctx context.Context, scheduler sched.Scheduler, caller rpc.Caller, address string) {
	ctx, cancel := scheduler.WithTimeout(ctx, clockQueryTimeout)
	defer cancel()
	reading, _ := protocol.GetLeaderTime.Call(ctx, caller, address, &protocol.Empty{}) // A failure gives time 0.
	now := scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offset := time.Duration(reading.GetTime()) - now; reading.GetTime() != 0 && offset > c.confirmed.offset {
		c.confirmed = clockSample{offset, now}
	}
}
