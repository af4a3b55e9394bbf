package catalogclient

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// followerTryCount followers are asked without a backoff between them.
	followerTryCount = 2
	// leaderFallbackDelay is how long reachable followers may fail before a read goes to the leader.
	leaderFallbackDelay = 3 * time.Second
	// The first follower's timeout is followerTimeoutFactor times the mean latency, within these bounds.
	minimumFollowerTimeout = 40 * time.Millisecond
	maximumFollowerTimeout = time.Second
	followerTimeoutFactor  = 4
	// diversionDuration is how long reads go to followers after the leader has refused one as overloaded.
	diversionDuration = time.Minute
)

// followerSelector chooses the follower for each read. It keeps one until it fails, so a client needs one connection
// for its reads, and random choices spread the clients evenly.
type followerSelector struct {
	scheduler sched.Scheduler
	replicas  *addressList

	mutex sync.Mutex
	// address is empty after a failure of failedAddress.
	address, failedAddress string
	// meanLatency includes the tries that timed out, so the timeout grows if every follower is slow.
	// It is 0 before the first try.
	meanLatency  time.Duration
	diversionEnd time.Duration
}

// selectFollower returns the address and the timeout of a read's try number tryIndex.
// The address is empty if there is no follower.
func (f *followerSelector) selectFollower(leader string, tryIndex int) (address string, timeout time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.address == "" || f.address == leader {
		candidates := slices.DeleteFunc(slices.Clone(f.replicas.getAddresses()), func(other string) bool {
			return other == leader || other == f.failedAddress
		})
		f.address, f.failedAddress = "", ""
		if len(candidates) > 0 {
			f.address = candidates[f.scheduler.Uint64()%uint64(len(candidates))]
		}
	}
	// The first read may wait for a handshake, among those of many other clients.
	if tryIndex > 0 || f.meanLatency == 0 {
		return f.address, maximumFollowerTimeout
	}
	return f.address, min(max(followerTimeoutFactor*f.meanLatency, minimumFollowerTimeout), maximumFollowerTimeout)
}

func (f *followerSelector) recordTry(address string, latency time.Duration, isAnswered bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.meanLatency = cmp.Or(f.meanLatency, latency)
	f.meanLatency = max(f.meanLatency+(latency-f.meanLatency)/8, 1)
	if !isAnswered && address == f.address {
		f.address, f.failedAddress = "", address
	}
}

func (f *followerSelector) startDiversion() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.diversionEnd = f.scheduler.Now() + diversionDuration
}

func (f *followerSelector) isDiverting() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.scheduler.Now() < f.diversionEnd
}
