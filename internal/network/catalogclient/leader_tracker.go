package catalogclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// silenceThreshold is how long the presumed leader may answer nothing before other replicas are asked who leads.
	silenceThreshold     = 250 * time.Millisecond
	minimumProbeInterval = 50 * time.Millisecond
	probeTimeout         = 500 * time.Millisecond
	// probeDelayPerClient bounds the probes, and their handshakes, that all clients send when a busy leader hesitates.
	probeDelayPerClient = 75 * time.Microsecond
)

// leaderTracker has the presumed leader, which may be a member that replicas lacks. Its tries are cancelled only once
// another replica names a different leader.
type leaderTracker struct {
	endpoint
	caller   rpc.Caller
	replicas *addressList
	// probeDelay is a time.Duration that is added to silenceThreshold and to the interval between probes.
	probeDelay atomic.Int64
	// probedAddress belongs to the goroutine that watches the tries.
	probedAddress string

	// confirmedAddress has answered as the leader, and has failed no try since.
	confirmedAddress string
	confirming       *confirmation
	// searchCursor is the last address that answered or that the round-robin search selected. Hints do not move it,
	// because a stale hint would make every round skip the same replicas.
	searchCursor string
}

func newLeaderTracker(scheduler sched.Scheduler, caller rpc.Caller, replicas *addressList) *leaderTracker {
	address := replicas.getAddresses()[0]
	l := &leaderTracker{caller: caller, replicas: replicas, searchCursor: address}
	l.endpoint = endpoint{
		scheduler: scheduler, address: address, lastResponse: scheduler.Now(), examineSilence: l.probeOtherReplica,
		getThreshold: func() time.Duration { return silenceThreshold + time.Duration(l.probeDelay.Load()) },
		isOnlyNode: func(address string) bool {
			// A replica's own client has one address, and is redirected to others.
			addresses := replicas.getAddresses()
			return len(addresses) == 1 && addresses[0] == address
		},
	}
	return l
}

func (l *leaderTracker) setConfirmedAddress(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.confirmedAddress = address
}

// adoptHint makes address the presumed leader, unless the present one is confirmed.
func (l *leaderTracker) adoptHint(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if address != "" && l.confirmedAddress != l.address {
		l.moveTo(address)
	}
}

// recordResult ends a try. isInterrupted means that its caller has given up.
func (l *leaderTracker) recordResult(ended *try, err error, isInterrupted bool) {
	code := errcode.Classify(err)
	hasFailed := slices.Contains([]errcode.Code{
		errcode.NotLeader, errcode.NoQuorum, errcode.Unreachable, errcode.NoResponse, errcode.Unavailable,
	}, code)
	l.endTry(ended, !hasFailed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isInterrupted && rpc.IsUnanswered(err) && l.scheduler.Now()-max(ended.start, l.lastResponse) < silenceThreshold {
		return
	}
	if (hasFailed || rpc.IsUnanswered(err)) && ended.address == l.confirmedAddress {
		l.confirmedAddress = ""
	}
	switch {
	case ended.address != l.address:
	case !hasFailed:
		l.searchCursor = l.address
	case errcode.Convert(err).LeaderAddress != "":
		l.moveTo(errcode.Convert(err).LeaderAddress)
	default:
		l.searchCursor = l.getNextAddressExcept(l.searchCursor, ended.address)
		l.moveTo(l.searchCursor)
	}
}

// getNextAddressExcept skips excluded, unless it is the only address.
func (l *leaderTracker) getNextAddressExcept(address, excluded string) string {
	if next := l.getNextAddress(address); next != excluded {
		return next
	}
	return l.getNextAddress(excluded)
}

func (l *leaderTracker) getNextAddress(address string) string {
	addresses := l.replicas.getAddresses()
	return addresses[(slices.Index(addresses, address)+1)%len(addresses)]
}

// probeOtherReplica asks one replica after the other who leads.
func (l *leaderTracker) probeOtherReplica(silentAddress string, silence time.Duration) (delay time.Duration) {
	l.probedAddress = l.getNextAddressExcept(l.probedAddress, silentAddress)
	if leader := l.askForLeader(l.probedAddress); leader != "" && leader != silentAddress {
		l.switchLeader(leader)
	}
	return max(silence/8, minimumProbeInterval) + time.Duration(l.probeDelay.Load())
}

// askForLeader sends a cheap request that only the leader executes.
func (l *leaderTracker) askForLeader(address string) string {
	ctx, cancel := l.scheduler.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if _, err := protocol.GetSettings.Call(ctx, l.caller, address, &protocol.Empty{}); err != nil {
		return errcode.Convert(err).LeaderAddress
	}
	return address
}

func (l *leaderTracker) switchLeader(leader string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.moveTo(leader)
	cancelTries(&l.tries, func(address string) bool { return address != leader })
}
