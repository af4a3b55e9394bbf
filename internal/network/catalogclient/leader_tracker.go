package catalogclient

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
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

// leaderTracker chooses the replica for each try.
//
// A paused leader keeps its connections open, and a short timeout for each try would duplicate requests whenever the
// leader is merely busy. So tries wait, and are cancelled only once another replica names a different leader.
type leaderTracker struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	replicas  *addressList
	// probeDelay is a time.Duration that is added to silenceThreshold and to the interval between probes.
	probeDelay atomic.Int64
	// failureCount counts the tries that have reached no leader.
	failureCount atomic.Uint64

	mutex sync.Mutex
	// address is the presumed leader. It may be a member that replicas lacks.
	address string
	// confirmedAddress has answered as the leader, and has failed no try since.
	confirmedAddress string
	// searchCursor is the last address that answered or that the round-robin search selected. Hints do not move it,
	// because a stale hint would make every round skip the same replicas.
	searchCursor string
	// tries holds each *try in flight, oldest first.
	tries        list.List
	lastResponse time.Duration
	watching     bool
}

type try struct {
	address string
	start   time.Duration
	cancel  context.CancelFunc
	element *list.Element
}

func (l *leaderTracker) getAddress() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.address
}

func (l *leaderTracker) setConfirmedAddress(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.confirmedAddress = address
}

// confirmLeader precedes a mutation, whose outcome a silent follower would make unknown. Unless address is confirmed,
// it sends a read, and returns a failure of the replica as one that has executed nothing.
func (l *leaderTracker) confirmLeader(ctx context.Context, address string) error {
	l.mutex.Lock()
	isConfirmed := address == l.confirmedAddress
	l.mutex.Unlock()
	if isConfirmed {
		return nil
	}
	switch _, err := protocol.GetSettings.Call(ctx, l.caller, address, &protocol.Empty{}); {
	case isAnswer(err), errors.Is(err, errcode.Overloaded):
		// A refusal counts, because further reads would add to the overload.
		l.setConfirmedAddress(address)
		return nil
	case errors.Is(err, errcode.NoResponse):
		return errcode.Unreachable.Errorf("catalog replica at %s did not answer: %s", address, err.Error())
	default:
		return err
	}
}

func (l *leaderTracker) beginTry(cancel context.CancelFunc) *try {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	started := &try{address: l.address, start: l.scheduler.Now(), cancel: cancel}
	started.element = l.tries.PushBack(started)
	// A replica's own client has one address, and is redirected to others.
	if addresses := l.replicas.getAddresses(); !l.watching && (len(addresses) > 1 || addresses[0] != l.address) {
		l.watching = true
		l.scheduler.Go(l.watchTries)
	}
	return started
}

func (l *leaderTracker) endTry(ended *try, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tries.Remove(ended.element)
	if rpc.IsUnanswered(err) || errors.Is(err, errcode.NotLeader) || errors.Is(err, errcode.NoQuorum) {
		l.failureCount.Add(1)
		if ended.address == l.confirmedAddress {
			l.confirmedAddress = ""
		}
	}
	if ended.address != l.address {
		return
	}
	switch errcode.Classify(err) {
	case errcode.NotLeader, errcode.NoQuorum, errcode.Unreachable, errcode.NoResponse, errcode.Unavailable:
		l.address = errcode.Convert(err).LeaderAddress
		if l.address == "" {
			l.searchCursor = l.getNextAddressExcept(l.searchCursor, ended.address)
			l.address = l.searchCursor
		}
	default:
		l.searchCursor, l.lastResponse = l.address, l.scheduler.Now()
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

// watchTries runs while tries are in flight.
func (l *leaderTracker) watchTries() {
	var probed string
	for delay := silenceThreshold; ; {
		l.scheduler.Wait(context.Background(), nil, delay)
		silentAddress, silence, ok := l.measureSilence()
		if !ok {
			return
		}
		probeDelay := time.Duration(l.probeDelay.Load())
		if delay = silenceThreshold + probeDelay - silence; delay > 0 {
			continue
		}
		probed = l.getNextAddressExcept(probed, silentAddress)
		if leader := l.askForLeader(probed); leader != "" && leader != silentAddress {
			l.switchLeader(leader)
		}
		delay = max(silence/8, minimumProbeInterval) + probeDelay
	}
}

// measureSilence returns how long the replica of the oldest try has answered nothing. Without tries it ends the watch.
func (l *leaderTracker) measureSilence() (address string, silence time.Duration, ok bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.watching = l.tries.Len() > 0
	if !l.watching {
		return "", 0, false
	}
	oldest := l.tries.Front().Value.(*try)
	since := oldest.start
	if oldest.address == l.address {
		since = max(since, l.lastResponse)
	}
	return oldest.address, l.scheduler.Now() - since, true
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

func (l *leaderTracker) switchLeader(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.address = address
	for element := l.tries.Front(); element != nil; element = element.Next() {
		if pending := element.Value.(*try); pending.address != address {
			pending.cancel()
		}
	}
}
