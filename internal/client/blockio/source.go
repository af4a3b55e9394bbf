package blockio

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// toleratedDelay is the wait for a disk that is not worth asking another replica to avoid.
const toleratedDelay = 5 * time.Millisecond

// source is a replica that a download may ask.
type source struct {
	replica  *protocol.Replica
	isMember bool
	// isBusy means that a request is in flight, and isTried that one was sent in this round and was not declined.
	isBusy, isTried bool
	sentAt          time.Duration
	denialCount     int
	// reportedDelay is the wait for its disk with which the source has declined a request in this round, or 0.
	reportedDelay time.Duration
}

// sourceRank orders the sources that are available, best first.
type sourceRank uint8

const (
	unaskedMember sourceRank = iota
	loadedMember
	formerMember
	avoidedSource
	unresponsiveSource
)

func (d *download) rankSource(s *source) sourceRank {
	switch {
	case s.reportedDelay > 0:
		return loadedMember
	case d.client.health.isAvoided(s.replica, getOperation):
		if d.client.health.isUnresponsive(s.replica) {
			return unresponsiveSource
		}
		return avoidedSource
	case s.isMember:
		return unaskedMember
	}
	return formerMember
}

// takeSource returns the best available source or nil, and the longest wait for its disk that is better than asking the
// next one. 0 means any wait. A loaded member declines at once with its delay, so a get finds the least loaded one
// from current figures, and leaves the preferred one only if that would have to queue it.
func (d *download) takeSource() (chosen *source, maxDelay time.Duration, round int) {
	now := d.client.scheduler.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	available := d.appendAvailableSources(make([]rankedSource, 0, block.ReplicaCount))
	if len(available) == 0 || now >= d.getDeadline() {
		return nil, 0, d.round
	}
	chosen = available[0].source
	if len(available) > 1 && available[0].rank == unaskedMember && available[1].rank <= loadedMember {
		maxDelay = max(toleratedDelay, available[1].reportedDelay) + d.roundTripTime
	}
	chosen.isBusy, chosen.isTried, chosen.sentAt = true, true, now
	d.lastSentAt, d.acceptedDelay = now, max(chosen.reportedDelay, maxDelay-toleratedDelay)
	if !d.isSent {
		d.isSent, d.firstSentAt = true, now
	}
	return chosen, maxDelay, d.round
}

type rankedSource struct {
	*source
	rank sourceRank
}

// appendAvailableSources appends the sources that may be asked, best first. It requires the mutex.
func (d *download) appendAvailableSources(available []rankedSource) []rankedSource {
	for _, candidate := range d.sources {
		if !candidate.isBusy && !candidate.isTried {
			available = append(available, rankedSource{candidate, d.rankSource(candidate)})
		}
	}
	slices.SortStableFunc(available, func(a, b rankedSource) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.reportedDelay, b.reportedDelay))
	})
	return available
}

// recordDecline makes a source available again, behind those with a shorter delay.
func (d *download) recordDecline(declined *source, delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	declined.isBusy, declined.isTried, declined.reportedDelay = false, false, delay
	d.roundTripTime = d.client.scheduler.Now() - declined.sentAt
}

// listSources returns the members from the preferred one on, then the former members.
// A source keeps its state across rounds.
func (d *download) listSources(route *protocol.Route) []*source {
	first, count := d.chooseFirstMember(route), len(route.Members)+len(route.FormerMembers)
	sources, storage := make([]*source, 0, count), make([]source, count)
	for _, replicas := range [...][]*protocol.Replica{route.Members[first:], route.Members[:first], route.FormerMembers} {
		for _, replica := range replicas {
			added := &storage[len(sources)]
			added.replica = replica
			for _, known := range d.sources {
				if known.replica.Store == replica.Store && known.replica.Address == replica.Address {
					added, known.isTried, known.reportedDelay = known, false, 0
				}
			}
			added.isMember, sources = len(sources) < len(route.Members), append(sources, added)
		}
	}
	return sources
}

// hasUntriedSource reports whether the current round has another request.
func (d *download) hasUntriedSource() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.sources, func(s *source) bool { return !s.isBusy && !s.isTried })
}
