package core

import "time"

const (
	// A former leader whose round-trip time falls within predecessorRecoveryTimeout was loaded, and has no slow link.
	predecessorRecoveryTimeout = 3 * time.Second
	roundTripBackoffDuration   = 2 * time.Minute
	// reconnectionTime is how long the clients of a failed leader may flood its successor with handshakes and retries.
	// Its write latency then needs reconnectionMargin more to count as slow.
	reconnectionTime, reconnectionMargin = 5 * time.Second, 100 * time.Millisecond
	// loadVariationFactor exceeds the ratio between the round-trip times of successive saturated leaders.
	loadVariationFactor = 4
)

// roundTripBackoff keeps leadership from circulating when the load that follows it raises the leader's round-trip time.
type roundTripBackoff struct {
	// predecessor is the last leader that this replica followed. It reported predecessorRoundTrip at lastFollowTime.
	predecessor          *peer
	predecessorRoundTrip int64
	lastFollowTime       time.Duration
	// toleratedRoundTrip is the round-trip time up to which this replica does not count as slow. It is 0 after endTime.
	toleratedRoundTrip int64
	endTime            time.Duration
	// Until lossToleranceEnd, lost segments are attributed to the load that a loadProbe has found.
	lossToleranceEnd time.Duration
}

// tolerateRoundTrip takes a round-trip time that load is known to have caused.
func (b *roundTripBackoff) tolerateRoundTrip(roundTripTime int64, now time.Duration) {
	b.toleratedRoundTrip, b.endTime = loadVariationFactor*roundTripTime, now+roundTripBackoffDuration
}

// updateRoundTripBackoff runs at the end of each health period.
func (t *leaderTransfer) updateRoundTripBackoff(now time.Duration) {
	n := t.engine
	b := &t.backoff
	if now >= b.endTime {
		b.toleratedRoundTrip = 0
	}
	if n.election.isLeader() {
		if b.hasPredecessorRecovered(now) {
			b.tolerateRoundTrip(b.predecessorRoundTrip, now)
		} else if now-b.lastFollowTime < transferInterval {
			// The predecessor may still be draining its load.
			b.toleratedRoundTrip = max(b.toleratedRoundTrip, loadVariationFactor*b.predecessorRoundTrip)
		}
	} else if leader := n.storage.membership.FindByRaftID(n.election.leaderID); leader != nil && !n.isSelf(leader) {
		b.predecessor, b.lastFollowTime = n.peers.getPeer(leader.Address), now
		b.predecessorRoundTrip = b.predecessor.health.report.GetRoundTripTime()
		if losesPackets(b.predecessor.health.report) {
			b.predecessorRoundTrip = 0 // Loss raised it, not load.
		}
	}
}

func (b *roundTripBackoff) hasPredecessorRecovered(now time.Duration) bool {
	return b.predecessor != nil && now-b.lastFollowTime <= predecessorRecoveryTimeout &&
		b.predecessorRoundTrip > b.predecessor.health.report.GetRoundTripTime()*2+int64(latencyMargin)
}
