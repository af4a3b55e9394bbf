package core

import "time"

// minLoadProbeDuration lets the clients' credits run out, and a few pings cross the idle link.
const minLoadProbeDuration = 100 * time.Millisecond

// loadProbe tells a slow link from one that the leader's own load fills, which look the same from outside. The leader
// starts no request for a moment, so its clients fall silent. If its round trips then recover, a successor would only
// inherit the load.
type loadProbe struct {
	// roundTripTime is that to a majority before the probe. It is 0 unless a probe runs.
	roundTripTime       time.Duration
	startTime, deadline time.Duration
}

func (p *loadProbe) isRunning() bool { return p.roundTripTime != 0 }

// beginLoadProbe allows one round trip for the queue to drain, and one for a ping to show it.
func (t *leaderTransfer) beginLoadProbe(now time.Duration) {
	n := t.engine
	roundTripTime := time.Duration(n.monitor.report.RoundTripTime)
	t.probe = loadProbe{roundTripTime, now, now + minLoadProbeDuration + 2*roundTripTime}
	for _, p := range n.peers.known {
		p.health.probedRoundTripTime = roundTripTime
	}
}

// observePingReply ignores a ping from before the probe.
func (p *loadProbe) observePingReply(health *peerHealth, sendTime, roundTripTime time.Duration) {
	if sendTime >= p.startTime {
		health.probedRoundTripTime = min(health.probedRoundTripTime, roundTripTime)
	}
}

// tickLoadProbe ends the probe once it has a result.
func (t *leaderTransfer) tickLoadProbe(now time.Duration) {
	n, probe := t.engine, t.probe
	if !probe.isRunning() {
		return
	}
	probedTime := n.monitor.computeQuorumTime(func(health *peerHealth) time.Duration { return health.probedRoundTripTime })
	switch {
	case !n.election.isLeader():
	case probedTime <= probe.roundTripTime/2:
		n.config.Logger.Warn("the leader's load delays its link to the other replicas",
			"round_trip_time", probe.roundTripTime, "round_trip_time_without_load", probedTime)
		t.backoff.tolerateRoundTrip(int64(probe.roundTripTime), now)
		t.backoff.lossToleranceEnd = t.backoff.endTime
	case now >= probe.deadline:
		t.transferFromSlowLeader(now)
	default:
		return
	}
	t.probe = loadProbe{}
}
