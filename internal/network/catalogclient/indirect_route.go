package catalogclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// Followers must name an unreachable leader for minHintDuration, which outlasts an election, with no gap above
	// maxHintGap, which outlasts a connect timeout.
	minHintDuration, maxHintGap = 2 * time.Second, 6 * time.Second
	// directCheckInterval is the minimum time between two pings of a leader that is called through a follower.
	directCheckInterval = 5 * time.Second
)

// indirectRouter is an rpc.Caller that calls the leader through a follower while this client cannot connect to it.
type indirectRouter struct {
	scheduler sched.Scheduler
	caller    rpc.Caller

	mutex sync.Mutex
	// routes has the addresses that followers have named as the leader, and that have not answered since.
	routes map[string]*indirectRoute
}

type indirectRoute struct {
	firstHintTime, lastHintTime, nextCheckTime time.Duration
	// hasFailed means that a connection has failed since firstHintTime.
	hasFailed bool
	// follower is "" while calls go directly.
	follower string
}

// Call implements rpc.Caller.
func (r *indirectRouter) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	follower := r.findFollower(address)
	if follower == "" || protocol.FindLeaderMethod(uint32(method.ID)) == nil {
		response, err := r.caller.Call(ctx, address, method, body, payload)
		r.recordDirectResult(address, err, ctx.Err() != nil)
		return response, err
	}
	request := &protocol.CallLeaderRequest{Address: address, MethodId: uint32(method.ID), Body: body}
	response, responsePayload, err := protocol.CallLeader.CallWithPayload(ctx, r.caller, follower, request, payload)
	switch code := errcode.Classify(err); {
	case err == nil:
		err = response.Error.Decode()
	case code == errcode.NoResponse || code == errcode.Internal:
		err = errcode.NoResponse.Errorf("%s to %s through %s: %w", method.Name, address, follower, err)
	default:
		err = errcode.Unreachable.Errorf("%s is unreachable, also through %s: %s", address, follower, err.Error())
	}
	if rpc.IsUnanswered(err) && ctx.Err() == nil {
		r.removeRoute(address)
	}
	return rpc.Message{Body: response.GetBody(), Payload: responsePayload}, err
}

// findFollower returns "" for an address that is called directly. Otherwise it also tests that, at intervals.
func (r *indirectRouter) findFollower(address string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	route := r.routes[address]
	if route == nil {
		return ""
	}
	if now := r.scheduler.Now(); route.follower != "" && now >= route.nextCheckTime {
		route.nextCheckTime = now + directCheckInterval
		r.scheduler.Go(func() {
			ctx, cancel := r.scheduler.WithTimeout(context.Background(), directCheckInterval)
			defer cancel()
			// An answer removes the route.
			_, _ = protocol.Ping.Call(ctx, r, address, &protocol.Empty{})
		})
	}
	return route.follower
}

func (r *indirectRouter) removeRoute(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.routes, address)
}

// recordDirectResult takes the result of a call to address. isInterrupted means that its caller has given up.
func (r *indirectRouter) recordDirectResult(address string, err error, isInterrupted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !rpc.IsUnanswered(err) {
		delete(r.routes, address)
	} else if route := r.routes[address]; route != nil && errors.Is(err, errcode.Unreachable) && !isInterrupted {
		route.hasFailed = true
	}
	if !errors.Is(err, errcode.NotLeader) || errcode.Convert(err).LeaderAddress == "" {
		return
	}
	now, leader := r.scheduler.Now(), errcode.Convert(err).LeaderAddress
	route := r.routes[leader]
	if route == nil || route.follower == "" && now-route.lastHintTime > maxHintGap {
		route = &indirectRoute{firstHintTime: now, nextCheckTime: now}
		r.routes[leader] = route
	}
	if route.lastHintTime = now; route.hasFailed && now-route.firstHintTime >= minHintDuration {
		route.follower = address
	}
}
