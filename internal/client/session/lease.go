package session

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// lease is the client's side of one lease. Session.mutex guards every field but id and token.
type lease struct {
	id    block.LeaseID
	token []byte

	nextTransaction     block.TransactionID
	rolloverTransaction block.TransactionID
	transactionCount    int
	// received and abandoned list closed transactions until a renewal that carried them has been acknowledged.
	received, abandoned []uint64

	// epoch is the newest epoch that the catalog has reported.
	epoch uint64
	// callCounts counts the calls in flight that can return a version, by the epoch known at their start.
	callCounts map[uint64]int
	// Calls that started before minimumEpoch are no longer protected: the catalog has refused their epoch as too old.
	minimumEpoch uint64

	sequence uint64
	// renewalDeadline is the monotonic time at which the next renewal is due.
	renewalDeadline time.Duration
	confirmedAt     instant
	// isSuspect is set by a commit that reported an expired lease, until the next renewal.
	isSuspect bool
	hasEnded  bool
	// locks is nil until the lease uses one.
	locks *lockTable
}

func (l *lease) isExhausted() bool { return l.nextTransaction >= l.rolloverTransaction }

func (l *lease) isDrained() bool {
	return l.isExhausted() && l.transactionCount == 0 && len(l.callCounts) == 0 && l.locks.isEmpty()
}

func (l *lease) allocateTransaction() block.TransactionID {
	l.nextTransaction++
	return l.nextTransaction - 1
}

// computeObservedEpoch returns the lowest epoch of a protected call in flight, or else the newest epoch.
func (l *lease) computeObservedEpoch() uint64 {
	observed := l.epoch
	for epoch := range l.callCounts {
		if epoch >= l.minimumEpoch {
			observed = min(observed, epoch)
		}
	}
	return observed
}

// call is a request in flight that can return a version. That version is retired at or after epoch, so R4 keeps it
// from being purged until the call ends. Its methods require Session.mutex.
type call struct {
	lease *lease
	epoch uint64
}

func (l *lease) startCall() call {
	l.callCounts[l.epoch]++
	return call{lease: l, epoch: l.epoch}
}

// end reports whether the call was protected throughout, as far as the session knows.
func (c call) end() (wasProtected bool) {
	c.lease.callCounts[c.epoch]--
	if c.lease.callCounts[c.epoch] == 0 {
		delete(c.lease.callCounts, c.epoch)
	}
	return !c.lease.hasEnded && c.epoch >= c.lease.minimumEpoch
}

type instant struct {
	monotonic time.Duration
	wall      time.Time
}

func readClocks(scheduler sched.Scheduler) instant {
	// Round strips the monotonic reading, which Time.Sub would otherwise prefer.
	return instant{monotonic: scheduler.Now(), wall: scheduler.WallTime().Round(0)}
}
